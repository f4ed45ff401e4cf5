#include "node/fresh_files.h"

#include <algorithm>
#include <fstream>

#include "system/files.h"

namespace fdsm {
namespace {

constexpr std::string_view copy_extension = ".copy";

std::filesystem::path copy_of(std::filesystem::path file) { return file += copy_extension; }

std::string next_piece(std::ifstream& file) {
  std::string piece(std::size_t{1} << 20, '\0');
  file.read(piece.data(), std::ssize(piece));
  piece.resize(static_cast<std::size_t>(file.gcount()));
  return piece;
}

/// A log is mostly holes, which stay so.
Result<> write_copy(const std::filesystem::path& file) {
  const std::filesystem::path copy = copy_of(file);
  // The host that has left one may only be paused.
  if (std::error_code absent; std::filesystem::is_regular_file(copy, absent) && ::unlink(copy.c_str()) != 0)
    return fail_errno("cannot remove " + copy.string());
  const Fd target{::open(copy.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600)};
  std::ifstream from{file};
  std::ofstream to{copy};
  off_t size = 0;
  for (std::string piece = next_piece(from); !piece.empty() && to; piece = next_piece(from)) {
    if (piece.find_first_not_of('\0') != std::string::npos) to.seekp(size) << piece;
    size += std::ssize(piece);
  }
  if (!to.flush() || !from.eof() || ::ftruncate(target.get(), size) != 0 || ::fsync(target.get()) != 0)
    return fail_errno("cannot copy " + file.string());
  return {};
}

Result<> check_copy(const std::filesystem::path& file) {
  for (std::ifstream one{file}, other{copy_of(file)}; one || other;) {
    if (next_piece(one) != next_piece(other)) return fail("another host still writes " + file.string());
  }
  return {};
}

// All are checked after all are written, so together the copies are what a power cut could have left.
Result<> replace_files(const std::vector<std::filesystem::path>& files) {
  for (const auto& file : files) FDSM_TRY(write_copy(file));
  for (const auto& file : files) FDSM_TRY(check_copy(file));
  for (const auto& file : files) {
    if (::rename(copy_of(file).c_str(), file.c_str()) != 0 || !sync_name(file))
      return fail_errno("cannot replace " + file.string());
  }
  return {};
}

}  // namespace

Result<> replace_by_copies(const std::filesystem::path& folder) {
  std::vector<std::filesystem::path> files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}, end; entry != end; entry.increment(error)) {
    if (!entry->is_directory(error) && entry->path().extension() != copy_extension) files.push_back(*entry);
  }
  if (error && error.value() != ENOENT) return fail_errno("cannot read " + folder.string(), error.value());
  Result<> replaced = replace_files(files);
  for (const auto& file : files) ::unlink(copy_of(file).c_str());
  return replaced;
}

}  // namespace fdsm
