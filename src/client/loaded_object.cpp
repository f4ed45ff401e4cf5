#include "client/loaded_object.h"

#include <cstdint>
#include <utility>

#include "client/interposed.h"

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

ElfW(Xword) LoadedObject::entry(ElfW(Sxword) tag) const {
  for (const auto& segment : segments()) {
    if (segment.p_type != PT_DYNAMIC) continue;
    for (const auto* row = at<const ElfW(Dyn)>(base() + segment.p_vaddr); row->d_tag != DT_NULL; ++row) {
      if (row->d_tag == tag) return row->d_un.d_val;
    }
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

}  // namespace fdsm
