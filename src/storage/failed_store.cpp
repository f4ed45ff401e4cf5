#include "storage/failed_store.h"

#include <utility>

namespace fdsm::storage {
namespace {

class FailedStore final : public Store {
 public:
  explicit FailedStore(std::string cause) : cause_(std::move(cause)) {}

  void put(const Extent& /*extent*/, std::span<Handle> handles) override {
    std::ranges::fill(handles, Handle{1});
  }
  void erase(Handle /*handle*/) override {}
  void put_seal(ShardId /*shard*/, Generation /*sealed*/, const Era& /*era*/, const Starts& /*starts*/,
                const Moves& /*moves*/) override {}
  void put_record(ShardId /*shard*/, const Record& /*record*/) override {}
  void commit(std::uint64_t /*ticket*/) override {}
  void load(std::uint64_t token, Handle /*handle*/) override { done_.loads.push_back({token, std::nullopt}); }

  [[nodiscard]] int fd() const override { return -1; }
  Completions take_completions() override { return std::exchange(done_, {}); }
  [[nodiscard]] std::string failure() const override {
    return cause_ + "; mend the disk or empty its data folder, and restart the node";
  }
  [[nodiscard]] Usage usage() const override { return {}; }

 private:
  std::string cause_;
  Completions done_{.failed = true};
};

}  // namespace

std::unique_ptr<Store> make_failed_store(std::string cause) {
  return std::make_unique<FailedStore>(std::move(cause));
}

}  // namespace fdsm::storage
