// The library is loaded when such a file is met, so that the command does not depend on it. These calls are
// the same from HDF5 1.10 on.
#include "rehearsal/hdf5_contents.h"

#include <dlfcn.h>
#include <xxhash.h>

#include <array>
#include <cstdlib>
#include <cstring>
#include <fstream>
#include <vector>

namespace fdsm::rehearsal {
namespace {

using Id = std::int64_t;
using Contents = std::map<std::string, std::uint64_t>;
constexpr Id usual = 0;
constexpr int dataset_kind = 5;
constexpr int string_class = 3;
constexpr int reference_class = 7;
constexpr int sequence_class = 9;

void* library() {
  static void* const loaded = []() -> void* {
    for (const std::string stem : {"libhdf5.so", "libhdf5_serial.so", "libhdf5_openmpi.so"}) {
      for (const char* version : {".320", ".310", ".200", ".103", ""}) {
        if (void* const found = ::dlopen((stem + version).c_str(), RTLD_NOW | RTLD_LOCAL)) return found;
      }
    }
    return nullptr;
  }();
  return loaded;
}

/// Negative if it fails, or the library lacks it.
template <class Value = int, class... Arguments>
Value call(const std::string& name, Arguments... arguments) {
  void* const function = ::dlsym(library(), name.c_str());
  return function == nullptr ? -1 : reinterpret_cast<Value (*)(Arguments...)>(function)(arguments...);
}

struct Held {
  explicit Held(Id opened) : id(opened) {}
  Held(const Held&) = delete;
  Held& operator=(const Held&) = delete;
  ~Held() { call("H5Idec_ref", id); }
  const Id id;
};

/// Of a dataset or an attribute. Values that are places in the file are left out of an attribute, since
/// NetCDF ties every variable to its dimensions by them.
std::optional<std::uint64_t> digest_of_values(Id object, bool is_dataset) {
  const std::string family = is_dataset ? "H5D" : "H5A";
  const Held type{call<Id>(family + "get_type", object)};
  const Held space{call<Id>(family + "get_space", object)};
  std::array<std::uint64_t, 32> shape{};
  call("H5Sget_simple_extent_dims", space.id, shape.data(), nullptr);
  std::uint64_t digest = XXH3_64bits(shape.data(), sizeof shape);
  const auto count = call<std::int64_t>("H5Sget_simple_extent_npoints", space.id);
  const auto size = call<std::int64_t>("H5Tget_size", type.id);
  if (count < 0 || size <= 0) return std::nullopt;
  if (count == 0) return digest;
  const bool has_places = call("H5Tdetect_class", type.id, reference_class) > 0;
  if (has_places && !is_dataset) return digest;
  if (has_places || call("H5Tdetect_class", type.id, sequence_class) > 0) return std::nullopt;

  std::vector<char> values(static_cast<std::size_t>(count * size));
  if ((is_dataset ? call("H5Dread", object, type.id, usual, usual, usual, values.data())
                  : call("H5Aread", object, type.id, values.data())) < 0)
    return std::nullopt;
  if (call("H5Tget_class", type.id) != string_class || call("H5Tis_variable_str", type.id) <= 0)
    return XXH3_64bits_withSeed(values.data(), values.size(), digest);
  for (std::size_t at = 0; at < values.size(); at += sizeof(char*)) {
    char* text = nullptr;
    std::memcpy(static_cast<void*>(&text), &values[at], sizeof text);
    digest = XXH3_64bits_withSeed(text, text == nullptr ? 0 : std::strlen(text), digest);
    call("H5free_memory", text);
  }
  return digest;
}

int list_name(Id /*place*/, const char* name, const void* /*facts*/, void* names) {
  static_cast<std::vector<std::string>*>(names)->emplace_back(name);
  return 0;
}

bool add_object(Id file, const std::string& path, Contents& contents) {
  const Held object{call<Id>("H5Oopen", file, path.c_str(), usual)};
  if (object.id < 0) return false;
  const bool is_dataset = call("H5Iget_type", object.id) == dataset_kind;
  const auto values = is_dataset ? digest_of_values(object.id, true) : 0;
  if (!values) return false;
  contents[(is_dataset ? "dataset " : "group ") + path] = *values;
  std::vector<std::string> names;
  if (call("H5Aiterate2", object.id, 0, 0, nullptr, list_name, &names) < 0) return false;
  for (const std::string& name : names) {
    const Held attribute{call<Id>("H5Aopen", object.id, name.c_str(), usual)};
    const auto digest = digest_of_values(attribute.id, false);
    if (!digest) return false;
    contents[std::string{"attribute "}.append(name).append(" of ").append(path)] = *digest;
  }
  return true;
}

}  // namespace

std::optional<Contents> hdf5_contents(const std::filesystem::path& file) try {
  std::string mark(4, '\0');
  std::ifstream{file}.read(mark.data(), std::ssize(mark));
  if (mark != "\x89HDF" || library() == nullptr) return std::nullopt;
  call("H5Eset_auto2", usual, nullptr, nullptr);
  const Held opened{call<Id>("H5Fopen", file.c_str(), 0U, usual)};
  std::vector<std::string> paths{""};
  if (call("H5Lvisit2", opened.id, 0, 0, list_name, &paths) < 0 &&
      call("H5Lvisit", opened.id, 0, 0, list_name, &paths) < 0)
    return std::nullopt;
  Contents contents;
  for (const std::string& path : paths) {
    if (!add_object(opened.id, "/" + path, contents)) return std::nullopt;
  }
  return contents;
} catch (const std::bad_alloc&) {
  return std::nullopt;
}

}  // namespace fdsm::rehearsal
