#pragma once

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <utility>

namespace fdsm::wire {

using Bytes = std::span<const std::byte>;

/// Bytes that grow at the end. Unlike a vector, it lets a reader or a cipher fill room that was never zeroed.
class Buffer {
 public:
  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] std::byte* data() { return data_.get(); }
  [[nodiscard]] Bytes bytes() const { return {data_.get(), size_}; }

  /// Room for `count` more bytes, which count only after `extend`.
  [[nodiscard, gnu::always_inline]] std::byte* room(std::size_t count) {
    if (count > capacity_ - size_) [[unlikely]]
      grow(size_ + count);
    return data_.get() + size_;
  }
  void extend(std::size_t count) { size_ += count; }

  [[gnu::always_inline]] void append(const void* from, std::size_t count) {
    if (count == 0) return;
    std::memcpy(room(count), from, count);
    size_ += count;
  }
  void append(Bytes from) { append(from.data(), from.size()); }

  /// How much fits without its growing.
  [[nodiscard]] std::size_t spare() const { return capacity_ - size_; }
  void drop_front(std::size_t count) {
    size_ -= count;
    if (count != 0 && size_ != 0) std::memmove(data_.get(), data_.get() + count, size_);
  }

  /// Frees the memory too if there is more than `keep`.
  void clear(std::size_t keep = 0) {
    size_ = 0;
    if (capacity_ <= keep) return;
    data_.reset();
    capacity_ = 0;
  }

 private:
  using Storage = std::byte[];  // NOLINT(*-avoid-c-arrays)

  [[gnu::noinline]] void grow(std::size_t needed) {
    capacity_ = std::max(needed, 2 * capacity_);
    auto larger = std::make_unique_for_overwrite<Storage>(capacity_);
    if (size_ != 0) std::memcpy(larger.get(), data_.get(), size_);
    data_ = std::move(larger);
  }

  std::unique_ptr<Storage> data_;
  std::size_t size_ = 0;
  std::size_t capacity_ = 0;
};

}  // namespace fdsm::wire
