#include "wire/batch.h"

#include <xxhash.h>

#include "wire/codec.h"

namespace fdsm::wire {
namespace {

constexpr std::size_t word = sizeof(std::uint64_t);

constexpr bool is_word(std::size_t offset) { return offset % word == 0 && offset < page_size; }
constexpr const char* unless(bool good, const char* fault) { return good ? nullptr : fault; }

struct BatchRules {
  Bounds bounds;

  [[nodiscard]] const char* fault(PageId page) const {
    return unless(raw(page) < bounds.pages, "names a page beyond the block");
  }
  [[nodiscard]] const char* fault(const VersionRun& run) const {
    return unless(run.pages <= Layout::most_shard_pages && run.end() <= bounds.pages,
                  "has too long a run of pages");
  }
  [[nodiscard]] const char* fault(ShardId shard) const {
    return unless(raw(shard) < bounds.shards, "names a shard beyond the block");
  }
  [[nodiscard]] static const char* fault(const Extent& extent) {
    return unless(extent.adds_up(), "has an extent whose table does not fit its bytes");
  }
  [[nodiscard]] static const char* fault(const Gate& gate) {
    return unless(gate.kind != Gate::Kind::word || is_word(gate.offset), "waits for a misplaced word");
  }
  [[nodiscard]] static const char* fault(const Operation& operation) {
    if (operation.on_word() && !is_word(operation.offset)) return "has an atomic on a misplaced word";
    return unless(operation.fits(), "has a write that leaves its page");
  }
};

}  // namespace

void encode_batch(const Batch& batch, Buffer& out) { encode(batch, out); }

bool is_packed_already(const Batch& batch) {
  const auto is_save = [](const Message& message) {
    return std::holds_alternative<msg::Save>(message) || std::holds_alternative<msg::Deposit>(message) ||
           std::holds_alternative<msg::Withdrawn>(message);
  };
  const auto is_plain = [&](const Message& message) {
    return !is_save(message) && !std::holds_alternative<msg::Saved>(message) &&
           !std::holds_alternative<msg::Deposited>(message);
  };
  return batch.numbered.empty() && std::ranges::any_of(batch.casual, is_save) &&
         std::ranges::none_of(batch.casual, is_plain);
}

Result<Batch> decode_batch(Bytes payload, const Bounds& bounds) {
  Result<Batch> batch;
  if (const char* fault = Decoder{payload, BatchRules{bounds}}.decode(*batch)) {
    batch = fail(std::string{"it sent a malformed frame, which "} + fault);
  }
  return batch;
}

std::uint64_t batch_fingerprint() {
  const std::string text = shape<Batch>();
  return XXH3_64bits(text.data(), text.size());
}

}  // namespace fdsm::wire
