#include "client/interpose/loaded_object.h"

#include <algorithm>
#include <cstdint>
#include <utility>

#include "client/interpose/interposed.h"

namespace fdsm {
namespace {

/// The first and the end of the rows of the symbol table that may have `name`.
std::pair<std::size_t, std::size_t> rows_for(const LoadedObject& object, std::string_view name) {
  const auto* const header = object.table<std::uint32_t>(DT_GNU_HASH);
  if (header == nullptr) {
    const auto* const older = object.table<std::uint32_t>(DT_HASH);
    return {0, older == nullptr ? 0 : older[1]};
  }
  const std::size_t bucket_count = header[0];
  const std::size_t first_hashed_row = header[1];
  const std::size_t filter_bytes = header[2] * sizeof(ElfW(Addr));
  if (bucket_count == 0) return {};
  const auto* const buckets = header + 4 + filter_bytes / sizeof *header;
  const auto* const hashes = buckets + bucket_count;

  std::uint32_t hash = 5381;
  for (const unsigned char letter : name) hash = hash * 33 + letter;
  const std::size_t first = buckets[hash % bucket_count];
  if (first == 0) return {};
  std::size_t last = first;
  while ((hashes[last - first_hashed_row] & 1) == 0) ++last;  // An odd one ends the bucket.
  return {first, last + 1};
}

}  // namespace

std::span<const ElfW(Dyn)> LoadedObject::entries() const {
  for (const auto& segment : segments()) {
    if (segment.p_type != PT_DYNAMIC) continue;
    const auto* const first = at<const ElfW(Dyn)>(base() + segment.p_vaddr);
    const auto* end = first;
    while (end->d_tag != DT_NULL) ++end;
    return {first, end};
  }
  return {};
}

ElfW(Xword) LoadedObject::entry(ElfW(Sxword) tag) const {
  for (const auto& row : entries()) {
    if (row.d_tag == tag) return row.d_un.d_val;
  }
  return 0;
}

const void* LoadedObject::address_in(ElfW(Sxword) tag) const {
  // The loader adds the base to these addresses only where it can write them.
  const ElfW(Addr) address = entry(tag);
  return at<const void>(address != 0 && address < base() ? base() + address : address);
}

void* LoadedObject::function(std::string_view name) const {
  constexpr ElfW(Half) not_the_default = 0x8000;
  const auto* const symbols = table<ElfW(Sym)>(DT_SYMTAB);
  const auto* const names = table<char>(DT_STRTAB);
  const auto* const versions = table<ElfW(Half)>(DT_VERSYM);
  for (auto [row, end] = rows_for(*this, name); row < end; ++row) {
    const auto& symbol = symbols[row];
    if (symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) == STT_FUNC &&
        (versions == nullptr || (versions[row] & not_the_default) == 0) && name == names + symbol.st_name)
      return at<void>(base() + symbol.st_value);
  }
  return nullptr;
}

bool LoadedObject::contains(ElfW(Addr) address) const {
  return std::ranges::any_of(segments(), [&](const ElfW(Phdr) & segment) {
    return segment.p_type == PT_LOAD && address - (base() + segment.p_vaddr) < segment.p_memsz;
  });
}

std::string_view LoadedObject::own_name() const {
  const ElfW(Xword) name = entry(DT_SONAME);
  return name == 0 ? "" : table<char>(DT_STRTAB) + name;
}

bool LoadedObject::needs(const LoadedObject& other) const {
  const std::array<std::string_view, 3> names{other.path(), other.path().substr(other.path().rfind('/') + 1),
                                              other.own_name()};
  const auto* const strings = table<char>(DT_STRTAB);
  return std::ranges::any_of(entries(), [&](const ElfW(Dyn) & row) {
    return row.d_tag == DT_NEEDED && std::ranges::count(names, strings + row.d_un.d_val) != 0;
  });
}

std::array<std::span<const ElfW(Rela)>, 2> LoadedObject::relocations() const {
  const auto rows = [&](ElfW(Sxword) tag, ElfW(Xword) bytes) {
    return std::span{table<ElfW(Rela)>(tag), bytes / sizeof(ElfW(Rela))};
  };
  return {rows(DT_RELA, entry(DT_RELASZ)),
          rows(DT_JMPREL, entry(DT_PLTREL) == DT_RELA ? entry(DT_PLTRELSZ) : 0)};
}

std::vector<const ElfW(Addr) *> LoadedObject::slots_for(std::string_view name) const {
  const auto* const symbols = table<ElfW(Sym)>(DT_SYMTAB);
  const auto* const names = table<char>(DT_STRTAB);
  std::vector<const ElfW(Addr)*> slots;
  for (const auto rows : relocations()) {
    for (const auto& row : rows) {
      const std::size_t symbol = ELF64_R_SYM(row.r_info);
      if (symbol != 0 && row.r_offset % sizeof(ElfW(Addr)) == 0 && name == names + symbols[symbol].st_name)
        slots.push_back(at<const ElfW(Addr)>(base() + row.r_offset));
    }
  }
  return slots;
}

}  // namespace fdsm
