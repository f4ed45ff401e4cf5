#include "client/output/kept_file.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/attachment.h"
#include "client/output/claim.h"
#include "client/output/file_bytes.h"
#include "client/output/file_records.h"
#include "client/output/flushing.h"
#include "client/output/frames.h"
#include "client/output/gzip_member.h"
#include "client/output/relays.h"
#include "client/output/rotated_files.h"
#include "client/output/rotations.h"
#include "job/record.h"
#include "system/files.h"

namespace fdsm {
namespace {

using arrays::Checked;

std::uint64_t cluster_of(const Attachment& self) {
  const ClusterName name = self.link->cluster_name();
  return XXH3_64bits(&name, sizeof name);
}

/// It stays the same through restarts and archives, and differs in a branch and after --fresh.
std::uint64_t work_of(const Attachment& self, const job::JobRecord& job) {
  return job.lineage != 0 ? job.lineage : cluster_of(self);
}

Result<> set_tail_aside(const AppendedFile& file, const std::filesystem::path& path, std::uint64_t from,
                        bool in_doubt) {
  const std::filesystem::path aside = beside(path, ".fdsm-cut");
  if (in_doubt) {
    return file.copy_tail(from, aside).map([&] {
      say(path.native(), " is cut back, and the rest is at the end of ", aside.native());
    });
  }
  // What will be written again must not take the room that the job needs for that.
  constexpr std::uint64_t most_bytes = 1 << 20;
  std::error_code missing;
  const std::uint64_t used = std::filesystem::file_size(aside, missing);
  if ((missing ? 0 : used) + file.end().length - from <= most_bytes)
    std::ignore = file.copy_tail(from, aside);
  return {};
}

/// Also through a link whose target has yet to be made.
std::filesystem::path without_links(std::filesystem::path path, std::error_code& error) {
  constexpr int most_links = 40;
  for (int link = 0; link < most_links; ++link) {
    path = std::filesystem::weakly_canonical(plain_path(path), error);
    if (std::error_code ignored; error || !std::filesystem::is_symlink(path, ignored)) return path;
    path = path.parent_path() / std::filesystem::read_symlink(path);
  }
  return error = std::make_error_code(std::errc::too_many_symbolic_link_levels), path;
}

/// Between two runs, anyone may have added to the file.
bool is_of_this_run(const FileNote& note, const Attachment& self, const job::JobRecord& job) {
  const auto [cluster, attempt, number] = note.restore;
  return job.active() && cluster == cluster_of(self) && attempt + job.attempts > job.attempt;
}

/// By those who have moved it since, so that none of their checkpoints has lacked it.
bool was_kept_to_the_end(const std::filesystem::path& path, std::uint64_t mark) {
  return std::ranges::all_of(
      MoveList{path.native()}.since(mark).value_or(std::vector<ListedMove>{}), [](const Move& move) {
        return move.sequel == Move::Sequel::unknown || move.sequel == Move::Sequel::brought_back;
      });
}

}  // namespace

KeptFile::KeptFile(KeptPath& kept, std::string name)
    : kept_(&kept), path_(kept.path()), name_(std::move(name)), key_(file_key(path_)) {}

Checked<KeptFile> KeptFile::at(const char* path) {
  std::error_code error;
  const auto whole = *path == '\0' ? "" : without_links(path, error);
  if (error || ::access(whole.parent_path().c_str(), W_OK | X_OK) != 0) {
    const int cause = error ? error.value() : errno;
    return arrays::refuse(
        fail_errno("cannot keep '" + std::string{path} + "' in its folder", cause).value().message);
  }
  const auto file = or_refusal(AppendedFile::open(whole, O_RDONLY));
  ARRAYS_TRY(file);
  return KeptFile{KeptPath::add(whole, file->end().length), path};
}

RankStore::Wish KeptFile::wish() const { return {key_, sizeof(FileRecord)}; }

Result<> KeptFile::claim(const Attachment& self, std::uint64_t work) {
  if (is_claimed_ || !self.place->in_job) return {};
  return claim_file(path_, work).map([&] { is_claimed_ = true; });
}

Result<std::string> KeptFile::own_gzip_header(const AppendedFile& file) const {
  const std::uint64_t from = kept_->first_own_byte;
  const auto member = open_gzip_member(file, from, file.end().length);
  FDSM_TRY(member);
  if (!*member) return "";
  if ((*member)->has_data) {
    return fail(path_.string() +
                " cannot be cut back while this process is compressing into it; before "
                "fdsm_restore, close it or flush it with Z_FINISH");
  }
  return file.read(from, file.end().length - from);
}

Result<bool> KeptFile::cut(const AppendedFile& file, std::uint64_t length, bool in_doubt) const {
  const auto header = own_gzip_header(file);
  FDSM_TRY(header);
  const auto member = open_gzip_member(file, 0, length);
  FDSM_TRY(member);
  if (*member && (*member)->ending.empty()) {
    return fail(path_.string() +
                " cannot go on from the middle of compressed data; move it away, and have "
                "fdsm_before_checkpoint flush it with Z_FINISH");
  }
  const std::string tail = member->value_or(OpenMember{}).ending + *header;
  if (file.end().length == length && tail.empty()) return false;
  const auto writable = AppendedFile::open(path_, O_RDWR);
  FDSM_TRY(writable);
  if (writable->end().length > length) FDSM_TRY(set_tail_aside(*writable, path_, length, in_doubt));
  FDSM_TRY(writable->replace_tail(length, tail));
  kept_->first_own_byte = length + tail.size() - header->size();
  return true;
}

Result<FileEnd> KeptFile::adopt(const AppendedFile& file) const {
  const auto header = own_gzip_header(file);
  FDSM_TRY(header);
  const auto changed = cut(file, file.end().length - header->size(), false);
  FDSM_TRY(changed);
  if (!*changed) return file.sync().map([&] { return file.end(); });
  return AppendedFile::open(path_, O_RDONLY).map([](const AppendedFile& now) { return now.end(); });
}

Result<> KeptFile::bring_back(const std::filesystem::path& rotated, bool in_doubt) const {
  const auto old = AppendedFile::open(rotated, O_RDONLY);
  FDSM_TRY(old);
  const auto file = AppendedFile::open(path_, O_RDWR);
  FDSM_TRY(file);
  const auto header = own_gzip_header(*file);
  FDSM_TRY(header);
  say(rotated.native(), " is moved back to ", path_.native());
  kept_->first_own_byte = old->end().length;
  if (file->end().inode == 0) return rotations::move(rotated, path_);
  // Ranks may have this one open.
  if (file->end().length != 0) FDSM_TRY(set_tail_aside(*file, path_, 0, in_doubt));
  FDSM_TRY(file->replace_tail(0, ""));
  FDSM_TRY(old->copy_tail(0, path_));
  return file->replace_tail(old->end().length, *header);
}

KeptFile::Past KeptFile::past_of(const FileNote& note, const Attachment& self,
                                 const job::JobRecord& job) const {
  const Move last = MoveList{path_.native()}.last();
  const bool has_ended = last.kind == Move::Kind::boundary || last.sequel == Move::Sequel::good_exit;
  const Past unrecorded = has_ended                             ? Past::ended
                          : last.sequel == Move::Sequel::detach ? Past::detached
                                                                : Past::unknown;
  const bool is_same_job = note.job != 0 && note.job == static_cast<std::uint32_t>(job.job_id);
  if (note.restore[0] != cluster_of(self)) return is_same_job && job.active() ? Past::unknown : unrecorded;
  if (is_of_this_run(note, self, job)) return note.restore[1] != job.attempt ? Past::failed : Past::ended;
  // The record knows only how the last run has ended, and nothing of programs outside a job.
  const bool is_of_last_run = note.restore[1] + (job.active() ? job.attempts : 0) == job.attempt;
  if (note.job == 0 || (!is_same_job && !is_of_last_run)) return unrecorded;
  if ((job.active() ? job.previous_state : job.state) == job::State::finished) return Past::ended;
  return !job.active() || job.previous_status == job::stopped_status ? Past::stopped : Past::failed;
}

Result<KeptFile::Rotation> KeptFile::settle_rotations(AppendedFile& file, const FileEnd& end,
                                                      std::uint64_t mark, StandingRotation::Origin origin,
                                                      Past past, bool in_doubt) const {
  using Fate = RotatedFiles::Part::Fate;
  const bool repeats = past == Past::failed || past == Past::stopped || file_id_ != 0;
  if (past == Past::ended && !repeats) return Rotation::none;
  const MoveList list{path_.native()};
  // A job may have failed after its program.
  const bool may_have_ended = repeats
                                  ? in_doubt && file_id_ == 0 && list.last().sequel == Move::Sequel::good_exit
                                  : past == Past::detached;
  const auto files = list.since(mark).and_then(
      [&](const auto& moves) { return RotatedFiles::find(file, path_, end, moves); });
  FDSM_TRY(files);
  if (!files->parts().empty() && !files->is_back()) {
    const RotatedFiles::Part& first = files->parts().front();
    // The repeated steps drop as many files again.
    if (first.fate == Fate::dropped && !files->is_any_lost()) return Rotation::left;
    // A second shift would put the newer part over an older one.
    const bool risks_a_part = repeats && files->has_shifts() && !files->is_any_lost();
    // It may have been made at the end of a period, or of the program, and then does not come again.
    if (file.end().length == 0 && (may_have_ended || (!files->has_unsaved_text() && !risks_a_part))) {
      return AppendedFile::open(first.fate == Fate::found ? first.path : "", O_RDONLY)
          .and_then([&](const AppendedFile& rotated) {
            return kept_->standing_rotation.record(origin, first.rotation, rotated, end.length,
                                                   first.length - std::min(first.length, end.length));
          })
          .map([] { return Rotation::left; });
    }
    // With no saved text, a repeat can overwrite only what it has written again.
    if (!repeats || files->is_any_lost()) return end.length != 0 ? Rotation::refused : Rotation::left;
  } else if (!repeats && files->parts().empty()) {
    return Rotation::none;
  }
  const auto set_aside = [&](const std::string& part) {
    return AppendedFile::open(part, O_RDONLY).and_then([&](const AppendedFile& rotated) {
      return set_tail_aside(rotated, path_, 0, in_doubt);
    });
  };
  FDSM_TRY(files->take_back([&](const std::string& part) { return bring_back(part, in_doubt); }, set_aside));
  return file.reopen().map([&] { return files->parts().empty() ? Rotation::none : Rotation::taken_back; });
}

Checked<void> KeptFile::begin_attempt(Attachment& self, const job::JobRecord& job) {
  ARRAYS_TRY(or_refusal(claim(self, work_of(self, job))));
  if (job.step != 0) return {};
  const auto note = change_note(self, path_, work_of(self, job), [&](FileNote& noted, auto) -> Checked<void> {
    const std::array<std::uint64_t, 3> start{cluster_of(self), job.attempt, FileNote::no_restore};
    if (noted.file_id != 0 || noted.restore == start) return {};
    const bool follows_failure = job.attempts > 1 || job.previous_state != job::State::finished;
    const bool repeats = std::exchange(noted.restore, start)[2] == FileNote::no_restore && follows_failure;
    const auto file = or_refusal(AppendedFile::open(path_, O_RDONLY));
    ARRAYS_TRY(file);
    const auto fits = repeats ? or_refusal(file->has_grown_from(noted.first)) : false;
    ARRAYS_TRY(fits);
    if (!*fits)
      return or_refusal(adopt(*file)).map([&](const FileEnd& now) { noted.begin_at(now, file->end()); });
    noted.was_cut = file->end().length > noted.first.length ? 1 : 0;
    return noted.was_cut != 0 ? or_refusal(cut(*file, noted.first.length, true)).map([](bool) {})
                              : Checked<void>{};
  });
  ARRAYS_TRY(note);
  return note->was_cut != 0 ? or_refusal(flushing::return_to_end(*kept_)) : Checked<void>{};
}

Checked<void> KeptFile::put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job,
                                 std::uint64_t restored_step) {
  ARRAYS_TRY(or_refusal(claim(self, work_of(self, job))));
  const auto note = change_note(
      self, path_, work_of(self, job),
      [&](FileNote& noted, std::optional<std::uint64_t> others_first) -> Checked<void> {
        const std::array<std::uint64_t, 3> restore{cluster_of(self), job.attempt, job.restore};
        const bool same_run = is_of_this_run(noted, self, job);
        const Past past = past_of(noted, self, job);
        noted.job = job.active() ? static_cast<std::uint32_t>(job.job_id) : 0;
        if (std::exchange(noted.restore, restore) == restore) return {};
        auto file = or_refusal(AppendedFile::open(path_, O_RDONLY));
        ARRAYS_TRY(file);
        const bool is_new = noted.file_id == 0;
        const bool only_ours = noted.rank != FileNote::several && (!is_new || file->end().length == 0);
        const auto rank = static_cast<std::uint32_t>(self.place->rank);
        const FileRecords saved{reserve, job, self.link->lease()};
        auto records = saved.of_file(key_, noted.file_id, only_ours ? std::optional{rank} : std::nullopt);
        ARRAYS_TRY(records);
        if (is_new && records->empty() && file->end().length != 0)
          records = saved.of_moved_file(path_, name_, *file, rank);
        ARRAYS_TRY(records);
        const auto of_others =
            std::erase_if(*records, [&](const FileRecord& record) { return record.work != noted.work; });
        // As when a rank comes back to a host's own disk. Checkpoints in between have had more than `first`.
        const bool was_left = std::ranges::any_of(*records, [&](const FoundRecord& record) {
          return !record.is_outdated &&
                 (record.step == job.step ? record.step != noted.first_step : record.step > noted.first_step);
        });
        std::erase_if(*records,
                      [&](const FileRecord& record) { return !is_new && record.file_id != noted.file_id; });
        FileEnd end = records->empty() ? noted.first : records->front().end;
        const bool was_kept = !is_new && !records->empty() && records->front().step == job.step;
        const std::uint64_t end_step = records->empty() ? noted.first_step : records->front().step;
        const std::uint64_t mark = records->empty() ? 0 : end.mark();
        // A routine may keep its file only after later attempts have taken checkpoints.
        const bool is_current =
            !is_new && (!records->empty() || !was_left) &&
            (end_step == job.step || end_step == restored_step ||
             (!records->empty() && !records->front().is_outdated &&
              (past == Past::failed || past == Past::stopped) && was_kept_to_the_end(path_, mark)));
        // An inode tells nothing in a copy of the folder.
        const bool is_another = was_kept && end.length == 0 && end.inode != 0 &&
                                end.inode != file->end().inode && MoveList::mark_of(path_) == mark;
        Checked<Rotation> rotation = Rotation::none;
        if (is_current)
          rotation = or_refusal(settle_rotations(*file, end, mark, {noted.work, job.step}, past,
                                                 !same_run || end_step != job.step));
        ARRAYS_TRY(rotation);
        // The last restore may have been killed before it could note that.
        const bool is_left = *rotation == Rotation::left ||
                             (file->end().length == 0 &&
                              kept_->standing_rotation.expect_repeat({noted.work, job.step}).value_or(false));
        const bool is_known = !is_new || !records->empty();
        Checked<bool> fits = is_known && !(was_left && records->empty());
        // An empty file has nothing but its note to be known by.
        if (*fits && (is_new || end.length != 0)) fits = or_refusal(file->has_grown_from(end));
        ARRAYS_TRY(fits);
        // Nobody has chosen to go on without it, and the repeated step may rotate a new one onto the saved
        // text.
        if (*rotation == Rotation::refused || (was_kept && past == Past::failed && !is_left && !*fits)) {
          return arrays::refuse(
              path_.string() +
              " has been rotated, removed or replaced since the checkpoint, so steps would be "
              "lost or come twice; put it back, or remove " +
              beside(path_, ".fdsm").string() + " to do without it, and go on with --continue");
        }
        const bool has_others_output =
            *fits && others_first && file->end().length > std::max(*others_first, end.length);
        if (has_others_output && *others_first != end.length) {
          return arrays::refuse(path_.string() + " has another job's output after byte " +
                                std::to_string(end.length) + ", where this job's checkpoint ends; remove " +
                                beside(path_, ".fdsm").string() +
                                " to have all that set aside, and give each job a file of its own");
        }
        const bool is_outdated = *fits && !records->empty() && records->front().is_outdated;
        if (*fits && (*rotation == Rotation::left || (is_another && *rotation == Rotation::none)))
          say(path_.native(), " has been rotated or replaced since the checkpoint, so steps may come twice");
        if (const MoveList moves{path_.native()}; is_another || moves.last().kind != Move::Kind::boundary)
          ARRAYS_TRY(or_refusal(moves.close_off()));
        if (!*fits || has_others_output || is_outdated) {
          if (is_outdated) {
            say(path_.native(), " is not cut back, since another program has taken the checkpoint of step ",
                std::to_string(job.step));
          } else if (has_others_output) {
            say(path_.native(), " is not cut back, since another job has written the rest");
          } else if (is_known) {
            say(path_.native(), " has been removed, shortened or replaced since the checkpoint, when it had ",
                std::to_string(end.length) +
                    " bytes, so it is left as it is, and steps may be missing or come twice");
          } else if (of_others != 0 && file->end().length != 0) {
            say(path_.native(),
                " is not cut back, since the checkpoint comes from another job, whose output it holds");
          }
          noted.file_id = new_file_id(name_);
          noted.first_step = job.step;
          return or_refusal(adopt(*file)).map([&](const FileEnd& now) { noted.begin_at(now, file->end()); });
        }
        if (is_new) {
          noted.file_id = records->front().file_id;
          noted.rank = FileNote::several;
          noted.first = end;
          noted.first_step = job.step;
        }
        const bool in_doubt =
            !same_run || records->empty() || records->front().step != job.step || end.length == 0;
        return or_refusal(cut(*file, end.length, in_doubt)).map([&](bool changed) {
          noted.was_cut = changed || *rotation == Rotation::taken_back ? 1 : 0;
        });
      });
  ARRAYS_TRY(note);
  ARRAYS_TRY(or_refusal(kept_->standing_rotation.expect_repeat({note->work, job.step})));
  // What was written before the file's first restore or checkpoint is not written again.
  const bool had_failed = file_id_ != 0 && !kept_->check();
  if (note->was_cut != 0 || had_failed) ARRAYS_TRY(or_refusal(flushing::return_to_end(*kept_)));
  if (had_failed) kept_->forget_failure();
  kept_->has_worked = true;
  work_ = note->work;
  file_id_ = note->file_id;
  return {};
}

