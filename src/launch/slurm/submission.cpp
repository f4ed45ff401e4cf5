#include "launch/slurm/submission.h"

#include <openssl/sha.h>

#include <random>
#include <set>

#include <fmt/ranges.h>
#include "launch/program_digest.h"
#include "launch/slurm/batch_input.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;
using Stage = SubmissionState::Stage;

std::string sha256_of(const std::vector<std::string>& words) {
  std::string text;
  for (const std::string& word : words) text.append(word).push_back('\0');
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

std::string submitted_environment(const BatchJob& job) {
  std::vector<std::string> entries = steady_environment();
  // One that is only inherited does not name the folder, but the program may still read it.
  if (const std::string_view index = environment_variable("SLURM_ARRAY_TASK_ID"); index != job.array_index)
    entries.emplace_back(index);
  std::ranges::sort(entries);
  return sha256_of(entries) + "  -\n";  // As sha256sum prints it.
}

std::vector<fs::path> notes_with(const std::string& stem) {
  std::vector<fs::path> found;
  std::error_code error;
  for (fs::directory_iterator entry{fs::path{stem}.parent_path(), error}, end; entry != end;
       entry.increment(error)) {
    if (entry->path().string().starts_with(stem) && is_own_file(entry->path()))
      found.push_back(entry->path());
  }
  return found;
}

std::set<std::string> texts_of(const std::vector<fs::path>& notes) {
  std::set<std::string> texts;
  for (const fs::path& note : notes) texts.insert(read_own_file(note).value_or(""));
  return texts;
}

}  // namespace

std::string folder_named_after(const std::vector<std::string>& words) {
  return fs::path{environment_variable("SLURM_SUBMIT_DIR")} / ("fdsm-" + sha256_of(words).substr(0, 12));
}

Result<Submission> Submission::find(const BatchOptions& options, bool in_folder) {
  const Order& order = options.run.order;
  const fs::path folder = plain_path(options.run.site.dir);
  const std::uint64_t job = digest_of({folder, working_folder(), sha256_of(order.command)});
  const std::uint64_t submission = digest_of(
      {folder, std::string{environment_variable("SLURM_CLUSTER_NAME")}, std::to_string(order.batch_job.id)});
  if (in_folder) FDSM_TRY(make_private_folder(folder));
  const std::string place = in_folder ? folder / "" : fs::absolute(notes_folder(options.run.site) / ".fdsm-");
  Submission found{options};
  found.stem_ = place + (in_folder ? "submission-" : fmt::format("submission-{:016x}-", job));
  found.state_stem_ = fmt::format("{}batch-{:016x}-", place, submission);
  found.state_note_ = fmt::format("{}{:016x}", found.state_stem_, job);
  found.start_ = fmt::format("{}.{}", environment_variable("SLURM_JOB_ID"), slurm::restarts());
  found.input_ = fmt::format("{:x}", digest_of_batch_input());

  const auto noted = SubmissionState::from_text(read_own_file(found.state_note_).value_or(""));
  const bool same_start = noted && noted->start == found.start_;
  // Slurm uses its numbers again in the end.
  found.is_later_start_ = noted && !same_start && (options.chain || slurm::restarts() != 0);
  if (noted && (same_start || found.is_later_start_)) found.state_ = *noted;
  found.state_.repeated = found.state_.repeated || same_start;
  return found;
}

std::optional<int> Submission::earlier_end() const {
  if (!is_later_start_) return std::nullopt;
  if (state_.stage == Stage::stopped) {
    say("this submission runs nothing more, since `fdsm stop` was given. Submit the job again to go on");
    return job::stopped_status;
  }
  if (state_.repeated || (state_.stage != Stage::finished && state_.stage != Stage::done))
    return std::nullopt;
  say("this submission's job has finished in an earlier start, and is not run again");
  // A script that did more after that run may mean its next one here.
  return state_.stage == Stage::done ? 0 : 1;
}

Result<> Submission::begin() {
  const Order& order = options_.run.order;
  const bool has_work = is_later_start_ && state_.stage == Stage::saved && !state_.repeated;
  if (has_work && state_.input != input_ && !order.continues && !order.resume) {
    return fail(
        "this job's standard input has changed since its last start. If that does not matter, submit it "
        "again with --continue before the ranks. To start over, submit it with --fresh");
  }
  // Of several commands in one folder, only the job record knows whose work it holds. A block in memory has
  // gone with its nodes.
  has_spent_fresh_ = order.fresh && has_work && notes_with(state_stem_).size() == 1 &&
                     options_.run.site.durability != "memory";
  SubmissionState now = state_;
  now.start = start_;
  ++now.idle_starts;
  if (!has_work) now.stage = Stage::unsaved;
  save(now);
  return compare_with_others();
}

Result<> Submission::compare_with_others() {
  const Order& order = options_.run.order;
  const bool asked = order.continues || order.resume;
  if (asked) forget_all();
  const std::set<std::string> earlier = texts_of(notes_with(stem_));

  // A requeue or a chain is one submission, whatever the site sets for each try or host.
  const std::string name = fmt::format("{}{}.", stem_, order.batch_job.id);
  std::set<std::string> own;
  if ((options_.chain || slurm::restarts() != 0) && !state_.repeated) own = texts_of(notes_with(name));
  if (own.empty() || (is_later_start_ && state_.input != "-" && state_.input != input_)) {
    own = {submitted_environment(order.batch_job) + (input_ == "0" ? "" : input_ + "\n")};
    own_ = fmt::format("{}{:x}", name, std::random_device{}());
    // Where no note can ever be written, no job goes on unasked.
    if (Result<> written = write_private_file(own_, *own.begin()); !earlier.empty()) FDSM_TRY(written);
  }
  if (asked || order.fresh || earlier.empty()) return {};
  continues_ = earlier == own;
  if (!continues_ && state_.stage != Stage::saved) {
    say("{} was submitted with another environment or standard input. If that does not matter, give "
        "--continue before the ranks",
        plain_path(options_.run.site.dir).string());
  }
  return {};
}

std::uint32_t Submission::start_number() const {
  const std::uint32_t number = options_.run.order.batch_job.requeues;
  // A chain's first member need not be the first to start.
  return number == 0 && is_later_start_ ? static_cast<std::uint32_t>(digest_of({start_})) | 1 : number;
}

void Submission::follow(const BatchStory& story) {
  SubmissionState now = state_;
  if (story.has(StepNews::attempt)) now.input = input_;
  if (story.has(StepNews::progress)) now.idle_starts = 0;
  if (story.has(StepNews::saved)) now.stage = Stage::saved;
  if (story.has(StepNews::user_stop)) now.stage = Stage::stopped;
  if (story.has(StepNews::finished)) {
    const bool ends_script = environment_variable("SLURM_TASK_PID") == std::to_string(::getpid());
    now.stage = story.status == 0 && ends_script ? Stage::done : Stage::finished;
  }
  if (now != state_) save(now);
}

void Submission::end(const BatchStory& story) {
  follow(story);
  if (!story.has(StepNews::attempt)) ::unlink(own_.c_str());
  if (story.status == 0) forget_all();
}

void Submission::forget_all() const {
  for (const fs::path& note : notes_with(stem_)) ::unlink(note.c_str());
}

void Submission::save(const SubmissionState& state) {
  state_ = state;
  if (const Result<> written = write_private_file(state_note_, state.text()); !written)
    say("a later start on other hosts will not know how far this one has come: {}", written.error().message);
}

}  // namespace fdsm::launch
