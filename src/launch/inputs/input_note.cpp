#include "launch/inputs/input_note.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <fstream>
#include <iomanip>
#include <set>
#include <sstream>

#include "job/opened_files.h"
#include "launch/program_digest.h"
#include "system/files.h"

namespace fdsm::launch {

std::optional<std::uint64_t> stamp_of(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  // NFS shows what another host has written only once the file is opened.
  if (const Fd file{::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)}; file)
    ::fstat(file.get(), &status);
  const auto facts = job::facts_for_stamp(status);
  return XXH3_64bits(facts.data(), sizeof facts);
}

std::array<std::uint64_t, 2> names_of(std::uint64_t job_id, const std::string& path) {
  std::error_code ignored;
  const auto digest = [&](const std::string& name) {
    return XXH3_64bits_withSeed(name.data(), name.size(), job_id);
  };
  return {digest(path), digest(std::filesystem::weakly_canonical(path, ignored))};
}

InputNote InputNote::from(const std::filesystem::path& file, std::uint64_t job_id) {
  return read(file, job_id).value_or(InputNote{job_id});
}

Result<InputNote> InputNote::read(const std::filesystem::path& file, std::uint64_t job_id) {
  const Result<std::string> text = read_own_file(file);
  if (!text && text.error().code != ENOENT && text.error().code != ENOTDIR) return fail(text.error());
  return parse(text.value_or(""), job_id);
}

InputNote InputNote::parse(const std::string& text, std::uint64_t job_id) {
  InputNote note;
  std::istringstream words{text};
  std::string path;
  if (!std::getline(words >> note.job_id, path) || note.job_id != job_id) return {job_id};
  for (InputFile one; words >> one.stamp >> one.digest >> one.varies >> std::quoted(path);)
    note.files[path] = one;
  return note;
}

std::string InputNote::line_of(const std::string& path, const InputFile& file) {
  std::ostringstream words;
  words << fmt::format("{} {} {:d} ", file.stamp, file.digest, file.varies) << std::quoted(path) << '\n';
  return words.str();
}

std::string InputNote::text() const {
  std::string lines = fmt::format("{}\n", job_id);
  for (const auto& [path, one] : files) lines += line_of(path, one);
  return lines;
}

std::filesystem::path InputNotes::note_of(std::size_t host) const {
  return host == 0 ? stem.string() : fmt::format("{}-{}", stem.string(), host);
}

std::filesystem::path InputNotes::outputs_of(std::size_t host) const {
  return fmt::format("{}-{}.written", stem.string(), host);
}

std::vector<std::size_t> InputNotes::hosts() const {
  std::set<std::size_t> found{0};
  const std::string start = stem.filename().string() + "-";
  std::error_code failed;
  for (std::filesystem::directory_iterator entry{stem.parent_path(), failed}; entry != end(entry);
       entry.increment(failed)) {
    const std::string name = entry->path().filename();
    std::uint16_t host = 0;
    if (name.starts_with(start)) std::from_chars(name.data() + start.size(), name.data() + name.size(), host);
    found.insert(host);
  }
  return {found.begin(), found.end()};
}

InputChanges changes_of(const InputNote& note, const InputNotes& all,
                        std::span<const std::string> may_change) {
  std::map<std::string, InputFile> suspects = note.files;
  std::erase_if(suspects, [&](const auto& entry) {
    const std::string& path = entry.first;
    const auto names_it = [&](const std::string& pattern) {
      const std::string plain = std::filesystem::path{pattern}.lexically_normal();
      return path == plain_path(pattern) ||
             ::fnmatch((plain.starts_with('/') ? plain : "*/" + plain).c_str(), path.c_str(), 0) == 0;
    };
    return entry.second.varies || std::ranges::any_of(may_change, names_it) ||
           stamp_of(path).value_or(entry.second.stamp) == entry.second.stamp;
  });
  // Usually there are none, and no host need read hundreds of others' notes.
  if (suspects.empty()) return {};
  std::multimap<std::uint64_t, std::string> by_name;
  for (const auto& [path, file] : suspects) {
    for (const std::uint64_t name : names_of(note.job_id, path)) by_name.emplace(name, path);
  }
  for (const std::size_t host : all.hosts()) {
    for (const auto& [path, theirs] : InputNote::from(all.note_of(host), note.job_id).files) {
      const auto ours = suspects.find(path);
      if (ours == suspects.end()) continue;
      if (ours->second.digest == 0 && ours->second.stamp == theirs.stamp) ours->second.digest = theirs.digest;
      if (theirs.varies || (ours->second.stamp == 0 && theirs.stamp != 0)) suspects.erase(ours);
    }
    if (!is_own_file(all.outputs_of(host))) continue;
    std::ifstream outputs{all.outputs_of(host)};
    for (std::uint64_t name = 0; outputs >> name;) {
      for (auto [one, last] = by_name.equal_range(name); one != last; ++one) suspects.erase(one->second);
    }
  }
  InputChanges changes;
  for (const auto& [path, file] : suspects) {
    if (file.stamp == 0) {
      changes.appeared.push_back(path);
    } else if (file.digest == 0 || digest_of_file(path, 1) != file.digest) {
      changes.changed.push_back(path);
    }
  }
  return changes;
}

}  // namespace fdsm::launch
