#include "client/output/late_files.h"

#include <ranges>

#include "client/attachment.h"
#include "client/output/flushing.h"
#include "client/output/kept_file.h"
#include "client/output/kept_prefix.h"
#include "system/hidden_files.h"

namespace fdsm {

namespace fs = std::filesystem;

// The stored form has three texts for each, and a zero after each text: the run and the step, the label and
// the name.
bool LateFiles::find(Attachment& self) {
  if (!self.place->in_job || !path_.empty()) return !entries_.empty();
  const auto job = Kept::read_job(self);
  std::error_code missing;
  const fs::path folder = fs::current_path(missing);
  // The archive's loader restores a blank block.
  if (!job || missing || job->filling != 0) return false;
  work_ = Kept::work_of(self, *job);
  path_ = folder / (".fdsm-late-" + std::to_string(work_) + "-" + std::to_string(self.place->rank));
  std::vector<std::string> texts;
  const std::string all = read_own_file(path_).value_or("");
  for (const auto text : std::views::split(all, '\0')) texts.emplace_back(text.begin(), text.end());
  run_ = job->run;
  for (std::size_t at = 0; at + 3 < texts.size(); at += 3) {
    char* rest = nullptr;
    const auto run = static_cast<std::uint32_t>(std::strtoul(texts[at].c_str(), &rest, 10));
    // What a finished run has left is not touched unless the program keeps it again.
    if (run == 0 || run == run_ || (run + 1 == run_ && job->previous_state != job::State::finished))
      entries_.push_back({run, std::strtoull(rest, nullptr, 10), texts[at + 1], texts[at + 2]});
  }
  return !entries_.empty();
}

Result<> LateFiles::write() const {
  std::string all;
  for (const auto& [run, step, label, name] : entries_) {
    for (const std::string& text : {std::to_string(run) + " " + std::to_string(step), label, name})
      all.append(text).push_back('\0');
  }
  return write_private_file(path_, all);
}

arrays::Checked<void> LateFiles::add(const Kept& file) {
  // A working folder need not be writable.
  if (path_.empty() || ::access(path_.parent_path().c_str(), W_OK) != 0) return {};
  const std::string label = fs::path{file.label()}.lexically_relative(path_.parent_path());
  std::erase_if(entries_, [&](const Entry& entry) { return entry.label == label; });
  entries_.push_back({run_, 0, label, file.name()});
  return or_refusal(write());
}

std::unique_ptr<Kept> LateFiles::idle(const Entry& entry, Files kept) const {
  std::string path = (path_.parent_path() / entry.label).lexically_normal();
  const bool is_prefix = path.ends_with('*') && entry.name.ends_with('*') &&
                         read_note(anchor_of_prefix(path.substr(0, path.size() - 1))).has_value();
  if (is_prefix) path.pop_back();
  const fs::path anchor = is_prefix ? anchor_of_prefix(path) : fs::path{path};
  const bool is_kept = std::ranges::any_of(kept, [&](const auto& file) { return file->covers(path); });
  if (is_kept || read_note(anchor).value_or(FileNote{}).work != work_) return nullptr;
  auto file = is_prefix ? KeptPrefix::at(path.c_str(), entry.name) : KeptFile::at(path.c_str(), entry.name);
  return file ? std::move(*file) : nullptr;
}

void LateFiles::put_back(Attachment& self, Reserve& reserve, const job::JobRecord& job, Files kept) {
  bool has_changed = false;
  for (Entry& entry : entries_) {
    if (entry.run == 0 && job.step < entry.step) entry.run = run_;
    const auto file = entry.run != 0 ? idle(entry, kept) : nullptr;
    if (file == nullptr || !file->check_unopened()) continue;
    if (file->is_left(self, job) ||
        (flushing::flush_streams() && file->put_back(self, reserve, job, Kept::Moment::idle)))
      std::tie(has_changed, entry.run, entry.step) = std::tuple{true, 0U, job.step};
  }
  if (has_changed) std::ignore = write();
}

void LateFiles::take_if_last(Attachment& self, RankStore& store, std::uint64_t step, Files kept) {
  const auto is_idle = [](const Entry& entry) { return entry.run == 0; };
  if (std::ranges::none_of(entries_, is_idle)) return;
  const auto job = Kept::read_job(self);
  if (!job || job->stop == job::Stop::none) return;
  for (const Entry& entry : entries_ | std::views::filter(is_idle)) {
    const auto file = idle(entry, kept);
    if (file != nullptr && !file->is_left(self, *job) && store.make_room(std::array{file->wish()}))
      std::ignore = file->take(self, store, step);
  }
}

}  // namespace fdsm
