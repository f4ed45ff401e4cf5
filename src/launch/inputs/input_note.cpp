#include "launch/inputs/input_note.h"

#include <fmt/format.h>
#include <fnmatch.h>
#include <xxhash.h>

#include <algorithm>
#include <iomanip>
#include <sstream>

#include "launch/program_digest.h"
#include "system/files.h"

namespace fdsm::launch {

std::optional<std::uint64_t> stamp_of(const std::string& path) {
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  // NFS shows what another host has written only once the file is opened.
  if (const Fd file{::open(path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC)}; file)
    ::fstat(file.get(), &status);
  const std::array<std::int64_t, 6> facts{static_cast<std::int64_t>(status.st_ino),
                                          status.st_size,
                                          status.st_mtim.tv_sec,
                                          status.st_mtim.tv_nsec,
                                          status.st_ctim.tv_sec,
                                          status.st_ctim.tv_nsec};
  return XXH3_64bits(facts.data(), sizeof facts);
}

std::string InputNote::changed_file(std::span<const std::string> may_change) const {
  for (const auto& [path, file] : files) {
    const auto names_it = [&](const std::string& pattern) {
      return ::fnmatch((pattern.starts_with('/') ? pattern : "*/" + pattern).c_str(), path.c_str(), 0) == 0;
    };
    if (!file.varies && std::ranges::none_of(may_change, names_it) &&
        stamp_of(path).value_or(file.stamp) != file.stamp &&
        (file.digest == 0 || digest_of_file(path, 1) != file.digest))
      return path;
  }
  return "";
}

InputNote InputNote::from(const std::filesystem::path& file) {
  InputNote note;
  std::istringstream words{read_own_file(file).value_or("")};
  std::uint32_t unused = 0;
  words >> note.job_id >> unused;
  std::string path;
  for (InputFile one; words >> one.stamp >> one.digest >> one.varies >> std::quoted(path);)
    note.files[path] = one;
  return note;
}

std::string InputNote::text() const {
  std::ostringstream words;
  words << job_id << " 0\n";
  for (const auto& [path, one] : files)
    words << fmt::format("{} {} {:d} ", one.stamp, one.digest, one.varies) << std::quoted(path) << '\n';
  return words.str();
}

}  // namespace fdsm::launch
