// The names of fields and enumerators, as the compiler prints them in a template's signature.
#pragma once

#include <array>
#include <boost/pfr/core.hpp>
#include <string_view>
#include <utility>

namespace fdsm::sim {
namespace naming {

template <auto argument>
constexpr std::string_view signature() {
  return __PRETTY_FUNCTION__;
}

/// The last word of the template's argument, which GCC ends with a semicolon and Clang with a bracket.
constexpr std::string_view last_word(std::string_view text) {
  text = text.substr(0, std::min(text.find(';'), text.rfind(']')));
  text = text.substr(0, text.find_last_not_of(")}") + 1);
  return text.substr(text.find_last_of(" .:>)") + 1);
}

/// Storage in which no T is ever made, so that its fields have addresses.
template <class T>
union Unmade {
  constexpr Unmade() : nothing() {}
  constexpr ~Unmade() {}
  char nothing;
  T value;
};
template <class T>
inline constexpr Unmade<T> unmade;

template <class T>
struct Pointer {
  const T* to;
};

}  // namespace naming

template <class T, std::size_t index>
inline constexpr std::string_view field_name =
    naming::last_word(naming::signature<naming::Pointer{&boost::pfr::get<index>(naming::unmade<T>.value)}>());

/// Empty if the value has no name, or is not among the first 32.
template <class Enum>
constexpr std::string_view enumerator_name(Enum value) {
  constexpr auto names = []<std::size_t... at>(std::index_sequence<at...>) {
    return std::array{naming::last_word(naming::signature<static_cast<Enum>(at)>())...};
  }(std::make_index_sequence<32>{});
  const auto at = static_cast<std::size_t>(value);
  return at < names.size() && names[at].front() > '9' ? names[at] : std::string_view{};
}

}  // namespace fdsm::sim
