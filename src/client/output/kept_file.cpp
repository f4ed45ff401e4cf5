#include "client/output/kept_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <random>

#include "client/arrays/array_locks.h"
#include "client/attachment.h"
#include "client/output/file_end.h"
#include "job/record.h"
#include "system/files.h"

namespace fdsm {
namespace {

using arrays::Checked;

/// Begins the keys of files in a rank's store.
constexpr char file_key_mark = '\1';

/// The stored form, in a checkpoint.
struct FileRecord {
  std::uint64_t work = 0;
  std::uint64_t file_id = 0;
  std::uint64_t step = 0;
  FileEnd end;
};

/// The stored form, in .NAME.fdsm.
struct FileNote {
  static constexpr std::uint64_t several = UINT64_MAX;
  static constexpr std::uint64_t no_restore = UINT64_MAX;

  std::array<char, 8> format{'f', 'd', 'k', 'e', 'p', 't', '1', '\n'};
  std::uint64_t work = 0;
  std::uint64_t file_id = 0;     ///< Hosts may have different files under one path.
  std::uint64_t rank = 0;        ///< Who has kept it, or `several`.
  FileEnd first;                 ///< For checkpoints that lack it.
  std::uint64_t first_step = 0;  ///< Of the last checkpoint at that time.
  std::array<std::uint64_t, 3> restore{};
  std::uint64_t was_cut = 0;  ///< By that restore.
};

template <class Value>
Checked<Value> or_refusal(Result<Value> result) {
  return std::move(result).map_error(
      [](const Error& error) { return arrays::Refusal{.cause = error.message}; });
}

std::filesystem::path beside(const std::filesystem::path& path, const char* ending) {
  return path.parent_path() / ("." + path.filename().string() + ending);
}

std::uint64_t cluster_of(const Attachment& self) {
  const ClusterName name = self.link->cluster_name();
  return XXH3_64bits(&name, sizeof name);
}

/// It stays the same through restarts and archives, and differs in a branch and after --fresh.
std::uint64_t work_of(const Attachment& self, const job::JobRecord& job) {
  return job.lineage != 0 ? job.lineage : cluster_of(self);
}

std::uint64_t new_file_id() {
  std::random_device random;
  return std::uniform_int_distribution<std::uint64_t>{1}(random);
}

/// Gives `change` that work's note, or one with no file_id, while no other rank has it.
Checked<FileNote> change_note(Attachment& self, const std::filesystem::path& path, std::uint64_t work,
                              const std::function<Checked<void>(FileNote&)>& change) {
  constexpr std::uint32_t first_file_lock = 2048;
  constexpr std::uint32_t file_locks = 64;
  const std::string name = path.filename();
  const auto lock =
      static_cast<std::uint32_t>(first_file_lock + XXH3_64bits(name.data(), name.size()) % file_locks);
  ARRAYS_TRY(ArrayLocks::take(*self.link, lock));
  const AtExit unlock{[&] { (void)Caller{*self.link, {}}.make(call::Unlock{{LockSpace::control, lock}}); }};

  const Result<std::string> text = read_file(beside(path, ".fdsm"));
  if (!text && text.error().code != ENOENT) return arrays::refuse(text.error().message);
  FileNote note;
  if (text && text->size() == sizeof note) std::memcpy(static_cast<void*>(&note), text->data(), sizeof note);
  const auto rank = static_cast<std::uint64_t>(self.place->rank);
  if (note.format != FileNote{}.format || note.work != work) note = {.work = work, .rank = rank};
  if (note.rank != rank) note.rank = FileNote::several;
  ARRAYS_TRY(change(note));
  if (const std::string_view now{reinterpret_cast<const char*>(&note), sizeof note}; !text || *text != now)
    ARRAYS_TRY(or_refusal(write_private_file(beside(path, ".fdsm"), now)));
  return note;
}

/// The latest first. Of ranks that share a file, the last to come to a checkpoint has seen its true end.
/// `file_id` finds those under other keys: a folder may be moved, or have another path on another host.
Checked<std::vector<FileRecord>> records_of(Reserve& reserve, const std::string& key, std::uint64_t file_id,
                                            std::optional<std::uint32_t> only_rank) {
  const auto ranks = only_rank ? std::vector{*only_rank} : reserve.all_ranks();
  ARRAYS_TRY(ranks);
  std::vector<FileRecord> records;
  for (const std::uint32_t rank : *ranks) {
    const auto store = RankStore::open(reserve, rank);
    ARRAYS_TRY(store);
    for (const RankStore::Entry& entry : store->entries()) {
      if (entry.name[0] != file_key_mark || entry.has_value == 0 || entry.bytes != sizeof(FileRecord))
        continue;
      const bool same_path = entry.name.data() == key;
      if (!same_path && file_id == 0) continue;
      FileRecord record;
      ARRAYS_TRY(store->get(entry, &record));
      if (same_path || record.file_id == file_id) records.push_back(record);
    }
  }
  std::ranges::sort(records, std::greater{},
                    [](const FileRecord& record) { return std::pair{record.step, record.end.length}; });
  return records;
}

Checked<void> set_tail_aside(const AppendedFile& file, const std::filesystem::path& path,
                             std::uint64_t from) {
  const std::filesystem::path aside = beside(path, ".fdsm-cut");
  return or_refusal(file.copy_tail(from, aside)).map([&] {
    say(path.native(), " is cut back, and the rest is at the end of ", aside.native());
  });
}

/// Between two runs, anyone may have added to the file.
bool is_of_this_run(const FileNote& note, const Attachment& self, const job::JobRecord& job) {
  const auto [cluster, attempt, number] = note.restore;
  return job.active() && cluster == cluster_of(self) && attempt + job.attempts > job.attempt;
}

}  // namespace

KeptFile::KeptFile(std::filesystem::path path)
    : path_(std::move(path)),
      key_(file_key_mark + std::to_string(XXH3_64bits(path_.c_str(), path_.native().size()))) {}

Checked<KeptFile> KeptFile::at(const char* path) {
  std::error_code error;
  const auto whole = *path == '\0' ? "" : std::filesystem::weakly_canonical(plain_path(path), error);
  if (error || ::access(whole.parent_path().c_str(), W_OK | X_OK) != 0) {
    const int cause = error ? error.value() : errno;
    return arrays::refuse(
        fail_errno("cannot keep '" + std::string{path} + "' in its folder", cause).value().message);
  }
  ARRAYS_TRY(or_refusal(AppendedFile::open(whole)));
  return KeptFile{whole};
}

RankStore::Wish KeptFile::wish() const { return {key_, sizeof(FileRecord)}; }

Checked<void> KeptFile::begin_attempt(Attachment& self, const job::JobRecord& job) const {
  if (job.step != 0) return {};
  const auto note = change_note(self, path_, work_of(self, job), [&](FileNote& noted) -> Checked<void> {
    const std::array<std::uint64_t, 3> start{cluster_of(self), job.attempt, FileNote::no_restore};
    if (noted.file_id != 0 || noted.restore == start) return {};
    const bool follows_failure = job.attempts > 1 || job.previous_state != job::State::finished;
    const bool repeats = std::exchange(noted.restore, start)[2] == FileNote::no_restore && follows_failure;
    const auto file = or_refusal(AppendedFile::open(path_));
    ARRAYS_TRY(file);
    const auto fits = repeats ? or_refusal(file->has_grown_from(noted.first)) : false;
    ARRAYS_TRY(fits);
    if (!*fits) noted.first = file->end();
    noted.was_cut = file->end().length > noted.first.length ? 1 : 0;
    if (noted.was_cut == 0) return {};
    ARRAYS_TRY(set_tail_aside(*file, path_, noted.first.length));
    return or_refusal(file->cut(noted.first.length));
  });
  ARRAYS_TRY(note);
  if (note->was_cut != 0) make_descriptors_append(path_);
  return {};
}

Checked<void> KeptFile::put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job) {
  const auto note = change_note(self, path_, work_of(self, job), [&](FileNote& noted) -> Checked<void> {
    const std::array<std::uint64_t, 3> restore{cluster_of(self), job.attempt, job.restore};
    const bool same_run = is_of_this_run(noted, self, job);
    if (std::exchange(noted.restore, restore) == restore) return {};
    const auto file = or_refusal(AppendedFile::open(path_));
    ARRAYS_TRY(file);
    const bool is_new = noted.file_id == 0;
    const bool only_ours = noted.rank != FileNote::several && (!is_new || file->end().length == 0);
    auto records =
        records_of(reserve, key_, noted.file_id,
                   only_ours ? std::optional{static_cast<std::uint32_t>(noted.rank)} : std::nullopt);
    ARRAYS_TRY(records);
    const auto of_others =
        std::erase_if(*records, [&](const FileRecord& record) { return record.work != noted.work; });
    // As when a rank comes back to a host's own disk. Checkpoints in between have had more than `first`.
    const bool was_left = !records->empty() && records->front().step > noted.first_step;
    std::erase_if(*records,
                  [&](const FileRecord& record) { return !is_new && record.file_id != noted.file_id; });
    const FileEnd end = records->empty() ? noted.first : records->front().end;
    const bool is_known = !is_new || !records->empty();
    const auto fits =
        is_known && !(was_left && records->empty()) ? or_refusal(file->has_grown_from(end)) : false;
    ARRAYS_TRY(fits);
    noted.was_cut = *fits && file->end().length > end.length ? 1 : 0;
    if (!*fits) {
      if (is_known) {
        say(path_.native(), " has been removed, shortened or replaced since the checkpoint, when it had ",
            std::to_string(end.length) + " bytes, so it is left as it is");
      } else if (of_others != 0 && file->end().length != 0) {
        say(path_.native(),
            " is not cut back, since the checkpoint comes from another job, whose output it holds");
      }
      noted.file_id = new_file_id();
      noted.first = file->end();
      noted.first_step = job.step;
      return or_refusal(file->sync());
    }
    if (is_new) {
      noted.file_id = records->front().file_id;
      noted.rank = FileNote::several;
      noted.first = end;
      noted.first_step = job.step;
    }
    if (noted.was_cut == 0) return {};
    // Nothing then shows that the bytes were written by steps that will be repeated.
    if (!same_run || records->empty() || records->front().step != job.step || end.length == 0)
      ARRAYS_TRY(set_tail_aside(*file, path_, end.length));
    return or_refusal(file->cut(end.length));
  });
  ARRAYS_TRY(note);
  work_ = note->work;
  file_id_ = note->file_id;
  if (note->was_cut != 0) make_descriptors_append(path_);
  return {};
}

Checked<void> KeptFile::take(Attachment& self, RankStore& store, std::uint64_t step) {
  const auto file = or_refusal(AppendedFile::open(path_));
  ARRAYS_TRY(file);
  ARRAYS_TRY(or_refusal(file->sync()));
  if (file->end().inode != named_inode_ && !sync_name(path_))
    return or_refusal<void>(fail_errno("cannot sync the folder of " + path_.string()));
  named_inode_ = file->end().inode;
  if (file_id_ == 0) {
    const auto job = job::read_record(*self.link);
    if (!job) return arrays::refuse(last_error(), raw(job.error()));
    const auto note = change_note(self, path_, work_of(self, *job), [&](FileNote& noted) {
      if (noted.file_id != 0) return Checked<void>{};
      noted.file_id = new_file_id();
      noted.first = file->end();
      noted.first_step = step;
      return Checked<void>{};
    });
    ARRAYS_TRY(note);
    work_ = note->work;
    file_id_ = note->file_id;
  }
  const FileRecord record{work_, file_id_, step, file->end()};
  return store.put(key_, &record, step);
}

}  // namespace fdsm
