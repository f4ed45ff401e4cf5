#include "archive/part.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <zlib.h>

namespace fdsm::archive {
namespace {

// Of a part. With more, the last sync would look like a hang, and hold up the keepers of a disk that is
// shared.
constexpr std::uint64_t most_unwritten_bytes = 16 << 20;

Result<> write_at(const Fd& file, const Path& path, std::uint64_t at, std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t count = ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(at));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return fail_errno("cannot write " + path.string());
    at += static_cast<std::uint64_t>(count);
    bytes = bytes.subspan(static_cast<std::size_t>(count));
  }
  return {};
}

Result<Fd> create_file(const Path& path) {
  Fd file{::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0664)};
  if (!file) return fail_errno("cannot create " + path.string());
  return file;
}

Result<> sync_file(const Fd& file, const Path& path) {
  return ::fsync(file.get()) == 0 ? Result<>{} : fail_errno("cannot write " + path.string());
}

}  // namespace

std::uint32_t checksum_of(std::span<const std::byte> bytes) {
  return static_cast<std::uint32_t>(::crc32_z(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size()));
}

Result<> write_new_file(const Path& path, std::string_view text) {
  const auto file = create_file(path);
  FDSM_TRY(file);
  FDSM_TRY(write_at(*file, path, 0, std::as_bytes(std::span{text})));
  return sync_file(*file, path);
}

Result<> PartWriter::create(const Path& path) {
  path_ = path;
  return create_file(path).map([this](Fd file) { file_ = std::move(file); });
}

Result<> PartWriter::add(Piece piece, std::span<const std::byte> pages) {
  piece.checksum = checksum_of(pages);
  {
    const std::lock_guard lock{mutex_};
    piece.in_file = std::exchange(end_, end_ + pages.size());
    index_.push_back(piece);
  }
  FDSM_TRY(write_at(file_, path_, piece.in_file, pages));
  const auto write_back = [&](std::uint64_t at, unsigned flags) {
    // A wait reports a failed write only once, so the sync would not.
    return ::sync_file_range(file_.get(), static_cast<off_t>(at), static_cast<off_t>(pages.size()), flags) ==
               0 ||
           errno == ENOSYS || errno == EOPNOTSUPP || errno == EINVAL;
  };
  if (write_back(piece.in_file, SYNC_FILE_RANGE_WRITE) &&
      (piece.in_file < most_unwritten_bytes ||
       write_back(piece.in_file - most_unwritten_bytes, SYNC_FILE_RANGE_WAIT_BEFORE)))
    return {};
  return fail_errno("cannot write " + path_.string());
}

Result<Seal> PartWriter::finish() {
  std::ranges::sort(index_, {}, &Piece::first_page);
  const auto index = std::as_bytes(std::span{index_});
  const std::uint64_t count = index_.size();
  FDSM_TRY(write_at(file_, path_, end_, index));
  FDSM_TRY(write_at(file_, path_, end_ + index.size(), std::as_bytes(std::span{&count, 1})));
  FDSM_TRY(sync_file(file_, path_));
  // The job has better uses for the memory.
  ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  file_.reset();
  return Seal{end_ + index.size() + sizeof count, checksum_of(index)};
}

Result<PartReader> PartReader::open(const Path& path) {
  PartReader part;
  part.path_ = path;
  part.file_.reset(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat status{};
  if (!part.file_ || ::fstat(part.file_.get(), &status) != 0)
    return fail_errno("cannot open " + path.string());
  const auto size = static_cast<std::uint64_t>(status.st_size);
  std::uint64_t count = UINT64_MAX;
  if (size >= sizeof count)
    FDSM_TRY(part.read_at(size - sizeof count, std::as_writable_bytes(std::span{&count, 1})));
  if (count > size / (page_size + sizeof(Piece))) return fail(path.string() + " has lost its index");
  part.index_.resize(count);
  const auto index = std::as_writable_bytes(std::span{part.index_});
  FDSM_TRY(part.read_at(size - sizeof count - index.size(), index));
  part.seal_ = {size, checksum_of(index)};
  return part;
}

Result<> PartReader::read(const Piece& piece, std::vector<std::byte>& pages) const {
  pages.resize(piece.bytes());
  FDSM_TRY(read_at(piece.in_file, pages));
  if (checksum_of(pages) == piece.checksum) return {};
  return fail(fmt::format("{} fails its checksum at byte {}", path_.string(), piece.in_file));
}

void PartReader::evict() const { ::posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

Result<> PartReader::read_at(std::uint64_t at, std::span<std::byte> to) const {
  while (!to.empty()) {
    const ssize_t count = ::pread(file_.get(), to.data(), to.size(), static_cast<off_t>(at));
    if (count < 0 && errno == EINTR) continue;
    if (count < 0) return fail_errno("cannot read " + path_.string());
    if (count == 0) return fail(path_.string() + " is cut short");
    at += static_cast<std::uint64_t>(count);
    to = to.subspan(static_cast<std::size_t>(count));
  }
  return {};
}

}  // namespace fdsm::archive
