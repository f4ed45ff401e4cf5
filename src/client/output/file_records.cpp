#include "client/output/file_records.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <thread>

#include "client/connection/process.h"
#include "client/output/kept_paths.h"
#include "system/clock.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;

constexpr char file_key_mark = '\1';
constexpr std::uint64_t name_bits = ~std::uint64_t{UINT32_MAX};
/// How long another rank may take to change its table.
constexpr int leases_of_patience = 10;

}  // namespace

std::string file_key(const std::filesystem::path& path) {
  return file_key_mark + std::to_string(XXH3_64bits(path.c_str(), path.native().size()));
}

std::uint64_t new_file_id(std::string_view name) {
  return (XXH3_64bits(name.data(), name.size()) & name_bits) | (random_name() & ~name_bits);
}

bool has_file_records(Reserve& reserve) {
  return std::ranges::any_of(
      reserve.all_ranks().value_or(std::vector<std::uint32_t>{}), [&](std::uint32_t rank) {
        const auto store = RankStore::open(reserve, rank);
        return store && std::ranges::any_of(store->entries(), [](const RankStore::Entry& entry) {
                 return entry.name[0] == file_key_mark;
               });
      });
}

FileRecords::Found FileRecords::read(std::uint32_t rank, const Matches& matches) const {
  const auto store = RankStore::open(reserve_, rank);
  ARRAYS_TRY(store);
  std::vector<FoundRecord> records;
  for (const RankStore::Entry& entry : store->entries()) {
    if (entry.name[0] != file_key_mark || entry.has_value == 0 || entry.bytes != sizeof(FileRecord)) continue;
    FileRecord record;
    // Unchecked at first, since that rank may be recording its other files.
    ARRAYS_TRY(reserve_.load(entry.at, std::as_writable_bytes(std::span{&record, 1})));
    if (!matches(entry.name.data(), record)) continue;
    ARRAYS_TRY(store->get(entry, &record));
    // A rank other than the first may just have been left out of the job for a time. One that has yet to
    // look at its table has not marked it.
    const bool is_stale = entry.carried_to == RankStore::Entry::stale;
    const bool is_unmarked = entry.carried_to == entry.step && entry.step != job_.step;
    records.push_back({record, job_.at_start ? is_stale || is_unmarked : is_stale && rank == 0});
  }
  return records;
}

FileRecords::Found FileRecords::find(std::optional<std::uint32_t> only_rank, const Matches& matches) const {
  const auto ranks = only_rank ? std::vector{*only_rank} : reserve_.all_ranks();
  ARRAYS_TRY(ranks);
  std::vector<FoundRecord> records;
  for (const std::uint32_t rank : *ranks) {
    Found found = read(rank, matches);
    // A rank that is ahead may be half way through writing its table.
    for (const Time until = boot_time() + leases_of_patience * lease_;
         !found && !only_rank && found.error().code == FDSM_INVALID && boot_time() < until;
         found = read(rank, matches))
      std::this_thread::sleep_for(1ms);
    ARRAYS_TRY(found);
    records.insert(records.end(), found->begin(), found->end());
  }
  // Steps may repeat, but a file only grows. Of ranks that share one, the last to come has seen its true end.
  std::ranges::sort(records, std::greater{}, [&](const FileRecord& record) {
    return std::pair{record.step == job_.step, record.end.length};
  });
  return records;
}

FileRecords::Found FileRecords::of_file(const std::string& key, std::uint64_t file_id,
                                        std::optional<std::uint32_t> only_rank) const {
  return find(only_rank, [&](std::string_view other, const FileRecord& record) {
    return other == key || record.file_id == file_id;
  });
}

FileRecords::Found FileRecords::of_name(std::string_view name, std::uint32_t rank) const {
  return find(rank, [&, id = new_file_id(name)](std::string_view key, const FileRecord& record) {
    // After a chdir, the name may stand for another file.
    const auto is_in_place = [&](const KeptPath& kept) { return file_key(kept.label()) == key; };
    return ((record.file_id ^ id) & name_bits) == 0 && KeptPath::find(is_in_place) == nullptr;
  });
}

FileRecords::Found FileRecords::of_moved_file(const std::filesystem::path& path, std::string_view name,
                                              const AppendedFile& file, std::uint32_t rank) const {
  const Found namesakes = of_name(name, rank);
  ARRAYS_TRY(namesakes);
  for (const FileRecord& record : *namesakes) {
    const Result<bool> fits =
        record.end.length != 0 ? file.has_grown_from(record.end) : record.end.inode == file.end().inode;
    if (!fits) return arrays::refuse(fits.error().message);
    if (*fits) return of_file({}, record.file_id, std::nullopt);
  }
  if (!namesakes->empty())
    say(path.native(), " is not cut back, since the checkpoint has another file by that name");
  return {};
}

}  // namespace fdsm
