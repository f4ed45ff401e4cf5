#include "dump/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <atomic>
#include <csignal>

namespace fdsm::dump {
namespace {

std::string draft_of(const std::filesystem::path& path) { return path.string() + ".partial"; }

/// Opens and locks the draft. Only the holder of that lock takes the draft's name away.
Result<Fd> hold_draft(const std::filesystem::path& path, int flags) {
  const std::string draft = draft_of(path);
  Fd fd{::open(draft.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW | flags, 0600)};
  if (!fd) return fail_errno("cannot write " + draft);
  struct stat held{};
  struct stat named{};
  if ((::flock(fd.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) || ::fstat(fd.get(), &held) != 0 ||
      ::lstat(draft.c_str(), &named) != 0 || held.st_dev != named.st_dev || held.st_ino != named.st_ino) {
    return fail("another dump is writing " + path.string());
  }
  return fd;
}

/// A page of a mapped file cannot be read. Several threads may find that at once.
void end_load(int /*signal*/) {
  static std::atomic_flag ending;
  constexpr std::string_view message =
      "fdsm: the file was cut short while it was read, or cannot be read. The block may hold part of the "
      "file; load it again\n";
  while (ending.test_and_set()) ::pause();
  std::ignore = ::write(STDERR_FILENO, message.data(), message.size());
  ::_exit(1);
}

}  // namespace

Result<InputFile> InputFile::open(const std::filesystem::path& path) {
  InputFile file;
  file.name_ = path.string();
  file.fd_.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));  // Opening a pipe must not wait.
  struct stat status{};
  if (!file.fd_ || ::fstat(file.fd_.get(), &status) != 0) return fail_errno("cannot open " + file.name_);
  if (!S_ISREG(status.st_mode)) return fail(file.name_ + " is not a regular file");
  file.size_ = static_cast<std::uint64_t>(status.st_size);
  file.written_ = status.st_mtim;
  return file;
}

Result<> InputFile::check_unchanged() const {
  struct stat status{};
  if (::fstat(fd_.get(), &status) != 0) return fail_errno("cannot read " + name_);
  const bool same = std::cmp_equal(status.st_size, size_) && status.st_mtim.tv_sec == written_.tv_sec &&
                    status.st_mtim.tv_nsec == written_.tv_nsec;
  return same ? Result<>{} : fail(changed());
}

Result<> InputFile::read(std::uint64_t at, std::span<std::byte> to) const {
  for (std::size_t done = 0; done < to.size();) {
    const ssize_t count = ::pread(fd_.get(), &to[done], to.size() - done, static_cast<off_t>(at + done));
    if (count == 0) return fail(name_ + " is cut short");
    if (count < 0 && errno != EINTR) return fail_errno("cannot read " + name_);
    if (count > 0) done += static_cast<std::size_t>(count);
  }
  return {};
}

Result<std::shared_ptr<const std::byte>> InputFile::map() const {
  void* const start = ::mmap(nullptr, size_, PROT_READ, MAP_SHARED, fd_.get(), 0);
  if (start == MAP_FAILED) return fail_errno("cannot map " + name_);
  std::ignore = std::signal(SIGBUS, end_load);
  return std::shared_ptr<const std::byte>{static_cast<std::byte*>(start),
                                          [size = size_](std::byte* bytes) { ::munmap(bytes, size); }};
}

bool InputFile::is_hole(std::uint64_t at, std::uint64_t bytes) const {
  const off_t data = ::lseek(fd_.get(), static_cast<off_t>(at), SEEK_DATA);
  const off_t end = data < 0 && errno == ENXIO ? ::lseek(fd_.get(), 0, SEEK_END) : data;
  return end >= static_cast<off_t>(at + bytes);
}

Result<OutputFile> OutputFile::create(const std::filesystem::path& path) {
  std::error_code unreadable;  // Then open() says why.
  if (std::filesystem::exists(path, unreadable) && !std::filesystem::is_regular_file(path, unreadable)) {
    return fail(path.string() + " is not a regular file");
  }
  const std::string draft = draft_of(path);
  // What was left under that name may be open to others, or have other names, so it is never written to.
  if (std::filesystem::exists(std::filesystem::symlink_status(draft, unreadable))) {
    const auto left = hold_draft(path, O_NONBLOCK);
    FDSM_TRY(left);
    if (::unlink(draft.c_str()) != 0) return fail_errno("cannot remove " + draft);
  }
  auto fd = hold_draft(path, O_CREAT | O_EXCL);
  FDSM_TRY(fd);
  return OutputFile{std::move(*fd), path};
}

OutputFile::~OutputFile() {
  if (fd_) ::unlink(draft_of(path_).c_str());
}

Result<> OutputFile::write(std::uint64_t at, std::span<const std::byte> from) const {
  for (std::size_t done = 0; done < from.size();) {
    const ssize_t count = ::pwrite(fd_.get(), &from[done], from.size() - done, static_cast<off_t>(at + done));
    if (count < 0 && errno != EINTR) return fail_errno("cannot write " + path_.string());
    if (count > 0) done += static_cast<std::size_t>(count);
  }
  return {};
}

Result<> OutputFile::commit(std::uint64_t size) {
  const std::string what = "cannot write " + path_.string();
  if (::ftruncate(fd_.get(), static_cast<off_t>(size)) != 0 || ::fsync(fd_.get()) != 0 ||
      ::rename(draft_of(path_).c_str(), path_.c_str()) != 0) {
    return fail_errno(what);
  }
  fd_.reset();
  const Fd folder{::open(path_.has_parent_path() ? path_.parent_path().c_str() : ".", O_RDONLY | O_CLOEXEC)};
  if (folder && ::fsync(folder.get()) != 0 && errno != EINVAL) return fail_errno(what);
  return {};
}

}  // namespace fdsm::dump
