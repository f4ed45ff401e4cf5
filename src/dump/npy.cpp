#include "dump/npy.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <optional>
#include <regex>
#include <sstream>

namespace fdsm::dump {
namespace {

static_assert(std::endian::native == std::endian::little);

constexpr std::string_view magic = "\x93NUMPY";
constexpr std::size_t longest_header = 10'000;  // NumPy's own limit.

std::string descriptor_of(const arrays::ElementType& type) {
  return fmt::format("{}{}{}", type.bytes == 1 ? '|' : '<', type.kind, type.bytes);
}

struct Header {
  std::string text;
  std::uint64_t end = 0;
};

Result<Header> read_header(const InputFile& file) {
  std::array<char, 8> start{};
  if (file.size() >= start.size()) FDSM_TRY(file.read(0, std::as_writable_bytes(std::span{start})));
  if (std::string_view{start.data(), 2} == "PK")
    return fail(file.name() + " is a .npz archive; unzip it, and load each .npy file that it holds");
  if (std::string_view{start.data(), magic.size()} != magic) return fail(file.name() + " is not a .npy file");
  const int version = static_cast<unsigned char>(start[magic.size()]);
  if (version < 1 || version > 3) {
    return fail(fmt::format("{} has .npy version {}; only 1 to 3 are known", file.name(), version));
  }
  std::uint32_t length = 0;
  const auto field = std::as_writable_bytes(std::span{&length, 1}).first(version == 1 ? 2 : 4);
  FDSM_TRY(file.read(start.size(), field));
  if (length > longest_header) return fail(fmt::format("{} has a header of {} bytes", file.name(), length));
  Header header{std::string(length, ' '), start.size() + field.size() + length};
  FDSM_TRY(file.read(header.end - length, std::as_writable_bytes(std::span{header.text})));
  std::erase_if(header.text, [](unsigned char letter) { return std::isspace(letter) != 0; });
  std::ranges::replace(header.text, '"', '\'');
  return header;
}

/// The first group of `pattern`.
std::optional<std::string> search(const std::string& text, const char* pattern) {
  std::smatch match;
  if (!std::regex_search(text, match, std::regex{pattern})) return std::nullopt;
  return match[1];
}

std::vector<std::uint64_t> numbers_in(const std::string& list) {
  std::vector<std::uint64_t> numbers;
  std::istringstream stream{list};
  for (std::string number; std::getline(stream, number, ',');) numbers.push_back(std::stoull(number));
  return numbers;
}

/// As numpy.dtype reads it, less its mark of byte order. Null if arrays have no such type.
const arrays::ElementType* type_named(std::string_view name) {
  static const std::map<std::string_view, std::string_view> synonyms{
      {"b1", "u1"}, {"?", "u1"}, {"bool", "u1"}, {"b", "i1"},      {"B", "u1"},     {"h", "i2"},
      {"H", "u2"},  {"i", "i4"}, {"I", "u4"},    {"q", "i8"},      {"Q", "u8"},     {"f", "f4"},
      {"d", "f8"},  {"F", "c8"}, {"D", "c16"},   {"double", "f8"}, {"float", "f8"}, {"single", "f4"}};
  if (const auto synonym = synonyms.find(name); synonym != synonyms.end()) name = synonym->second;
  const auto* type = std::ranges::find_if(arrays::element_types, [&](const arrays::ElementType& candidate) {
    return name == candidate.name || name == descriptor_of(candidate).substr(1);
  });
  return type == arrays::element_types.end() ? nullptr : type;
}

/// Copies the elements that C order has from byte `skipped` on, out of an array in Fortran order.
void gather(const arrays::Array& array, const std::byte* from, std::uint64_t skipped,
            std::span<std::byte> to) {
  const std::uint64_t element = arrays::element_type(array.type)->bytes;
  const auto shape = arrays::shape_of(array);
  std::array<std::uint64_t, FDSM_DIMENSIONS_MAX> stride{element};
  std::array<std::uint64_t, FDSM_DIMENSIONS_MAX> index{};
  for (std::size_t axis = 1; axis < shape.size(); ++axis) stride[axis] = stride[axis - 1] * shape[axis - 1];
  std::uint64_t at = 0;
  for (std::uint64_t axis = shape.size(), rest = skipped / element; axis-- > 0; rest /= shape[axis]) {
    index[axis] = rest % shape[axis];
    at += index[axis] * stride[axis];
  }
  for (std::size_t done = 0; done < to.size(); done += element) {
    std::memcpy(&to[done], from + at, element);
    for (std::size_t axis = shape.size(); axis-- > 0;) {
      at += stride[axis];
      if (++index[axis] < shape[axis]) break;
      at -= std::exchange(index[axis], 0) * stride[axis];
    }
  }
}

}  // namespace

std::string npy_header(const arrays::Array& array) {
  constexpr std::size_t length = page_size - magic.size() - 4;
  const std::string text =
      fmt::format("{{'descr': '{}', 'fortran_order': False, 'shape': ({}{})}}",
                  descriptor_of(*arrays::element_type(array.type)), fmt::join(arrays::shape_of(array), ", "),
                  array.dimensions == 1 ? "," : "");
  const std::string version_and_length{1, 0, static_cast<char>(length & 0xff),
                                       static_cast<char>(length >> 8)};
  return fmt::format("{}{}{:{}}\n", magic, version_and_length, text, length - 1);
}

Result<NpyFile> inspect_npy(const InputFile& file, std::string_view name) {
  const auto header = read_header(file);
  FDSM_TRY(header);
  const auto descriptor = search(header->text, R"('descr':'?(\[|[!-&(-~]{1,32}))");
  const auto fortran_order = search(header->text, "'fortran_order':(True|False)");
  // Python 2 ended long numbers with L.
  const auto shape = search(header->text, R"('shape':\(((?:\d{1,18}L?,){0,64}(?:\d{1,18}L?)?)\))");
  if (!descriptor || !fortran_order || !shape) return fail(file.name() + " has a malformed .npy header");

  const bool marked = descriptor->find_first_of("<>|=") == 0;
  const auto* type = type_named(descriptor->substr(marked ? 1 : 0));
  if (type == nullptr) {
    return fail(fmt::format(
        "{} holds {}; convert it with astype() to integers, float32, float64, complex64 or complex128",
        file.name(), *descriptor == "[" ? "records" : "'" + *descriptor + "'"));
  }
  const auto array = arrays::specify(name, type->code, numbers_in(*shape));
  if (!array) return fail(file.name() + ": " + array.error().cause);
  if (file.size() - header->end != array->bytes) {
    return fail(fmt::format("{} has {} bytes of data, but {} takes {}", file.name(),
                            file.size() - header->end, arrays::form_of(*array), array->bytes));
  }
  return NpyFile{*array, *fortran_order == "True" && array->dimensions > 1,
                 descriptor->starts_with('>') && type->bytes > 1};
}

Result<Source> rearranged(const InputFile& file, const NpyFile& contents) {
  const auto mapped = file.map();
  FDSM_TRY(mapped);
  const std::uint64_t start = file.size() - contents.array.bytes;
  return [mapping = *mapped, start, contents](std::uint64_t skipped, std::span<std::byte> to) {
    if (contents.fortran_order) {
      gather(contents.array, mapping.get() + start, skipped, to);
    } else {
      std::memcpy(to.data(), mapping.get() + start + skipped, to.size());
    }
    const arrays::ElementType& type = *arrays::element_type(contents.array.type);
    const std::size_t number = type.kind == 'c' ? type.bytes / 2 : type.bytes;
    for (std::size_t at = 0; contents.big_endian && at < to.size(); at += number)
      std::ranges::reverse(to.subspan(at, number));
  };
}

}  // namespace fdsm::dump
