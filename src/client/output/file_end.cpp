#include "client/output/file_end.h"

#define XXH_INLINE_ALL
#include <sys/stat.h>
#include <xxhash.h>

#include "client/guard/thread_list.h"

namespace fdsm {
namespace {

constexpr std::uint64_t digested_bytes = 64 << 10;

}  // namespace

Result<AppendedFile> AppendedFile::open(const std::filesystem::path& path) {
  AppendedFile file;
  file.name_ = path;
  struct stat status{};
  // Opening a device or a pipe may have effects.
  if (::stat(path.c_str(), &status) == 0 && !S_ISREG(status.st_mode))
    return fail(file.name_ + " cannot be kept, since it is no regular file");
  file.fd_.reset(::open(path.c_str(), O_RDWR | O_CLOEXEC));
  if (!file.fd_ && errno == ENOENT) return file;
  if (!file.fd_ || ::fstat(file.fd_.get(), &status) != 0) return fail_errno("cannot open " + file.name_);
  const auto length = static_cast<std::uint64_t>(status.st_size);
  const auto digest = file.digest_up_to(length);
  FDSM_TRY(digest);
  file.end_ = {length, *digest, status.st_ino};
  return file;
}

Result<std::string> AppendedFile::read(std::uint64_t from, std::uint64_t bytes) const {
  std::string text(bytes, '\0');
  for (std::size_t done = 0; done < text.size();) {
    const ssize_t count =
        ::pread(fd_.get(), &text[done], text.size() - done, static_cast<off_t>(from + done));
    if (count < 0 && errno != EINTR) return fail_errno("cannot read " + name_);
    if (count == 0) text.resize(done);
    if (count > 0) done += static_cast<std::size_t>(count);
  }
  return text;
}

Result<std::uint64_t> AppendedFile::digest_up_to(std::uint64_t length) const {
  const std::uint64_t bytes = std::min(length, digested_bytes);
  std::uint64_t digest = 0;
  for (const std::uint64_t from : {std::uint64_t{0}, length - bytes}) {
    const auto text = read(from, bytes);
    FDSM_TRY(text);
    digest = XXH3_64bits_withSeed(text->data(), text->size(), digest);
  }
  return digest;
}

Result<bool> AppendedFile::has_grown_from(const FileEnd& earlier) const {
  if (earlier.length == 0) return earlier.inode == 0 || earlier.inode == end_.inode || end_.length == 0;
  if (end_.length < earlier.length) return false;
  return digest_up_to(earlier.length).map([&](std::uint64_t digest) { return digest == earlier.digest; });
}

Result<> AppendedFile::sync() const {
  if (fd_ && ::fdatasync(fd_.get()) != 0) return fail_errno("cannot sync " + name_);
  return {};
}

Result<> AppendedFile::copy_tail(std::uint64_t from, const std::filesystem::path& to) const {
  const std::string what = "cannot write " + to.string();
  const Fd copy{::open(to.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600)};
  if (!copy) return fail_errno(what);
  while (from < end_.length) {
    const auto text = read(from, digested_bytes);
    FDSM_TRY(text);
    if (text->empty()) break;
    const ssize_t count = ::write(copy.get(), text->data(), text->size());
    if (count < 0 && errno != EINTR) return fail_errno(what);
    if (count > 0) from += static_cast<std::uint64_t>(count);
  }
  return ::fdatasync(copy.get()) == 0 ? Result<>{} : fail_errno(what);
}

Result<> AppendedFile::cut(std::uint64_t length) const {
  if (::ftruncate(fd_.get(), static_cast<off_t>(length)) != 0) return fail_errno("cannot cut back " + name_);
  return sync();
}

void make_descriptors_append(const std::filesystem::path& path) {
  struct stat file{};
  if (::stat(path.c_str(), &file) != 0) return;
  for_each_descriptor([&](int descriptor) {
    struct stat other{};
    if (::fstat(descriptor, &other) != 0 || other.st_dev != file.st_dev || other.st_ino != file.st_ino)
      return;
    const int flags = ::fcntl(descriptor, F_GETFL);
    if (flags < 0 || (flags & O_ACCMODE) == O_RDONLY) return;
    ::fcntl(descriptor, F_SETFL, flags | O_APPEND);
    ::lseek(descriptor, 0, SEEK_END);
  });
}

}  // namespace fdsm
