#include "launch/slurm/submission.h"

#include <openssl/sha.h>

#include <random>
#include <set>

#include "launch/program_digest.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

std::string sha256_of(const std::vector<std::string>& words) {
  std::string text;
  for (const std::string& word : words) text.append(word).push_back('\0');
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

/// Without what differs from login to login, and from job to job.
std::string submitted_environment() {
  constexpr auto varying = std::to_array<std::string_view>(
      {"SLURM",     "SRUN_",        "SBATCH_",      "SSH_",         "XDG_",         "DBUS_",
       "KRB5",      "TERM_PROGRAM", "TERM_SESSION", "CUDA_VISIBLE", "ROCR_VISIBLE", "GPU_DEVICE",
       "HOSTNAME=", "DISPLAY=",     "TERM=",        "TERMCAP=",     "TMUX=",        "TMUX_PANE=",
       "STY=",      "WINDOWID=",    "TMPDIR=",      "OLDPWD=",      "SHLVL=",       "_="});
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (std::ranges::none_of(varying, [&](std::string_view start) { return text.starts_with(start); }))
      entries.emplace_back(text);
  }
  std::ranges::sort(entries);
  return sha256_of(entries) + "  -\n";  // As sha256sum prints it.
}

std::set<std::string> texts_of(const std::vector<fs::path>& notes) {
  std::set<std::string> texts;
  for (const fs::path& note : notes) texts.insert(read_file(note).value_or(""));
  return texts;
}

}  // namespace

std::string folder_named_after(const std::vector<std::string>& words) {
  return fs::path{environment_variable("SLURM_SUBMIT_DIR")} / ("fdsm-" + sha256_of(words).substr(0, 12));
}

Result<Submission> Submission::note(const BatchOptions& options, bool in_folder) {
  const Order& order = options.run.order;
  const fs::path folder = plain_path(options.run.site.dir);
  Submission submission;
  if (in_folder) {
    FDSM_TRY(make_private_folder(folder));
    submission.stem_ = folder / "submission-";
  } else {
    const std::uint64_t job = digest_of({folder, working_folder(), sha256_of(order.command)});
    submission.stem_ =
        fs::absolute(notes_folder(options.run.site) / fmt::format(".fdsm-submission-{:016x}-", job));
  }
  const bool asked = order.continues || order.resume;
  if (asked) submission.close();
  const std::set<std::string> earlier = texts_of(submission.notes());

  // A requeue or a chain is one submission, whatever the site sets for each try or host.
  const std::string_view array = environment_variable("SLURM_ARRAY_JOB_ID");
  const std::string name = fmt::format("{}.", array.empty() ? environment_variable("SLURM_JOB_ID") : array);
  std::set<std::string> own;
  if (options.chain || slurm::batch_job().requeues != 0) own = texts_of(submission.notes(name));
  if (own.empty()) {
    own = {submitted_environment()};
    submission.own_ = fmt::format("{}{}{:x}", submission.stem_.string(), name, std::random_device{}());
    // Where no note can ever be written, no job goes on unasked.
    if (Result<> written = write_private_file(submission.own_, *own.begin()); !earlier.empty())
      FDSM_TRY(written);
  }
  if (asked || order.fresh || earlier.empty()) return submission;
  submission.continues_ = earlier == own;
  if (!submission.continues_) {
    say("{} was submitted with another environment. If that does not matter, give --continue before the "
        "ranks",
        folder.string());
  }
  return submission;
}

void Submission::withdraw() const { ::unlink(own_.c_str()); }

void Submission::close() const {
  for (const fs::path& note : notes()) ::unlink(note.c_str());
}

std::vector<fs::path> Submission::notes(const std::string& rest) const {
  std::vector<fs::path> found;
  std::error_code error;
  for (fs::directory_iterator entry{stem_.parent_path(), error}, end; entry != end; entry.increment(error)) {
    if (entry->path().string().starts_with(stem_.string() + rest)) found.push_back(entry->path());
  }
  return found;
}

}  // namespace fdsm::launch
