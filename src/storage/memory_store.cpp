#include "storage/memory_store.h"

#include <cstring>
#include <deque>
#include <utility>

#include "packing/packer.h"
#include "storage/slots.h"

namespace fdsm::storage {
namespace {

class MemoryStore final : public Store {
 public:
  Handle put(PageId /*page*/, Version /*version*/, const PackedBody& body) override {
    const std::uint32_t slot = handles_.take();
    PackedBody& kept = at_slot(bodies_, slot) = {{body.bytes.packing, body.bytes.size}, body.receipts};
    if (body.bytes.size != 0) {
      auto own = make_slab(body.bytes.size);
      std::memcpy(own.get(), body.bytes.data.get(), body.bytes.size);
      kept.bytes.data = std::move(own);
    }
    live_bytes_ += body.bytes.size;
    return Handle{slot};
  }
  void erase(Handle handle) override {
    live_bytes_ -= std::exchange(bodies_.at(raw(handle)), {}).bytes.size;
    handles_.give_back(raw(handle));
  }
  // Only a restart reads these back, and nothing here outlives one.
  void put_seal(ShardId /*shard*/, Generation /*sealed*/, const Era& /*era*/,
                const Starts& /*starts*/) override {}
  void put_record(ShardId /*shard*/, const Record& /*record*/) override {}
  void commit(std::uint64_t ticket) override { done_.tickets.push_back(ticket); }
  void load(std::uint64_t token, Handle handle) override {
    done_.loads.push_back({token, unpack(bodies_.at(raw(handle)))});
  }

  [[nodiscard]] int fd() const override { return -1; }
  Completions take_completions() override { return std::exchange(done_, {}); }
  [[nodiscard]] std::string failure() const override { return {}; }
  [[nodiscard]] Usage usage() const override { return {.live_bytes = live_bytes_}; }

 private:
  SlotPool handles_;
  std::deque<PackedBody> bodies_;
  std::uint64_t live_bytes_ = 0;
  Completions done_;
};

}  // namespace

std::unique_ptr<Store> make_memory_store() { return std::make_unique<MemoryStore>(); }

}  // namespace fdsm::storage
