// Encodes plain aggregates field by field, by reflection. docs/wire-format.md describes the bytes.
#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <string>
#include <variant>

#include "core/extent.h"
#include "wire/buffer.h"

namespace fdsm::wire {

static_assert(std::endian::native == std::endian::little, "numbers are copied as they lie in memory");

namespace detail {

template <class T, template <class...> class Template>
inline constexpr bool is_a = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool is_a<Template<Arguments...>, Template> = true;

template <class T>
concept Number = std::is_integral_v<T> || std::is_enum_v<T> || std::is_same_v<T, Duration>;
template <class T>
concept List = is_a<T, std::vector> || std::is_same_v<T, std::string> || std::is_same_v<T, Words>;
template <class T>
concept ByteList = std::is_same_v<T, std::vector<std::byte>> || std::is_same_v<T, std::string>;
template <class T>
concept Variant = is_a<T, std::variant>;

// Compilers print a value that has no enumerator as a cast: "(Kind)3".
template <auto value>
constexpr bool has_name() {
  const std::string_view signature = __PRETTY_FUNCTION__;
  return signature[signature.find("= ") + 2] != '(';
}

/// How many values a bool or an enumeration has, counting from zero. Zero for other numbers and for ids.
template <class T, unsigned next = 0>
constexpr unsigned choices() {
  if constexpr (std::is_same_v<T, bool>) {
    return 2;
  } else if constexpr (!std::is_enum_v<T>) {
    return 0;
  } else if constexpr (has_name<static_cast<T>(next)>()) {
    return choices<T, next + 1>();
  } else {
    return next;
  }
}

/// Visits the elements of a std::array, or the fields of any other aggregate.
template <class T, class Visit>
void for_each_part(T& whole, Visit&& visit) {
  if constexpr (requires { std::tuple_size<std::remove_const_t<T>>::value; }) {
    for (auto& element : whole) visit(element);
  } else {
    std::apply([&](auto&... fields) { (visit(fields), ...); }, boost::pfr::structure_tie(whole));
  }
}

constexpr std::size_t line_size = 64;

/// Strips and mailboxes are padded to whole pages, and zeros cost as much to encrypt as anything else.
[[nodiscard]] inline std::uint8_t lines_in_use(const PageBytes& page) {
  static constexpr std::array<std::byte, line_size> zeros{};
  std::size_t lines = page_size / line_size;
  while (lines > 0 && std::memcmp(&page[(lines - 1) * line_size], zeros.data(), line_size) == 0) --lines;
  return static_cast<std::uint8_t>(lines);
}

}  // namespace detail

template <class T>
void encode(const T& value, Buffer& out) {
  if constexpr (detail::Number<T>) {
    out.append(&value, sizeof value);
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    const std::uint8_t lines = value ? detail::lines_in_use(*value) : 0;
    encode(lines, out);
    if (lines != 0) out.append(value->data(), lines * detail::line_size);
  } else if constexpr (std::is_same_v<T, SharedSpan>) {
    encode(value.size, out);
    out.append(value.span());
  } else if constexpr (detail::List<T>) {
    encode(static_cast<std::uint32_t>(value.size()), out);
    if constexpr (detail::ByteList<T>) {
      out.append(value.data(), value.size());
    } else {
      for (const auto& element : value) encode(element, out);
    }
  } else if constexpr (detail::Variant<T>) {
    encode(static_cast<std::uint8_t>(value.index()), out);
    std::visit([&](const auto& choice) { encode(choice, out); }, value);
  } else {
    detail::for_each_part(value, [&](const auto& part) { encode(part, out); });
  }
}

/// Spells out a type's encoding, so that two builds can tell whether they agree on it.
template <class T>
std::string shape() {
  std::string text;
  if constexpr (detail::Number<T>) {
    text = std::to_string(sizeof(T)) + "/" + std::to_string(detail::choices<T>());
  } else if constexpr (std::is_same_v<T, SharedBytes>) {
    text = "lines";
  } else if constexpr (std::is_same_v<T, SharedSpan>) {
    text = "span";
  } else if constexpr (detail::List<T>) {
    text = "list" + shape<typename T::value_type>();
  } else if constexpr (detail::Variant<T>) {
    [&]<class... Choices>(std::variant<Choices...>*) {
      ((text += "|" + shape<Choices>()), ...);
    }(static_cast<T*>(nullptr));
  } else {
    const T example{};
    detail::for_each_part(example, [&]<class Part>(const Part&) { text += shape<Part>(); });
  }
  return "(" + text + ")";
}

/// Reads untrusted bytes. `Rules` may refuse values of any type T with `const char* fault(const T&)`, which
/// returns null for a good one.
template <class Rules = std::monostate>
class Decoder {
 public:
  explicit Decoder(Bytes input, Rules rules = {}) : rest_(input), rules_(rules) {}

