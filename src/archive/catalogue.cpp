#include "archive/catalogue.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace fdsm::archive {
namespace {

/// A name need not be UTF-8, and JSON must.
std::string percent_encoded(std::string_view name) {
  std::string text;
  for (const char letter : name) {
    const auto byte = static_cast<unsigned char>(letter);
    text += letter == '%' || byte > '~' ? fmt::format("%{:02X}", byte) : std::string{letter};
  }
  return text;
}

std::string percent_decoded(std::string text) {
  for (std::size_t at = text.find('%'); at != std::string::npos; at = text.find('%', at + 1))
    text.replace(at, 3, 1, static_cast<char>(std::stoi(text.substr(at + 1, 2), nullptr, 16)));
  return text;
}

nlohmann::json ranges_of(const arrays::Box& box) {
  auto ranges = nlohmann::json::array();
  for (std::size_t axis = 0; axis < box.dimensions; ++axis)
    ranges.push_back({box.first[axis], box.end[axis]});
  return ranges;
}

}  // namespace

std::string write_catalogue(std::span<const Listed> all) {
  auto list = nlohmann::json::array();
  for (const auto& [array, places] : all) {
    auto tiles = nlohmann::json::array();
    for (const arrays::Cells::Place& place : places) {
      tiles.push_back({{"cells", ranges_of(place.patch.box.within(arrays::box_of(array)))},
                       {"frame", ranges_of(place.patch.frame)},
                       {"stretches", place.stretches}});
    }
    const auto shape = arrays::shape_of(array);
    list.push_back({{"name", percent_encoded(array.name)},
                    {"type", arrays::element_type(array.type)->name},
                    {"shape", std::vector(shape.begin(), shape.end())},
                    {"offset", array.offset},
                    {"tiles", std::move(tiles)}});
  }
  return list.dump() + '\n';
}

Result<std::vector<arrays::Array>> read_catalogue(std::string_view text) try {
  std::vector<arrays::Array> all;
  for (const nlohmann::json& entry : nlohmann::json::parse(text)) {
    const auto* type = std::ranges::find(arrays::element_types, entry.at("type").get<std::string>(),
                                         &arrays::ElementType::name);
    auto array = arrays::specify(percent_decoded(entry.at("name")),
                                 type != arrays::element_types.end() ? type->code : -1,
                                 entry.at("shape").get<std::vector<std::uint64_t>>());
    if (!array) return fail(array.error().cause);
    array->offset = entry.at("offset");
    all.push_back(*array);
  }
  return all;
} catch (const std::exception&) {
  return fail("its list of arrays cannot be understood");
}

}  // namespace fdsm::archive
