// Reads the tables of the objects that the loader has mapped. Unlike dlopen, that runs none of their code.
#pragma once

#include <link.h>

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

namespace fdsm {

/// Valid only during the visit that is given it.
class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& object) : object_(object) {}

  [[nodiscard]] ElfW(Addr) base() const { return object_.dlpi_addr; }
  [[nodiscard]] std::string_view path() const { return object_.dlpi_name; }
  /// The name by which others are linked with it. Empty if it has none.
  [[nodiscard]] std::string_view own_name() const;
  [[nodiscard]] std::span<const ElfW(Phdr)> segments() const {
    return {object_.dlpi_phdr, object_.dlpi_phnum};
  }

  /// An entry of the dynamic section, or zero.
  [[nodiscard]] ElfW(Xword) entry(ElfW(Sxword) tag) const;

  /// The table that such an entry points to, or null.
  template <class Row>
  [[nodiscard]] const Row* table(ElfW(Sxword) tag) const {
    return static_cast<const Row*>(address_in(tag));
  }

  /// The default version of a function that this very object exports, or null.
  [[nodiscard]] void* function(std::string_view name) const;

  [[nodiscard]] bool contains(ElfW(Addr) address) const;
  /// Whether this object was linked with `other`.
  [[nodiscard]] bool needs(const LoadedObject& other) const;
  /// Those of its data and its calls.
  [[nodiscard]] std::array<std::span<const ElfW(Rela)>, 2> relocations() const;
  /// The words in which the loader puts the address of `name` for this object.
  [[nodiscard]] std::vector<const ElfW(Addr) *> slots_for(std::string_view name) const;

 private:
  [[nodiscard]] std::span<const ElfW(Dyn)> entries() const;
  [[nodiscard]] const void* address_in(ElfW(Sxword) tag) const;

  const dl_phdr_info& object_;
};

/// Stops at the first for which `visit` is true. Meanwhile no object comes or goes, and no other thread
/// visits. `visit` may call this again, but nothing else of the loader.
template <class Visit>
bool any_loaded_object(Visit visit) {
  const auto call = [](dl_phdr_info* object, std::size_t, void* state) -> int {
    return (*static_cast<Visit*>(state))(LoadedObject{*object});
  };
  return ::dl_iterate_phdr(call, &visit) != 0;
}

/// Also in an object that was loaded with RTLD_LOCAL. Null if there is none.
[[nodiscard]] inline void* first_definition(std::string_view name) {
  void* first = nullptr;
  any_loaded_object([&](const LoadedObject& object) { return (first = object.function(name)) != nullptr; });
  return first;
}

[[nodiscard]] inline int objects_ever_loaded() {
  return ::dl_iterate_phdr(
      [](dl_phdr_info* first, std::size_t, void*) { return static_cast<int>(first->dlpi_adds); }, nullptr);
}

}  // namespace fdsm
