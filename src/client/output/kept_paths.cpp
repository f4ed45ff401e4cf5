#include "client/output/kept_paths.h"

#include <array>
#include <climits>
#include <cstdio>

#include "client/connection/process.h"
#include "client/output/flushing.h"
#include "client/output/move_list.h"

namespace fdsm {
namespace {

/// A child of fork answers for the files only once it has kept one itself.
constinit std::atomic<pid_t> keeper{0};

}  // namespace

// Registered as the library is loaded, so that it runs after the program's destructors, and its runtimes'.
const int KeptPath::hears_exit = ::on_exit(check_exit, nullptr);

KeptPath& KeptPath::add(const std::filesystem::path& path, std::uint64_t length) {
  keeper = ::getpid();
  std::unique_ptr<KeptPath> added{new KeptPath{path, length}};
  for (added->older_ = newest;;) {
    if (KeptPath* known = find([&](const KeptPath& kept) { return kept.path_ == path; })) {
      known->is_let_go_ = false;
      return *known;
    }
    if (newest.compare_exchange_weak(added->older_, added.get())) return *added.release();
  }
}

[[gnu::noinline]] KeptPath* KeptPath::of(int descriptor) {
  if (!is_any()) return nullptr;
  const int before = errno;
  std::array<char, 40> link{};
  std::ignore = std::snprintf(link.data(), link.size(), "/proc/thread-self/fd/%d", descriptor);
  std::array<char, PATH_MAX + 1> target{};
  std::ignore = ::readlink(link.data(), target.data(), PATH_MAX);
  errno = before;
  return find([&](const KeptPath& kept) { return kept.path_.native() == target.data(); });
}

KeptPath* KeptPath::appended_through(int descriptor) {
  return find([&](const KeptPath& kept) { return kept.appender.follows(descriptor); });
}

ssize_t KeptPath::note_write(int descriptor, ssize_t count) {
  if (count >= 0 || errno == EINTR || errno == EAGAIN || !flushing::is_loss(errno)) return count;
  if (KeptPath* kept = of(descriptor)) kept->note_failure(errno);
  return count;
}

ssize_t KeptPath::finish_write(int descriptor, std::span<const iovec> buffers, off_t place, ssize_t count) {
  if (count <= 0 || !is_any()) return note_write(descriptor, count);
  auto skipped = static_cast<std::size_t>(count);
  for (const auto& [data, bytes] : buffers) {
    const std::size_t done = std::min(skipped, bytes);
    skipped -= done;
    if (done == bytes) continue;
    if (of(descriptor) == nullptr) break;
    // These come back here.
    const char* const rest = static_cast<const char*>(data) + done;
    const ssize_t more = place < 0 ? ::write(descriptor, rest, bytes - done)
                                   : ::pwrite(descriptor, rest, bytes - done, place + count);
    count += std::max<ssize_t>(more, 0);
    if (std::cmp_not_equal(more, bytes - done)) break;
  }
  return count;
}

void KeptPath::note_failure(int error) {
  int none = 0;
  failure_.compare_exchange_strong(none, error);
}

Result<> KeptPath::check() const {
  const int failure = failure_;
  if (failure == 0) return {};
  if (failure == Appender::entangled) {
    return fail("a Fortran record in " + path_.string() +
                " is mixed with another process's output; write and flush in turn, or give each rank a file");
  }
  return fail_errno(path_.string() + " lacks output until a restore, since a write to it has failed",
                    failure);
}

Result<> KeptPath::sync(const AppendedFile& file) {
  if (const Result<> synced = file.sync(); !synced) note_failure(synced.error().code);
  return check();
}

Result<> KeptPath::sync_all() {
  Result<> result;
  for (KeptPath* kept = newest; kept != nullptr; kept = kept->older_) {
    const auto file = AppendedFile::open(kept->path_, O_RDONLY);
    if (Result<> whole = file ? kept->sync(*file) : kept->check(); result) result = std::move(whole);
  }
  return result;
}

// Of what these two flush, only the kept files can make them fail.
Result<> KeptPath::finish_all() {
  if (keeper != ::getpid()) return {};
  std::ignore = flushing::flush_streams();
  return sync_all();
}

void KeptPath::note_end(Move::Sequel end) const {
  if (has_worked && keeper == ::getpid()) std::ignore = MoveList{path_.native()}.note(end);
}

void KeptPath::let_go() {
  is_let_go_ = true;
  note_end(Move::Sequel::detach);
}

void KeptPath::check_exit(int status, void* /*nothing*/) {
  if (keeper != ::getpid()) return;
  if (status == 0) std::ignore = flushing::flush_c_files();
  const Result<> whole = status == 0 ? sync_all() : Result<>{};
  using enum Move::Sequel;
  for (const KeptPath* kept = newest; kept != nullptr; kept = kept->older_)
    kept->note_end(status == 0 && whole ? good_exit : kept->is_let_go_ ? failure_after_detach : unknown);
  if (whole) return;
  say("this process fails: ", whole.error().message);
  ::_exit(EXIT_FAILURE);
}

}  // namespace fdsm
