#include "storage/memory_store.h"

#include <deque>
#include <utility>

#include "storage/slots.h"

namespace fdsm::storage {
namespace {

class MemoryStore final : public Store {
 public:
  Handle put(PageId /*page*/, Version /*version*/, const Body& body) override {
    const std::uint32_t slot = handles_.take();
    at_slot(bodies_, slot) = body;
    if (body.bytes) ++pages_;
    return Handle{slot};
  }
  void erase(Handle handle) override {
    if (std::exchange(bodies_.at(raw(handle)), {}).bytes) --pages_;
    handles_.give_back(raw(handle));
  }
  // Only a restart reads these back, and nothing here outlives one.
  void put_seal(ShardId /*shard*/, Generation /*sealed*/, std::uint32_t /*started*/) override {}
  void put_record(ShardId /*shard*/, const Record& /*record*/) override {}
  void commit(std::uint64_t ticket) override { done_.tickets.push_back(ticket); }
  void load(std::uint64_t token, Handle handle) override {
    done_.loads.push_back({token, bodies_.at(raw(handle))});
  }

  [[nodiscard]] int fd() const override { return -1; }
  Completions take_completions() override { return std::exchange(done_, {}); }
  [[nodiscard]] std::string failure() const override { return {}; }
  [[nodiscard]] Usage usage() const override { return {.live_bytes = pages_ * page_size}; }

 private:
  SlotPool handles_;
  std::deque<Body> bodies_;
  std::uint64_t pages_ = 0;
  Completions done_;
};

}  // namespace

std::unique_ptr<Store> make_memory_store() { return std::make_unique<MemoryStore>(); }

}  // namespace fdsm::storage
