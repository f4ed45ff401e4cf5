#include "rehearsal/evidence.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>
#include <sstream>

#include "rehearsal/folder_copy.h"
#include "rehearsal/hdf5_contents.h"
#include "system/files.h"

namespace fdsm::rehearsal {
namespace {

namespace fs = std::filesystem;

std::string quote(std::string_view line) {
  constexpr std::size_t most = 100;
  return fmt::format("\"{}{}\"", line.substr(0, most), line.size() > most ? "..." : "");
}

std::string first_other_line(const fs::path& unbroken, const fs::path& restarted) {
  std::ifstream one{unbroken};
  std::ifstream other{restarted};
  const auto next = [](std::ifstream& file) {
    std::string line;
    return std::getline(file, line) ? std::optional{line} : std::nullopt;
  };
  const auto tell = [](const std::optional<std::string>& line) { return line ? quote(*line) : "nothing"; };
  for (std::uint64_t number = 1; one || other; ++number) {
    if (const auto old = next(one), now = next(other); old != now)
      return fmt::format("in line {}: {} when unbroken, {} when restarted", number, tell(old), tell(now));
  }
  return "in its last line's end";
}

}  // namespace

std::string pattern_of(std::string_view line) {
  constexpr std::string_view digits = "0123456789";
  std::string pattern;
  for (std::size_t at = 0; at < line.size(); ++at) {
    // A number takes its sign, point and padding with it, and an exponent counts as another.
    const std::size_t next = line.find_first_not_of(" +-.", at);
    const bool is_number =
        next != std::string_view::npos && digits.find(line[next]) != std::string_view::npos;
    if (!is_number || !pattern.ends_with('#')) pattern += is_number ? '#' : line[at];
  }
  return pattern;
}

std::string Thing::label() const {
  switch (kind) {
    case Kind::variable:
      return fmt::format("variable '{}' of rank {}", name, part);
    case Kind::array:
      return fmt::format("array '{}'", name);
    case Kind::page:
      return "the block's page at byte " + name;
    case Kind::step:
      return "the checkpoint of step " + name;
    case Kind::file:
      return part.empty() ? fmt::format("file '{}'", name) : fmt::format("{} in file '{}'", part, name);
    case Kind::line:
      break;
  }
  return "the line " + quote(name);
}

Result<Evidence> Evidence::of(const Performance& performance) try {
  Evidence evidence;
  evidence.work_ = performance.work();
  evidence.jobs_ = performance.run.job_count();
  for (std::size_t job = 0; job < evidence.jobs_; ++job) {
    for (const fs::directory_entry& entry : fs::directory_iterator{performance.run.job(job).digests()}) {
      const bool is_draft = entry.path().stem().has_extension();  // A killed rank may have left one.
      if (!is_draft) FDSM_TRY(evidence.read_digests(entry, job));
    }
  }
  FDSM_TRY(evidence.read_files(performance.run.copy()));
  auto output = read_file(performance.output());
  FDSM_TRY(output);
  evidence.output_ = std::move(*output);
  std::istringstream lines{evidence.output_};
  for (std::string line; std::getline(lines, line);) {
    evidence.digests_[{.thing = {Kind::line, line, ""}}];
    ++evidence.patterns_[pattern_of(line)];
  }
  return evidence;
} catch (const fs::filesystem_error& error) {
  return fail_errno("cannot read " + error.path1().string(), error.code().value());
}

Result<> Evidence::read_digests(const fs::path& file, std::size_t job) {
  const std::uint64_t step = std::stoull(file.stem());
  const std::string rank = file.extension().string().substr(1);
  digests_[{step, {Kind::step, file.stem(), "", job}}];
  std::ifstream entries{file};
  int kind = 0;
  std::uint64_t offset = 0;
  std::uint64_t digest = 0;
  for (std::string name; std::getline((entries >> kind >> offset >> digest).ignore(), name, '\0');) {
    const bool is_variable = static_cast<Kind>(kind) == Kind::variable;
    digests_[{step, {static_cast<Kind>(kind), name, is_variable ? rank : "", job}}][offset] = digest;
  }
  return entries.eof() ? Result<>{} : fail("cannot read " + file.string());
}

Result<> Evidence::read_files(const fs::path& root) {
  for (fs::recursive_directory_iterator entry{root}; entry != end(entry); ++entry) {
    const Thing thing{Kind::file, entry->path().lexically_relative(work_), ""};
    if (belongs_to_fdsm(*entry)) {
      entry.disable_recursion_pending();
    } else if (entry->is_symlink()) {
      const std::string target = fs::read_symlink(*entry);
      digests_[{.thing = thing}][0] = XXH3_64bits(target.data(), target.size());
    } else if (!entry->is_regular_file()) {
      continue;
    } else if (const auto contents = hdf5_contents(*entry)) {
      digests_[{.thing = thing}];
      for (const auto& [part, digest] : *contents)
        digests_[{.thing = {Kind::file, thing.name, part}}][0] = digest;
    } else {
      FDSM_TRY(read_plain_file(*entry, thing));
    }
  }
  return {};
}

Result<> Evidence::read_plain_file(const fs::path& file, const Thing& thing) {
  std::ifstream bytes{file};
  Digests& digests = digests_[{.thing = thing}];
  std::uint64_t lines = 0;
  bool is_text = true;
  std::array<char, 4096> room{};
  for (std::uint64_t offset = 0; bytes.read(room.data(), room.size()).gcount() != 0; offset += room.size()) {
    const std::string_view piece{room.data(), static_cast<std::size_t>(bytes.gcount())};
    digests[offset] = XXH3_64bits(piece.data(), piece.size());
    lines += static_cast<std::uint64_t>(std::ranges::count(piece, '\n'));
    is_text = is_text && piece.find('\0') == std::string_view::npos;
  }
  if (is_text) lines_[thing] = lines;
  return bytes.eof() ? Result<>{} : fail_errno("cannot read " + file.string());
}

bool Evidence::has_reached(const Sighting& sighting) const {
  const auto& [step, thing] = sighting;
  return step == Sighting::at_end ||
         digests_.contains({step, {Kind::step, std::to_string(step), "", thing.job}});
}

std::size_t Evidence::count_like(const std::string& line) const {
  const auto found = patterns_.find(pattern_of(line));
  return found != patterns_.end() ? found->second : 0;
}

Evidence::Digests Evidence::digests_of(const Sighting& sighting) const {
  return digests_.contains(sighting) ? digests_.at(sighting) : Digests{};
}

std::optional<std::uint64_t> Evidence::lines_of(const Thing& thing) const {
  return lines_.contains(thing) ? std::optional{lines_.at(thing)} : std::nullopt;
}

std::vector<Sighting> Evidence::differences_from(const Evidence& other) const {
  std::vector<Sighting> found;
  for (const auto& [sighting, digests] : digests_) {
    const Thing& thing = sighting.thing;
    const auto twin = other.digests_.find(sighting);
    if (twin != other.digests_.end() && twin->second == digests) continue;
    // A kill may have left half a line before it.
    if (thing.kind == Kind::line && other.output_.find(thing.name + '\n') != std::string::npos) continue;
    if (thing.kind == Kind::step || other.has_reached(sighting)) found.push_back(sighting);
  }
  for (const auto& [sighting, digests] : other.digests_) {
    if (digests_.contains(sighting)) continue;
    // What each start prints comes at least twice as often after a restart, and what each step prints less.
    const std::string& line = sighting.thing.name;
    if (sighting.thing.kind == Kind::line
            ? count_like(line) > 1 && other.count_like(line) < 2 * count_like(line)
            : has_reached(sighting))
      found.push_back(sighting);
  }
  std::sort(found.begin(), found.end());  // NOLINT(modernize-use-ranges): they have no other comparison.
  return found;
}

std::string Evidence::describe(const Sighting& difference, const Evidence& restarted) const {
  const auto& [step, thing] = difference;
  const std::string of_job =
      jobs_ > 1 && thing.job != SIZE_MAX ? fmt::format(" of job {}", thing.job + 1) : "";
  if (thing.kind == Kind::line)
    return fmt::format("only the {} run prints {}", digests_.contains(difference) ? "unbroken" : "restarted",
                       thing.label());
  if (thing.kind == Kind::step) return "only the unbroken run takes " + thing.label() + of_job;
  const std::string when =
      step == Sighting::at_end ? "at the end" : fmt::format("at step {}{}", step, of_job);
  const bool zeros_are_left_out = thing.kind == Kind::array || thing.kind == Kind::page;
  if (const bool ours = digests_.contains(difference);
      !zeros_are_left_out && ours != restarted.digests_.contains(difference)) {
    return fmt::format("{} exists {} only in the {} run", thing.label(), when,
                       ours ? "unbroken" : "restarted");
  }
  if (lines_of(thing) && restarted.lines_of(thing))
    return thing.label() + " differs " + first_other_line(work_ / thing.name, restarted.work_ / thing.name);
  std::vector<std::pair<std::uint64_t, std::uint64_t>> pieces;
  std::ranges::set_symmetric_difference(digests_of(difference), restarted.digests_of(difference),
                                        std::back_inserter(pieces));
  const std::uint64_t offset = pieces.empty() ? 0 : pieces.front().first;
  return fmt::format("{} differs {}{}", thing.label(), when,
                     offset == 0 ? "" : fmt::format(", first in the 4096 bytes from {}", offset));
}

}  // namespace fdsm::rehearsal
