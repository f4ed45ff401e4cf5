// fdsm for C++20. Each call means what it does in fdsm.h, and throws fdsm::Error where that returns a code.
#ifndef FDSM_HPP
#define FDSM_HPP

#if __cplusplus < 202002L
#error \
    "fdsm.hpp needs C++20: give -std=c++20, or link CMake's target fdsm::cxx. fdsm.h works with any standard"
#endif

#include <fdsm.h>

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <complex>
#include <concepts>
#include <cstdint>
#include <exception>
#include <forward_list>
#include <functional>
#include <memory>
#include <mutex>
#include <numeric>
#include <optional>
#include <ranges>
#include <span>
#include <stdexcept>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

namespace fdsm {
inline namespace v1 {

class Error : public std::runtime_error {
 public:
  Error(int code, const std::string& cause) : std::runtime_error(cause), code_(code) {}
  /// FDSM_INVALID, FDSM_UNKNOWN and so on.
  [[nodiscard]] int code() const noexcept { return code_; }

 private:
  int code_;
};

/// Throws unless `code`, just returned by a C call on this thread, is FDSM_OK.
inline void check(int code) {
  if (code != FDSM_OK) [[unlikely]]
    throw Error{code, fdsm_last_error()};
}

/// The C API's code for the element type T.
template <class T>
consteval int type_code() {
  if constexpr (std::is_const_v<T>) {
    return type_code<std::remove_const_t<T>>();
  } else if constexpr (std::integral<T>) {
    static_assert(!std::same_as<T, bool> && sizeof(T) <= 8, "use an integer of 8 to 64 bits");
    return (std::is_signed_v<T> ? FDSM_INT8 : FDSM_UINT8) + 2 * std::countr_zero(sizeof(T));
  } else if constexpr (std::same_as<T, float> || std::same_as<T, double>) {
    return std::same_as<T, float> ? FDSM_FLOAT32 : FDSM_FLOAT64;
  } else {
    static_assert(std::same_as<T, std::complex<float>> || std::same_as<T, std::complex<double>>,
                  "arrays hold integers, float, double or std::complex");
    return std::same_as<T, std::complex<float>> ? FDSM_COMPLEX64 : FDSM_COMPLEX128;
  }
}

enum class Op : std::uint8_t { sum = FDSM_SUM, min = FDSM_MIN, max = FDSM_MAX };

/// A span over a named array that also knows its shape. Valid until it is released, or its Block is gone.
template <class T, std::size_t Dimensions = 1>
class Array : public std::span<T> {
 public:
  Array(std::byte* base, const fdsm_array_t& entry)
      : std::span<T>(reinterpret_cast<T*>(base + entry.offset), entry.bytes / sizeof(T)) {
    std::copy_n(entry.shape, Dimensions, shape_.begin());
  }

  [[nodiscard]] const std::array<std::size_t, Dimensions>& shape() const noexcept { return shape_; }

  /// Unchecked. The last index varies fastest.
  template <std::integral... Index>
    requires(sizeof...(Index) == Dimensions)
  [[nodiscard]] T& operator()(Index... index) const noexcept {
    std::size_t at = 0;
    [[maybe_unused]] std::size_t axis = 0;
    ((at = at * shape_[axis++] + static_cast<std::size_t>(index)), ...);
    return this->data()[at];
  }

 private:
  std::array<std::size_t, Dimensions> shape_{};
};

/// As fdsm_tiling_t, in C order.
template <std::size_t Dimensions>
struct Tiling {
  std::array<std::uint64_t, Dimensions> shape{};
  std::array<int, Dimensions> halo{};
  std::array<int, Dimensions> parts{};
  std::array<bool, Dimensions> periodic{};
  bool corners = true;
};

/// This rank's part of a tiled array, as a span that includes the halos. Valid as long as an Array.
template <class T, std::size_t Dimensions>
class Tile : public std::span<T> {
 public:
  Tile(fdsm_t* dsm, const fdsm_tile_t& tile)
      : std::span<T>(static_cast<T*>(tile.data),
                     static_cast<std::size_t>(std::reduce(tile.extent, tile.extent + Dimensions,
                                                          std::int64_t{1}, std::multiplies{}))),
        dsm_(dsm),
        tile_(tile) {}

  /// The indices of its own cells along an axis, as in `for (auto y : tile.indices(0))`.
  [[nodiscard]] auto indices(std::size_t axis) const {
    // It depends on the template, so that clang 14, which cannot build this view, can include the header.
    const std::enable_if_t<Dimensions != 0, std::int64_t> first = tile_.first[axis];
    return std::views::iota(first, first + tile_.count[axis]);
  }

  /// Unchecked. Takes indices of the whole array, which may reach into the halos.
  template <std::integral... Index>
    requires(sizeof...(Index) == Dimensions)
  [[nodiscard]] T& operator()(Index... index) const noexcept {
    std::int64_t at = 0;
    std::size_t axis = 0;
    ((at = at * tile_.extent[axis] + static_cast<std::int64_t>(index) - origin(axis), ++axis), ...);
    return this->data()[at];
  }

  void refresh() { check(fdsm_tile_refresh(dsm_, &tile_)); }

 private:
  [[nodiscard]] std::int64_t origin(std::size_t axis) const noexcept {
    return tile_.first[axis] - (tile_.extent[axis] - tile_.count[axis]) / 2;
  }

  fdsm_t* dsm_;
  fdsm_tile_t tile_;
};

/// An attachment to this host's node. Thread-safe. The destructor detaches, and cannot say whether the last
/// stores were saved: call detach() to know.
class Block {
 public:
  /// A null socket means $FDSM_SOCKET.
  explicit Block(const char* socket = nullptr) {
    fdsm_t* attached = nullptr;
    check(fdsm_attach(socket, &attached));
    dsm_.reset(attached);
  }
  void detach() { check(fdsm_detach(dsm_.release())); }

  [[nodiscard]] fdsm_t* handle() const noexcept { return dsm_.get(); }
  [[nodiscard]] std::uint64_t size() const noexcept { return fdsm_size(handle()); }
  [[nodiscard]] int rank() const noexcept { return fdsm_rank(handle()); }
  [[nodiscard]] int ranks() const noexcept { return fdsm_ranks(handle()); }
  void set_timeout(std::chrono::milliseconds limit) {
    if (!std::in_range<std::uint32_t>(limit.count())) throw Error{FDSM_INVALID, "a timeout is 0 to 49 days"};
    check(fdsm_set_timeout(handle(), static_cast<std::uint32_t>(limit.count())));
  }

  [[nodiscard]] std::span<std::byte> map() {
    void* base = nullptr;
    check(fdsm_map(handle(), &base));
    return {static_cast<std::byte*>(base), size()};
  }
  /// For the calls that take an offset. They refuse the result if `address` is outside the block.
  [[nodiscard]] std::uint64_t offset_of(const void* address) {
    return reinterpret_cast<std::uintptr_t>(address) - reinterpret_cast<std::uintptr_t>(map().data());
  }

  /// Finds or makes the array, as in `block.array<double>("ice", rows, columns)`.
  template <class T, std::integral... Extent>
  [[nodiscard]] Array<T, sizeof...(Extent)> array(const std::string& name, Extent... extent) {
    const std::array<std::uint64_t, sizeof...(Extent)> shape{static_cast<std::uint64_t>(extent)...};
    fdsm_array_t entry;
    check(fdsm_array_create(handle(), name.c_str(), type_code<T>(), sizeof...(Extent), shape.data(), &entry));
    return {map().data(), entry};
  }
  /// Empty if no array has that name. Throws if it has another type or number of dimensions.
  template <class T, std::size_t Dimensions = 1>
  [[nodiscard]] std::optional<Array<T, Dimensions>> find(const std::string& name) {
    fdsm_array_t entry;
    const int found = fdsm_array_expect(handle(), name.c_str(), type_code<T>(), Dimensions, &entry);
    if (found == FDSM_NOT_FOUND) return std::nullopt;
    check(found);
    return Array<T, Dimensions>{map().data(), entry};
  }
  /// As in `block.tile<double, 2>("ice", {.shape = {rows, columns}, .halo = {1, 1}})`.
  template <class T, std::size_t Dimensions>
    requires(Dimensions <= FDSM_DIMENSIONS_MAX)
  [[nodiscard]] Tile<T, Dimensions> tile(const std::string& name, const Tiling<Dimensions>& wanted) {
    fdsm_tiling_t tiling{};
    tiling.type = type_code<T>();
    tiling.dimensions = Dimensions;
    tiling.flags = wanted.corners ? 0 : FDSM_NO_CORNERS;
    std::ranges::copy(wanted.shape, tiling.shape);
    std::ranges::copy(wanted.halo, tiling.halo);
    std::ranges::copy(wanted.parts, tiling.parts);
    std::ranges::copy(wanted.periodic, tiling.periodic);
    fdsm_tile_t opened;
    check(fdsm_tile_open(handle(), name.c_str(), &tiling, &opened));
    return {handle(), opened};
  }
  /// Ends this block's Arrays or Tiles of that name, so that the array can be cut anew.
  void release(const std::string& name) { check(fdsm_array_release(handle(), name.c_str())); }
  /// A copy of a box of any array, as in `block.get<double, 2>("ice", {y, 0}, {1, columns})`.
  template <class T, std::size_t Dimensions>
  [[nodiscard]] std::vector<T> get(const std::string& name, const std::array<std::int64_t, Dimensions>& first,
                                   const std::array<std::int64_t, Dimensions>& count) {
    std::vector<T> cells(cells_in(count));
    check(fdsm_array_get(handle(), name.c_str(), type_code<T>(), Dimensions, first.data(), count.data(),
                         cells.data()));
    return cells;
  }
  template <class T, std::size_t Dimensions>
  void put(const std::string& name, const std::array<std::int64_t, Dimensions>& first,
           const std::array<std::int64_t, Dimensions>& count, std::span<const T> cells) {
    if (cells.size() != cells_in(count)) throw Error{FDSM_INVALID, "the cells do not fill the box"};
    check(fdsm_array_put(handle(), name.c_str(), type_code<T>(), Dimensions, first.data(), count.data(),
                         cells.data()));
  }
  [[nodiscard]] std::vector<fdsm_array_t> arrays() {
    std::size_t count = 0;
    check(fdsm_array_list(handle(), nullptr, 0, &count));
    std::vector<fdsm_array_t> all(count);
    check(fdsm_array_list(handle(), all.data(), all.size(), &count));
    return all;
  }

  void sync() { check(fdsm_sync(handle())); }
  template <class T, std::size_t Extent>
  void prefetch(std::span<T, Extent> part, bool for_writing = false) {
    check(fdsm_prefetch(handle(), offset_of(part.data()), part.size_bytes(), for_writing));
  }

  void read(std::uint64_t offset, std::span<std::byte> to) {
    check(fdsm_read(handle(), offset, to.data(), to.size()));
  }
  void write(std::uint64_t offset, std::span<const std::byte> from) {
    check(fdsm_write(handle(), offset, from.data(), from.size()));
  }
  /// These two return the word that was there before.
  std::uint64_t fetch_add(std::uint64_t offset, std::uint64_t delta) {
    std::uint64_t before = 0;
    check(fdsm_fetch_add(handle(), offset, delta, &before));
    return before;
  }
  std::uint64_t compare_swap(std::uint64_t offset, std::uint64_t expected, std::uint64_t desired) {
    std::uint64_t before = 0;
    check(fdsm_compare_swap(handle(), offset, expected, desired, &before));
    return before;
  }
  void wait_at_least(std::uint64_t offset, std::uint64_t value) {
    check(fdsm_wait_at_least(handle(), offset, value));
  }

  void barrier() { check(fdsm_barrier(handle())); }
  /// Gives the result, as in `total = block.allreduce(mine)`.
  template <class T>
    requires(!std::ranges::range<T>)
  [[nodiscard]] T allreduce(T value, Op op = Op::sum) {
    allreduce(std::span{&value, 1}, op);
    return value;
  }
  /// In place, on a vector, an array or a span.
  template <std::ranges::contiguous_range Values>
  void allreduce(Values&& values,
                 Op op = Op::sum) {  // NOLINT(*-missing-std-forward): a span may be temporary.
    check(fdsm_allreduce(handle(), std::ranges::data(values), std::ranges::size(values),
                         type_code<std::ranges::range_value_t<Values>>(), static_cast<int>(op)));
  }
  /// In place, on one plain object, or on a range that has the same size in every rank.
  template <class Data>
  void broadcast(Data&& data, int root = 0) {  // NOLINT(*-missing-std-forward): as above.
    if constexpr (std::ranges::contiguous_range<Data>) {
      const std::span all = bytes_of(data);
      check(fdsm_broadcast(handle(), all.data(), all.size(), root));
    } else {
      static_assert(std::is_lvalue_reference_v<Data>, "a temporary would lose the result");
      broadcast(std::span{std::addressof(data), 1}, root);
    }
  }
  /// No barrier. Takes a checkpoint at the steps that fdsm chooses.
  void step(std::uint64_t step) { take(fdsm_step, step); }
  [[nodiscard]] bool checkpoint_due(std::uint64_t step) {
    int due = 0;
    check(fdsm_checkpoint_due(handle(), step, &due));
    return due != 0;
  }
  void checkpoint(std::uint64_t step) { take(fdsm_checkpoint, step); }
  void checkpoint_start(std::uint64_t step) { take(fdsm_checkpoint_start, step); }
  /// Each checkpoint begins with `function`, until the Block is gone. What that throws, the checkpoint
  /// throws.
  void before_checkpoint(std::function<void()> function) {
    check(fdsm_before_checkpoint(handle(), call_kept, keep(std::move(function))));
  }
  void checkpoint_wait() { check(fdsm_checkpoint_wait(handle())); }
  void protect(const std::string& name, void* pointer, std::size_t bytes) {
    check(fdsm_protect(handle(), name.c_str(), pointer, bytes));
  }
  /// One plain object, or the elements of a vector, an array or a span. Call it again if they move.
  template <class Data>
  void protect(const std::string& name, Data&& data) {
    const auto [pointer, bytes] = memory_of(std::forward<Data>(data));
    protect(name, pointer, bytes);
  }
  /// For a variable that begins here. It keeps its own values, and the name's saved one is dropped.
  void protect_new(const std::string& name, void* pointer, std::size_t bytes) {
    check(fdsm_protect_new(handle(), name.c_str(), pointer, bytes, nullptr));
  }
  template <class Data>
  void protect_new(const std::string& name, Data&& data) {
    const auto [pointer, bytes] = memory_of(std::forward<Data>(data));
    protect_new(name, pointer, bytes);
  }
  /// Names a variable that the program may protect after the restore.
  void protect_later(const std::string& name) { check(fdsm_protect_later(handle(), name.c_str())); }
  void unprotect(const std::string& name) { protect(name, nullptr, 0); }
  void keep_file(const std::string& path) { check(fdsm_keep_file(handle(), path.c_str())); }
  void keep_files(const std::string& prefix) { check(fdsm_keep_files(handle(), prefix.c_str())); }
  /// Also flushes the stream that writes to it, such as a std::ofstream, which must outlive the last
  /// checkpoint and restore.
  template <class Stream>
  void keep_file(const std::string& path, Stream& stream) {
    const auto flush = [&stream, path] {
      if (!stream.flush()) throw std::runtime_error{"cannot flush " + path};
    };
    void* const kept = keep(flush);
    rethrowing([&] { return fdsm_keep_stream(handle(), path.c_str(), call_kept, kept); });
  }
  /// Returns the step of the checkpoint.
  std::uint64_t restore() {
    std::uint64_t step = 0;
    rethrowing([&] { return fdsm_restore(handle(), &step); });
    return step;
  }

  [[nodiscard]] std::uint64_t counter(const std::string& name) {
    std::uint64_t value = 0;
    check(fdsm_counter(handle(), name.c_str(), &value));
    return value;
  }

 private:
  /// Those of its elements. But a plain object that holds them may have other members too.
  template <class Range>
  static std::span<std::byte> bytes_of(Range& range) {
    static_assert(std::is_trivially_copyable_v<std::ranges::range_value_t<Range>>);
    const auto elements =
        std::as_writable_bytes(std::span{std::ranges::data(range), std::ranges::size(range)});
    if constexpr (std::is_trivially_copyable_v<Range> && !std::is_const_v<Range>) {
      const auto whole = std::as_writable_bytes(std::span{std::addressof(range), 1});
      const std::less_equal<> precedes;
      if (precedes(&whole.front(), elements.data()) && precedes(elements.data(), &whole.back())) return whole;
    }
    return elements;
  }

  template <class Data>
  std::pair<void*, std::size_t> memory_of(Data&& data) {  // NOLINT(*-missing-std-forward): as above.
    if constexpr (std::ranges::contiguous_range<Data>) {
      static_assert(std::ranges::borrowed_range<Data>, "a temporary cannot be protected");
      const std::span all = bytes_of(data);
      // An empty vector's null pointer would end the protection.
      return {all.empty() ? static_cast<void*>(this) : all.data(), all.size_bytes()};
    } else {
      static_assert(std::is_lvalue_reference_v<Data>, "a temporary cannot be protected");
      static_assert(!std::is_pointer_v<std::remove_cvref_t<Data>>, "a pointer needs its count of bytes");
      return memory_of(std::span{std::addressof(data), 1});
    }
  }

  [[nodiscard]] std::size_t cells_in(std::span<const std::int64_t> count) const {
    std::size_t cells = 1;
    for (const std::int64_t extent : count) {
      if (extent < 0 || (cells != 0 && std::cmp_greater(extent, size() / cells)))
        throw Error{FDSM_INVALID, "no array has such a box"};
      cells *= static_cast<std::size_t>(extent);
    }
    return cells;
  }

  static std::mutex& functions_mutex() {
    static std::mutex mutex;
    return mutex;
  }

  static std::exception_ptr& thrown() {
    thread_local std::exception_ptr last;
    return last;
  }

  void* keep(std::function<void()> function) {
    const std::lock_guard lock{functions_mutex()};
    return &dsm_.get_deleter().functions.emplace_front(std::move(function));
  }

  static int call_kept(void* kept) noexcept {
    try {
      return (*static_cast<std::function<void()>*>(kept))(), 0;
    } catch (...) {
      return thrown() = std::current_exception(), 1;
    }
  }

  template <class Call>
  static void rethrowing(Call call) {
    thrown() = nullptr;
    const int code = call();
    if (const auto theirs = std::exchange(thrown(), nullptr); theirs && code != FDSM_OK)
      std::rethrow_exception(theirs);
    check(code);
  }

  void take(int (*checkpoint)(fdsm_t*, std::uint64_t), std::uint64_t step) {
    rethrowing([&] { return checkpoint(handle(), step); });
  }

  struct Detach {
    void operator()(fdsm_t* dsm) const noexcept { fdsm_drop(dsm); }
    std::forward_list<std::function<void()>> functions;  ///< They must outlive the handle.
  };
  std::unique_ptr<fdsm_t, Detach> dsm_;
};

/// One of the block's locks, for std::lock_guard and std::unique_lock. Valid until its Block is gone.
///
/// If the last holder died inside, lock() calls `repair` with the lock held. If there is none, or it throws,
/// the exception leaves the lock held, so that nobody takes the half-changed data for whole. An exception
/// that leaves a section tells the next holder, as a death does.
class Lock {
 public:
  Lock(Block& block, std::uint32_t id, std::function<void()> repair = {})
      : dsm_(block.handle()), id_(id), repair_(std::move(repair)) {}

  void lock() {
    const int code = fdsm_lock(dsm_, id_);
    if (code == FDSM_OK || code == FDSM_HOLDER_DIED) exceptions_ = std::uncaught_exceptions();
    if (timed_out() == this) timed_out() = nullptr;
    if (code != FDSM_HOLDER_DIED) return check(code);
    if (!repair_) throw Error{code, "lock " + std::to_string(id_) + ": " + fdsm_strerror(code)};
    repair_();
  }
  /// Saves first. A failure inside std::lock_guard's destructor ends the program.
  void unlock() {
    // std::unique_lock calls again after an exception.
    if (timed_out() == this) return void(timed_out() = nullptr);
    const int code = (std::uncaught_exceptions() > exceptions_ ? fdsm_abandon : fdsm_unlock)(dsm_, id_);
    if (code == FDSM_UNKNOWN) timed_out() = this;
    check(code);
  }

 private:
  /// The one that this thread has last released with FDSM_UNKNOWN.
  static const Lock*& timed_out() {
    thread_local const Lock* lock = nullptr;
    return lock;
  }

  fdsm_t* dsm_;
  std::uint32_t id_;
  std::function<void()> repair_;
  int exceptions_ = 0;  ///< That were under way when the section began.
};

}  // namespace v1
}  // namespace fdsm

#endif
