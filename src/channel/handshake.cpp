#include "channel/handshake.h"

#include <sys/socket.h>

#include <cstring>

namespace fdsm {

static_assert(Welcome::current_version != 6 || sizeof(Welcome) == 120, "another form needs another version");

namespace {

struct alignas(cmsghdr) Control {
  std::array<char, CMSG_SPACE((Welcome::file_count + 1) * sizeof(int))> bytes{};
};

}  // namespace

Result<> send_with_files(int socket, std::span<const std::byte> message, std::span<const int> files) {
  Control control;
  iovec data{.iov_base = const_cast<std::byte*>(message.data()), .iov_len = message.size()};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = CMSG_SPACE(files.size_bytes())};
  cmsghdr* const rights = CMSG_FIRSTHDR(&header);
  rights->cmsg_len = CMSG_LEN(files.size_bytes());
  rights->cmsg_level = SOL_SOCKET;
  rights->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(rights), files.data(), files.size_bytes());
  if (::sendmsg(socket, &header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0) return fail_errno("cannot pass files");
  return {};
}

Result<Received> receive_with_files(int socket, std::span<std::byte> message, std::size_t most_files) {
  Control control;
  iovec data{.iov_base = message.data(), .iov_len = message.size()};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.bytes.data(),
                .msg_controllen = std::min(control.bytes.size(), CMSG_LEN(most_files * sizeof(int)))};
  const ssize_t length = ::recvmsg(socket, &header, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (length < 0) return fail_errno("cannot receive");
  Received received{.length = static_cast<std::size_t>(length)};
  const cmsghdr* const rights = CMSG_FIRSTHDR(&header);
  if (rights != nullptr && rights->cmsg_level == SOL_SOCKET && rights->cmsg_type == SCM_RIGHTS) {
    for (std::size_t at = 0; CMSG_LEN(at + sizeof(int)) <= rights->cmsg_len; at += sizeof(int)) {
      int file = -1;
      std::memcpy(&file, CMSG_DATA(rights) + at, sizeof file);
      received.files.emplace_back(file);
    }
  }
  return received;
}

}  // namespace fdsm
