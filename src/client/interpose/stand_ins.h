// Stand-ins for the functions of libraries that the library is not linked with, and of which a process may
// have several copies.
#pragma once

#include <tuple>
#include <vector>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"

namespace fdsm {

/// The arguments of a function that takes at most thirteen integers or pointers. Of an int, only the lower
/// half counts.
using CallWords = std::array<std::uintptr_t, 13>;

/// Such a function, which returns an int.
class Foreign {
 public:
  constexpr Foreign() = default;
  explicit Foreign(void* code) : code_(code) {}

  [[nodiscard]] void* code() const { return code_; }
  // NOLINTNEXTLINE(modernize-use-nodiscard): many are called for their effects.
  int operator()(const CallWords& words) const {
    return std::apply(
        [this](auto... each) { return reinterpret_cast<int (*)(decltype(each)...)>(code_)(each...); }, words);
  }

 private:
  void* code_ = nullptr;
};

struct Served {
  const char* name;
  int (*serve)(Foreign original, CallWords words);
};

/// `functions` is an array of Served.
template <const auto& functions, std::size_t most_copies>
class StandIns {
 public:
  /// What to call in place of `original`, which is a copy of that function or a stand-in already.
  [[nodiscard]] static void* for_function(std::size_t function, void* original) {
    void* found = nullptr;
    any_loaded_object([&](const LoadedObject&) { return (found = find(function, original)) != nullptr; });
    return found;
  }

  /// For those that `object` defines, and that have no stand-in yet.
  static void add_routes(const LoadedObject& object, std::vector<Route>& routes) {
    for (std::size_t function = 0; function < functions.size(); ++function) {
      void* const original = object.function(functions[function].name);
      if (original == nullptr) continue;
      if (void* const own = find(function, original); own != original) routes.push_back({original, own});
    }
  }

 private:
  static constexpr std::size_t entries = most_copies * functions.size();
  static inline constinit std::array<Foreign, entries> originals{};

  // It reads all the arguments that there could be.
  template <std::size_t entry, class... Word>
  __attribute__((no_sanitize("address"))) static int stand_in(Word... words) {
    return functions[entry % functions.size()].serve(originals[entry], {words...});
  }

  static void* code_of(std::size_t wanted) {
    using Word = std::uintptr_t;
    using Call = int(Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word, Word);
    static constexpr auto all = []<std::size_t... entry>(std::index_sequence<entry...>) {
      return std::array<Call*, entries>{stand_in<entry>...};
    }(std::make_index_sequence<entries>{});
    return reinterpret_cast<void*>(all[wanted]);
  }

  /// Only during a visit of the loaded objects, which keeps other threads out.
  static void* find(std::size_t function, void* original) {
    for (std::size_t entry = 0; entry < entries; ++entry) {
      if (original == originals[entry].code() || original == code_of(entry)) return code_of(entry);
    }
    for (std::size_t entry = function; entry < entries; entry += functions.size()) {
      const std::uintptr_t taken = word(originals[entry].code());
      if (any_loaded_object([&](const LoadedObject& object) { return object.contains(taken); })) continue;
      originals[entry] = Foreign{original};
      return code_of(entry);
    }
    end_process("it has too many libraries that define ", functions[function].name);
  }
};

}  // namespace fdsm
