#include "world/show.h"

#include <fmt/ranges.h>

#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <ranges>

#include "packing/packer.h"
#include "world/show_names.h"
#include "world/words.h"
#include "world/world.h"

namespace fdsm::sim {
namespace {

template <class T>
std::string name_of() {
  const std::string full = boost::core::demangle(typeid(T).name());
  return full.substr(full.rfind(':') + 1);
}

std::string show_bytes(const SharedBytes& bytes) {
  std::string text = "<";
  for (std::size_t index = 0; bytes && index < page_words; ++index) {
    if (const auto word = word_of(bytes, index)) text += fmt::format(" {}={:x}", index, word);
  }
  return text + ">";
}

template <class T>
const T blank{};

void add_word(std::string& text, std::string_view word) {
  if (!text.empty() && !word.empty()) text += ' ';
  text += word;
}

template <class T>
void for_each_named_field(const T& value, auto visit) {
  boost::mp11::mp_for_each<boost::mp11::mp_iota_c<boost::pfr::tuple_size_v<T>>>(
      [&](auto at) { visit(field_name<T, at>, boost::pfr::get<at>(value), at); });
}

template <class T>
std::string reflect(const T& value);

template <class T>
std::string show_fields(const T& value) {
  std::string text;
  for_each_named_field(value, [&]<class Field>(std::string_view name, const Field& field, auto at) {
    const std::string shown = reflect(field);
    if (std::is_enum_v<Field> || shown != reflect(boost::pfr::get<at>(blank<T>)))
      add_word(text, fmt::format("{}={}", name, shown));
  });
  return "{" + text + "}";
}

template <class T>
std::string reflect(const T& value) {
  std::string text;
  const auto append = [&text](const auto& part) { add_word(text, reflect(part)); };
  if constexpr (std::is_same_v<T, SharedBytes>) {
    return show_bytes(value);
  } else if constexpr (std::is_same_v<T, Extent>) {
    value.for_each([&](const ExtentPage& page, auto bytes, auto receipts) {
      append(page);
      append(unpack(page.packing, bytes).value());
      append(receipts);
    });
    return "[" + text + "]";
  } else if constexpr (std::is_same_v<T, Peer>) {
    return fmt::format("n{}.{}", raw(value.node), raw(value.incarnation));
  } else if constexpr (std::is_same_v<T, NodeId>) {
    return fmt::format("n{}", raw(value));
  } else if constexpr (std::is_same_v<T, PageId>) {
    return fmt::format("p{}", raw(value));
  } else if constexpr (std::is_same_v<T, ShardId>) {
    return fmt::format("s{}", raw(value));
  } else if constexpr (std::is_same_v<T, Generation>) {
    return fmt::format("g{:x}", raw(value));
  } else if constexpr (std::is_same_v<T, Duration>) {
    return fmt::format("{:.6f}s", seconds(value));
  } else if constexpr (std::is_enum_v<T>) {
    const std::string_view name = enumerator_name(value);
    return name.empty() ? fmt::format("{}", +raw(value)) : std::string{name};
  } else if constexpr (std::is_arithmetic_v<T>) {
    return fmt::format("{}", value);
  } else if constexpr (std::is_same_v<T, std::vector<std::byte>>) {
    for (const std::byte byte : value) text.insert(0, fmt::format("{:02x}", raw(byte)));
    return "x" + text.erase(0, text.find_first_not_of('0'));
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) append(element);
    return "[" + text + "]";
  } else if constexpr (requires { value.has_value(); }) {
    return value ? reflect(*value) : "none";
  } else if constexpr (requires { value.valueless_by_exception(); }) {
    return std::visit([]<class Held>(const Held& held) { return name_of<Held>() + reflect(held); }, value);
  } else {
    return show_fields(value);
  }
}

/// Adds each word once.
template <class T>
void outline_into(std::vector<std::string>& words, const T& value) {
  const auto add = [&words](std::string word) {
    if (std::ranges::count(words, word) == 0) words.push_back(std::move(word));
  };
  if constexpr (std::is_same_v<T, PageId> || std::is_same_v<T, ShardId>) {
    add(reflect(value));
  } else if constexpr (std::is_same_v<T, Extent>) {
    value.for_each([&](const ExtentPage& page, auto, auto) { add(reflect(page.page)); });
  } else if constexpr (std::ranges::range<T>) {
    for (const auto& element : value) outline_into(words, element);
  } else if constexpr (requires { value.has_value(); }) {
    if (value) outline_into(words, *value);
  } else if constexpr (std::is_aggregate_v<T> && !std::is_same_v<T, View> && !std::is_same_v<T, Era>) {
    if (reflect(value) == reflect(blank<T>)) return;
    for_each_named_field(value, [&]<class Field>(std::string_view name, const Field& field, auto at) {
      if constexpr (std::is_same_v<Field, bool>) {
        if (field) add(std::string{name});
      } else if constexpr (std::is_enum_v<Field> && sizeof(Field) == 1) {
        if (field != boost::pfr::get<at>(blank<T>)) add(fmt::format("{}={}", name, reflect(field)));
      } else {
        outline_into(words, field);
      }
    });
  }
}

}  // namespace

std::string show(const Message& message) { return reflect(message); }
std::string show(const Call& call) { return reflect(call); }
std::string show(const Answer& answer) { return reflect(answer); }
std::string show(const Record& record) { return reflect(record); }
std::string show(const Version& version) { return reflect(version); }
std::string show(const Era& era) { return reflect(era); }

std::string show_header(Batch batch) {
  batch.numbered.clear();
  batch.casual.clear();
  return reflect(batch);
}

std::string outline(const Message& message) {
  std::vector words{message_name(message.index())};
  std::visit([&words](const auto& held) { outline_into(words, held); }, message);
  return fmt::format("{}", fmt::join(words, " "));
}

std::string message_name(std::size_t index) {
  return boost::mp11::mp_with_index<std::variant_size_v<Message>>(
      index, [](auto at) { return name_of<std::variant_alternative_t<at, Message>>(); });
}

}  // namespace fdsm::sim
