#include "client/reserve/edition.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "system/files.h"

namespace fdsm {
namespace {

using arrays::Checked;
using StoredPart = std::array<std::uint32_t, 2>;

constexpr std::uint32_t number_key = 0;

/// Hosts may differ in these, and they name no variable.
bool belongs_to_system(const std::filesystem::path& path) {
  return std::ranges::any_of(std::array{"/usr/lib", "/usr/bin/", "/lib", "/bin/"},
                             [&](const char* folder) { return path.native().starts_with(folder); });
}

std::span<const std::byte> build_id_of(const LoadedObject& object) {
  for (const auto& segment : object.segments()) {
    if (segment.p_type != PT_NOTE || segment.p_align != 4) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* const notes = reinterpret_cast<const std::byte*>(object.base() + segment.p_vaddr);
    for (std::size_t at = 0; at + sizeof(ElfW(Nhdr)) <= segment.p_memsz;) {
      const auto& note = *reinterpret_cast<const ElfW(Nhdr)*>(notes + at);
      at += sizeof note + ((note.n_namesz + 3) & ~3U);
      if (note.n_type == NT_GNU_BUILD_ID && note.n_namesz == sizeof ELF_NOTE_GNU)
        return {notes + at, note.n_descsz};
      at += (note.n_descsz + 3) & ~3U;
    }
  }
  return {};
}

}  // namespace

void Edition::note(std::string_view name, std::span<const std::byte> text) {
  parts_.emplace(static_cast<std::uint32_t>(XXH3_64bits(name.data(), name.size())) | 1,
                 static_cast<std::uint32_t>(XXH3_64bits(text.data(), text.size())));
}

void Edition::note_loaded_objects() {
  // A child of fork must keep out of the loader.
  if (fork_depth() != 0) return;
  if (const int loaded = objects_ever_loaded(); std::exchange(objects_seen_, loaded) == loaded) return;
  any_loaded_object([&](const LoadedObject& object) {
    std::error_code missing;
    const auto path =
        std::filesystem::canonical(object.path().empty() ? "/proc/self/exe" : object.path(), missing);
    const bool is_kernels = object.path().starts_with("linux-vdso");
    if (is_kernels || belongs_to_system(path) || object.contains(word(&number_key))) return false;
    const std::string file = std::filesystem::path{object.path()}.filename();
    const std::string name = file.substr(0, file.find(".so"));
    if (const auto id = build_id_of(object); !id.empty()) return note(name, id), false;
    const std::string text = read_file(path).value_or("");
    note(name, std::as_bytes(std::span{text}));
    return false;
  });
}

Checked<Edition::Parts> Edition::merge_with(const RankStore& store) {
  note_loaded_objects();
  const RankStore::Entry* saved = store.value_of(entry_name);
  if (saved == nullptr) return Parts{};
  std::vector<StoredPart> stored(saved->bytes / sizeof(StoredPart));
  ARRAYS_TRY(store.get(*saved, stored.data()));
  while (stored.size() > 1 && stored.back() == StoredPart{}) stored.pop_back();
  Parts merged = parts_;
  bool has_changed = false;
  for (const auto& [name, digest] : stored)
    has_changed |= merged.emplace(name, digest).first->second != digest;
  if (!has_changed) return merged;
  Parts next = parts_;
  next[number_key] = merged[number_key] + 1;
  return next;
}

Checked<std::optional<std::uint8_t>> Edition::number(const RankStore& store) {
  return merge_with(store).map([](Parts parts) {
    return parts.empty() ? std::nullopt : std::optional{static_cast<std::uint8_t>(parts[number_key])};
  });
}

Checked<std::uint8_t> Edition::take(RankStore& store, std::uint64_t step) {
  auto parts = merge_with(store);
  ARRAYS_TRY(parts);
  if (parts->empty()) *parts = parts_;
  const auto number = static_cast<std::uint8_t>((*parts)[number_key]);
  std::vector<StoredPart> stored;
  for (const auto& [name, digest] : *parts) stored.push_back({name, digest});
  // In the rest of a variable's last page, it would keep that page from going to another rank with the
  // others.
  stored.resize(arrays::whole_pages(std::span{stored}.size_bytes()) / sizeof(StoredPart));
  ARRAYS_TRY(store.make_room(std::array{RankStore::Wish{entry_name, std::span{stored}.size_bytes()}}));
  return store.put(entry_name, stored.data(), step).map([&] { return number; });
}

}  // namespace fdsm
