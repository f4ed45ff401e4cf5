#include "launch/inputs/input_note.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <iomanip>
#include <set>
#include <sstream>

#include "core/types.h"
#include "launch/order.h"
#include "launch/processes/source.h"
#include "launch/program_digest.h"
#include "system/files.h"

namespace fdsm::launch {

std::optional<std::uint64_t> stamp_of(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  const std::array<std::int64_t, 6> facts{static_cast<std::int64_t>(status.st_ino),
                                          status.st_size,
                                          status.st_mtim.tv_sec,
                                          status.st_mtim.tv_nsec,
                                          status.st_ctim.tv_sec,
                                          status.st_ctim.tv_nsec};
  ::lstat(path.c_str(), &status);  // A link may have been made anew.
  return XXH3_64bits_withSeed(facts.data(), sizeof facts,
                              static_cast<std::uint64_t>(status.st_ctim.tv_sec + status.st_ctim.tv_nsec));
}

GivenInputs GivenInputs::of_this_process() {
  std::vector<std::string> entries = steady_environment();
  std::erase_if(entries, [](std::string_view entry) {
    return entry.starts_with("FDSM_LAUNCH=") || entry.starts_with("PMI");
  });
  std::ranges::sort(entries);
  const InputMark mark = Source{STDIN_FILENO}.mark();
  return {digest_of(entries), mark == InputMark::unrepeatable ? 0 : raw(mark)};
}

std::string RunInputs::changed_file() const {
  for (const auto& [path, file] : files) {
    if (!file.varies && file.digest != 0 && stamp_of(path).value_or(file.stamp) != file.stamp &&
        digest_of_file(path, 1) != file.digest)
      return path;
  }
  return "";
}

InputNote InputNote::from(const std::filesystem::path& file) {
  InputNote note;
  std::istringstream words{read_own_file(file).value_or("")};
  RunInputs run;
  for (std::size_t count = 0; words >> run.job_id >> run.given.environment >> run.given.standard >> count;) {
    std::string path;
    for (InputFile one; count > 0 && words >> one.stamp >> one.digest >> one.varies >> std::quoted(path);
         --count)
      run.files[path] = one;
    if (note.last.job_id != 0) note.earlier.push_back(note.last);
    note.last = std::exchange(run, {});
  }
  return note;
}

std::string InputNote::text() const {
  std::ostringstream words;
  const auto add = [&](const RunInputs& run) {
    words << fmt::format("{} {} {} {}\n", run.job_id, run.given.environment, run.given.standard,
                         run.files.size());
    for (const auto& [path, one] : run.files)
      words << fmt::format("{} {} {:d} ", one.stamp, one.digest, one.varies) << std::quoted(path) << '\n';
  };
  std::ranges::for_each(earlier, add);
  add(last);
  return words.str();
}

void InputNote::begin_run(std::uint64_t job_id, GivenInputs given, std::size_t number) {
  if (number <= 1) earlier.clear();
  if (last.job_id != 0 && number == earlier.size() + 2) {
    if (!earlier.empty()) {
      std::erase_if(earlier.back().files, [&](const auto& entry) {
        const auto next = last.files.find(entry.first);
        return next != last.files.end() && next->second.digest == entry.second.digest && !entry.second.varies;
      });
    }
    earlier.push_back(last);
  }
  last = {job_id, given};
}

bool InputNote::singles_out_last(GivenInputs given) const {
  std::set<std::string> differing;
  for (std::size_t index = earlier.size(); index-- > 0;) {
    for (const auto& [path, file] : earlier[index].files) {
      differing.erase(path);
      const auto own = last.files.find(path);
      // One that is only left from the last run says nothing of this line.
      if (own != last.files.end() && file.differs_from(own->second) && stamp_of(path) != own->second.stamp)
        differing.insert(path);
    }
    const auto [environment, standard] = earlier[index].given;
    const bool by_environment = environment != last.given.environment;
    const bool by_standard = standard != last.given.standard;
    if (!by_environment && !by_standard && differing.empty()) return false;
    if (by_environment && given.environment != last.given.environment) return false;
    if (by_standard && (given.standard != last.given.standard || standard == 0 || given.standard == 0))
      return false;
  }
  const auto is_gone = [](const auto& entry) { return !entry.second.varies && !stamp_of(entry.first); };
  return std::ranges::none_of(last.files, is_gone) && last.changed_file().empty();
}

}  // namespace fdsm::launch
