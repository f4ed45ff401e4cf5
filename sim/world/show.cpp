#include "world/show.h"

#include <boost/core/demangle.hpp>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <ranges>

#include "packing/packer.h"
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
std::string reflect(const T& value) {
  std::string text;
  const auto append = [&text](const auto& part) { text += (text.empty() ? "" : " ") + reflect(part); };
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
    return fmt::format("#{}", +raw(value));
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
    boost::pfr::for_each_field(value, append);
    return "{" + text + "}";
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

std::string message_name(std::size_t index) {
  return boost::mp11::mp_with_index<std::variant_size_v<Message>>(
      index, [](auto at) { return name_of<std::variant_alternative_t<at, Message>>(); });
}

}  // namespace fdsm::sim
