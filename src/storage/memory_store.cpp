#include "storage/memory_store.h"

#include <deque>
#include <utility>

#include "packing/packer.h"
#include "storage/slots.h"

namespace fdsm::storage {
namespace {

class MemoryStore final : public Store {
 public:
  void put(const Extent& extent, std::span<Handle> handles) override {
    auto next = handles.begin();
    extent.for_each([&](const ExtentPage& page, auto bytes, auto receipts) {
      Handle& handle = *next++;
      if (handle != Handle{}) return;
      handle = Handle{handles_.take()};
      at_slot(bodies_, raw(handle)) = {
          page.packing, SharedSpan::copy_of(bytes), {receipts.begin(), receipts.end()}};
      live_bytes_ += bytes.size();
    });
  }
  void erase(Handle handle) override {
    live_bytes_ -= std::exchange(bodies_.at(raw(handle)), {}).bytes.size;
    handles_.give_back(raw(handle));
  }
  // Only a restart reads these back, and nothing here outlives one.
  void put_seal(ShardId /*shard*/, Generation /*sealed*/, const Era& /*era*/, const Starts& /*starts*/,
                const Moves& /*moves*/) override {}
  void put_record(ShardId /*shard*/, const Record& /*record*/) override {}
  void commit(std::uint64_t ticket) override { done_.tickets.push_back(ticket); }
  void load(std::uint64_t token, Handle handle) override {
    const PackedBody& body = bodies_.at(raw(handle));
    done_.loads.push_back({token, unpack(body.packing, body.bytes.span(), body.receipts)});
  }

  [[nodiscard]] int fd() const override { return -1; }
  Completions take_completions() override { return std::exchange(done_, {}); }
  [[nodiscard]] std::string failure() const override { return {}; }
  [[nodiscard]] Usage usage() const override { return {.live_bytes = live_bytes_}; }

 private:
  /// A copy, or one page would keep its whole extent.
  struct PackedBody {
    Packing packing = Packing::plain;
    SharedSpan bytes;
    std::vector<Receipt> receipts;
  };

  SlotPool handles_;
  std::deque<PackedBody> bodies_;
  std::uint64_t live_bytes_ = 0;
  Completions done_;
};

}  // namespace

std::unique_ptr<Store> make_memory_store() { return std::make_unique<MemoryStore>(); }

}  // namespace fdsm::storage
