#include "launch/inputs/input_note.h"

#include <fmt/format.h>
#include <xxhash.h>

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

std::string InputNote::changed_file() const {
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
  words >> note.job_id >> note.sealed_in;
  std::string path;
  for (InputFile one; words >> one.stamp >> one.digest >> one.varies >> std::quoted(path);)
    note.files[path] = one;
  return note;
}

std::string InputNote::text() const {
  std::ostringstream words;
  words << job_id << ' ' << sealed_in << '\n';
  for (const auto& [path, one] : files)
    words << fmt::format("{} {} {:d} ", one.stamp, one.digest, one.varies) << std::quoted(path) << '\n';
  return words.str();
}

}  // namespace fdsm::launch