Result<> KeptFile::check_no_relay(std::uint64_t length) {
  if (length_at_look_ && length <= *length_at_look_) return {};
  if (flushing::writers_of(*kept_).value_or(std::vector<int>{}).empty() && is_relayed_to(path_)) {
    return fail(path_.string() +
                " cannot be kept, since this rank's output reaches it through another process, as "
                "with --label, mpirun or tee; have the rank open it, as by freopen");
  }
  length_at_look_ = length_at_look_ ? UINT64_MAX : length;
  return {};
}

Result<> KeptFile::check_frames(const AppendedFile& file) {
  std::uint64_t from = file.has_grown_from(whole_frames_).value_or(false) ? whole_frames_.length : 0;
  const Result<bool> is_open = ends_within_frame(file, from);
  FDSM_TRY(is_open);
  if (*is_open) {
    return fail(path_.string() +
                " ends within a compressed frame, where no restart could go on; close it, or have "
                "fdsm_before_checkpoint end the frame");
  }
  if (from == file.end().length) whole_frames_ = file.end();
  return {};
}

Checked<void> KeptFile::take(Attachment& self, RankStore& store, std::uint64_t step) {
  const auto file = or_refusal(AppendedFile::open(path_, O_RDONLY));
  ARRAYS_TRY(file);
  ARRAYS_TRY(or_refusal(check_no_relay(file->end().length)));
  ARRAYS_TRY(or_refusal(kept_->sync(*file)));
  ARRAYS_TRY(or_refusal(check_frames(*file)));
  if (file->end().inode != named_inode_ && !sync_name(path_))
    return or_refusal<void>(fail_errno("cannot sync the folder of " + path_.string()));
  named_inode_ = file->end().inode;
  if (file_id_ == 0) {
    const auto job = job::read_record(*self.link);
    if (!job) return arrays::refuse(last_error(), raw(job.error()));
    const auto note = change_note(self, path_, work_of(self, *job), [&](FileNote& noted, auto) {
      if (noted.file_id != 0) return Checked<void>{};
      noted.file_id = new_file_id(name_);
      noted.first = file->end();
      noted.first_step = step;
      return Checked<void>{};
    });
    ARRAYS_TRY(note);
    work_ = note->work;
    file_id_ = note->file_id;
  }
  kept_->has_worked = true;
  ARRAYS_TRY(or_refusal(kept_->standing_rotation.note_checkpoint(step)));
  FileRecord record{work_, file_id_, step, file->end()};
  record.end.mark() = MoveList::mark_of(path_);
  return store.put(key_, &record, step);
}

}  // namespace fdsm