  /// Fills a freshly made value from the whole input. Returns what is wrong with that, or null.
  template <class T>
  [[nodiscard]] const char* decode(T& value) {
    read(value);
    if (!rest_.empty()) refuse("has bytes after its end");
    return fault_;
  }

 private:
  // After a fault there is no input left, so lists end and every later read leaves its value alone.
  void refuse(const char* fault) {
    if (fault_ == nullptr) fault_ = fault;
    rest_ = {};
  }

  [[gnu::always_inline]] bool has(std::size_t count) {
    if (count <= rest_.size()) [[likely]]
      return true;
    refuse("is cut short");
    return false;
  }

  // Inlined, a copy of a known size is one instruction.
  [[gnu::always_inline]] void take(void* to, std::size_t count) {
    if (count == 0 || !has(count)) return;
    std::memcpy(to, rest_.data(), count);
    rest_ = rest_.subspan(count);
  }

  template <class T>
  T next() {
    T value{};
    read(value);
    return value;
  }

  template <class T>
  void read(T& value) {
    read_form(value);
    if constexpr (requires { rules_.fault(value); }) {
      if (const char* fault = rules_.fault(value)) [[unlikely]]
        refuse(fault);
    }
  }

  template <detail::Number T>
  void read_form(T& value) {
    if constexpr (constexpr unsigned choices = detail::choices<T>(); choices != 0) {
      static_assert(sizeof(T) == 1);
      const auto choice = next<std::uint8_t>();
      if (choice >= choices) return refuse("has a flag or a kind out of range");
      value = static_cast<T>(choice);
    } else {
      take(&value, sizeof value);
    }
  }

  void read_form(SharedBytes& value) {
    const std::size_t size = next<std::uint8_t>() * detail::line_size;
    if (size > page_size) return refuse("has a page that is too long");
    if (size == 0 || !has(size)) return;
    auto page = std::make_shared_for_overwrite<PageBytes>();
    take(page->data(), size);
    std::memset(page->data() + size, 0, page_size - size);
    value = std::move(page);
  }

  void read_form(SharedSpan& value) {
    const auto size = next<std::uint32_t>();
    if (!has(size)) return;
    value = SharedSpan::copy_of(rest_.first(size));
    rest_ = rest_.subspan(size);
  }

  template <detail::List T>
  void read_form(T& list) {
    const std::size_t count = next<std::uint32_t>();
    if (!has(count)) return;
    if constexpr (detail::ByteList<T>) {
      list.resize(count);
      take(list.data(), count);
    } else {
      // The count is only a claim: reserve no more than the bytes at hand could plausibly fill.
      constexpr std::size_t most_growth = 8;
      list.reserve(std::min(count, 1 + rest_.size() * most_growth / sizeof(typename T::value_type)));
      for (std::size_t i = 0; i < count && fault_ == nullptr; ++i) read(list.emplace_back());
    }
  }

  template <class... Choices>
  void read_form(std::variant<Choices...>& value) {
    using Variant = std::variant<Choices...>;
    static constexpr std::array<void (*)(Decoder&, Variant&), sizeof...(Choices)> readers{
        [](Decoder& self, Variant& target) { self.read(target.template emplace<Choices>()); }...};
    const auto index = next<std::uint8_t>();
    if (index >= readers.size()) return refuse("has an unknown kind of message");
    readers[index](*this, value);
  }

  template <class T>
  void read_form(T& whole) {
    detail::for_each_part(whole, [this](auto& part) { this->read(part); });
  }

  Bytes rest_;
  Rules rules_;
  const char* fault_ = nullptr;
};

}  // namespace fdsm::wire
