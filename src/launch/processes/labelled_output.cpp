#include "launch/processes/labelled_output.h"

#include <fcntl.h>
#include <poll.h>

namespace fdsm::launch {
namespace {

constexpr std::size_t chunk_size = 1 << 16;
constexpr std::size_t longest_line = 1 << 20;  // A longer one is broken there.
constexpr int most_final_chunks = 64;          // A process that escaped its rank could write for ever.

}  // namespace

LabelledOutput::~LabelledOutput() {
  for (int chunk = 0; chunk < most_final_chunks && outlet_ && pump();) ++chunk;
  close();
  if (!unfinished_.empty()) emit(label_ + unfinished_ + '\n');
}

Result<Fd> LabelledOutput::open() {
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) != 0) return fail_errno("cannot make a pipe");
  outlet_.reset(ends[0]);
  Fd inlet{ends[1]};
  ::fcntl(outlet_.get(), F_SETFL, O_NONBLOCK);
  FDSM_TRY(poller_.watch(outlet_.get(), EPOLLIN, [this](auto) { pump(); }));
  return inlet;
}

bool LabelledOutput::pump() {
  std::array<char, chunk_size> chunk;  // NOLINT(*-member-init): the kernel fills it.
  const ssize_t count = ::read(outlet_.get(), chunk.data(), chunk.size());
  if (count == 0) close();
  if (count <= 0) return false;
  std::string lines;
  for (const char letter : std::string_view{chunk.data(), static_cast<std::size_t>(count)}) {
    if (letter != '\n') unfinished_ += letter;
    if (letter != '\n' && unfinished_.size() < longest_line) continue;
    lines.append(label_).append(unfinished_) += '\n';
    unfinished_.clear();
  }
  emit(lines);
  return true;
}

void LabelledOutput::close() {
  if (outlet_) poller_.forget(outlet_.get());
  outlet_.reset();
}

void LabelledOutput::emit(std::string_view lines) const {
  while (!lines.empty()) {
    const ssize_t count = ::write(target_, lines.data(), lines.size());
    if (count < 0 && errno != EAGAIN && errno != EINTR) {
      error_ = errno;
      return;
    }
    pollfd room{.fd = target_, .events = POLLOUT};
    if (count < 0) ::poll(&room, 1, -1);
    if (count > 0) lines.remove_prefix(static_cast<std::size_t>(count));
  }
}

}  // namespace fdsm::launch
