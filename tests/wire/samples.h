// Valid messages with every field set at random, whatever fields they have.
#pragma once

#include <random>

#include "wire/batch.h"
#include "wire/codec.h"

namespace fdsm::wire::samples {

inline constexpr Bounds bounds{.pages = 1'000'000, .shards = 300};

class Filler {
 public:
  explicit Filler(std::uint64_t seed) : random_(seed) {}

  void fill(PageId& page) { page = PageId{below(bounds.pages)}; }
  void fill(ShardId& shard) { shard = static_cast<ShardId>(below(bounds.shards)); }
  /// Every plain 16-bit number is an offset in a page.
  void fill(std::uint16_t& offset) { offset = static_cast<std::uint16_t>(8 * below(page_size / 8)); }

  void fill(VersionRun& run) {
    fill(run.first);
    run.pages =
        static_cast<std::uint32_t>(below(std::min(bounds.pages - raw(run.first), Layout::most_shard_pages)));
    fill(run.version);
  }

  void fill(Operation& operation) {
    detail::for_each_part(operation, [this](auto& part) { this->fill(part); });
    if (operation.kind != Operation::Kind::masked_write) return;
    operation.operand = operation.data.empty() ? 0 : operation.data.size() - 1;
    if (operation.operand == 0) operation.data.clear();
  }

  void fill(SharedBytes& bytes) {
    if (below(4) != 0) return;
    auto page = std::make_shared<PageBytes>();
    (*page)[below(page_size)] = std::byte{1};
    bytes = page;
  }

  void fill(Extent& extent) {
    fill(extent.pages);
    std::vector<std::byte> bytes;
    for (std::uint32_t index = 0; index < extent.pages.size(); ++index) {
      extent.pages[index].size = static_cast<std::uint16_t>(below(40));
      bytes.insert(bytes.end(), extent.pages[index].size, static_cast<std::byte>(random_()));
      if (below(2) == 0) fill(extent.receipts.emplace_back(ExtentReceipts{index}).receipts);
    }
    extent.bytes = SharedSpan::copy_of(bytes);
  }

  template <class T>
  void fill(T& value) {
    if constexpr (detail::Number<T>) {
      value = static_cast<T>(detail::choices<T>() != 0 ? below(detail::choices<T>()) : random_());
    } else if constexpr (detail::List<T>) {
      value.resize(below(4));
      for (auto& element : value) fill(element);
    } else if constexpr (detail::Variant<T>) {
      choose(value, below(std::variant_size_v<T>));
    } else {
      detail::for_each_part(value, [this](auto& part) { this->fill(part); });
    }
  }

 private:
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }

  template <class... Choices>
  void choose(std::variant<Choices...>& value, std::size_t index) {
    ((index-- == 0 ? fill(value.template emplace<Choices>()) : void()), ...);
  }

  std::mt19937_64 random_;
};

inline Batch random_batch(std::uint64_t seed) {
  Batch batch;
  Filler{seed}.fill(batch);
  return batch;
}

inline std::vector<std::byte> encoded(const Batch& batch) {
  Buffer out;
  encode_batch(batch, out);
  return {out.bytes().begin(), out.bytes().end()};
}

}  // namespace fdsm::wire::samples
