#include "transport/deputy.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <charconv>
#include <cstring>
#include <utility>

#include "system/clock.h"
#include "system/mercy.h"
#include "system/scheduling.h"

namespace fdsm::net {
namespace {

using Tag = std::array<unsigned char, 32>;

struct Datagram {
  enum class Kind : std::uint16_t { question = 1, running, held_up, headway };

  std::uint64_t cluster = 0;
  Time asked_at{};
  NodeId asker{};
  NodeId subject{};
  Kind kind{};
  std::uint16_t size = 0;  ///< If not zero, zeros follow a question, to the length of such a TCP packet.
  Tag tag{};
};
static_assert(sizeof(Datagram) == 56);

constexpr std::size_t answers_a_turn = 1024;
/// TCP's header, with timestamps, is so much longer than UDP's.
constexpr std::size_t longer_header = 24;
constexpr std::size_t largest_datagram = 65507;

std::size_t length_of(const Datagram& datagram) {
  const std::size_t padded = datagram.kind == Datagram::Kind::question ? datagram.size + longer_header : 0;
  return std::clamp(padded, sizeof datagram, largest_datagram);
}

/// Unlike most of a process's files, this one is read without the lock on its address space.
std::optional<std::uint64_t> resident_pages(int statm) {
  std::array<char, 64> text{};
  const char* const end = text.data() + std::max<ssize_t>(::pread(statm, text.data(), text.size(), 0), 0);
  const char* const gap = std::find(text.cbegin(), end, ' ');
  std::uint64_t pages = 0;
  if (gap == end || std::from_chars(gap + 1, end, pages).ec != std::errc{}) return std::nullopt;
  return pages;
}

}  // namespace

class Signet {
 public:
  Signet(const ClusterKey& key, std::uint64_t cluster) : cluster_(cluster) {
    EVP_MAC* hmac = ::EVP_MAC_fetch(nullptr, "HMAC", nullptr);
    if (hmac != nullptr) mac_.reset(::EVP_MAC_CTX_new(hmac));
    ::EVP_MAC_free(hmac);
    std::string digest = "SHA256";
    const std::array parameters{::OSSL_PARAM_construct_utf8_string("digest", digest.data(), 0),
                                ::OSSL_PARAM_construct_end()};
    if (mac_ && ::EVP_MAC_init(mac_.get(), key.data(), key.size(), parameters.data()) != 1) mac_.reset();
  }

  void send(int socket, Datagram datagram, const sockaddr* address, socklen_t size) {
    datagram.cluster = cluster_;
    const std::optional<Tag> tag = tag_of(datagram);
    if (!tag) return;
    datagram.tag = *tag;
    // The deputy's own thread, which only answers, must not allocate.
    std::vector<std::byte> padded;
    const void* bytes = &datagram;
    if (length_of(datagram) > sizeof datagram) {
      padded.resize(length_of(datagram));
      bytes = std::memcpy(padded.data(), &datagram, sizeof datagram);
    }
    ::sendto(socket, bytes, length_of(datagram), MSG_DONTWAIT, address, size);
  }

  [[nodiscard]] bool genuine(const Datagram& datagram, ssize_t size) {
    if (std::cmp_not_equal(size, length_of(datagram)) || datagram.cluster != cluster_) return false;
    const std::optional<Tag> tag = tag_of(datagram);
    return tag && ::CRYPTO_memcmp(tag->data(), datagram.tag.data(), tag->size()) == 0;
  }

  std::optional<Tag> tag_of(const Datagram& datagram) {
    Tag tag{};
    const auto* bytes = reinterpret_cast<const unsigned char*>(&datagram);
    const bool done = mac_ && ::EVP_MAC_init(mac_.get(), nullptr, 0, nullptr) == 1 &&
                      ::EVP_MAC_update(mac_.get(), bytes, offsetof(Datagram, tag)) == 1 &&
                      ::EVP_MAC_final(mac_.get(), tag.data(), nullptr, tag.size()) == 1;
    return done ? std::optional{tag} : std::nullopt;
  }

 private:
  std::uint64_t cluster_;
  std::unique_ptr<EVP_MAC_CTX, decltype(&::EVP_MAC_CTX_free)> mac_{nullptr, &::EVP_MAC_CTX_free};
};

Result<std::unique_ptr<Deputy>> Deputy::start(const Address& address, const ClusterConfig& config,
                                              const ClusterKey& key, NodeId self) {
  const std::uint16_t port = config.hosts[raw(self)].port;
  auto answering = bind_datagrams(address, port);
  FDSM_TRY(answering);
  auto asking = bind_datagrams(address, 0);
  FDSM_TRY(asking);
  return std::unique_ptr<Deputy>{new Deputy{std::move(*answering), std::move(*asking), config, key, self}};
}

Deputy::Deputy(Fd answering, Fd asking, const ClusterConfig& config, const ClusterKey& key, NodeId self)
    : answering_(std::move(answering)),
      asking_(std::move(asking)),
      node_status_(::open("/proc/thread-self/stat", O_RDONLY | O_CLOEXEC)),
      at_programs_mercy_(AtProgramsMercy::of_this_thread()),
      self_(self),
      lease_(config.lease),
      answering_signet_(std::make_unique<Signet>(key, config.id)),
      asking_signet_(std::make_unique<Signet>(key, config.id)),
      thread_([this] { serve(); }) {}

Deputy::~Deputy() {
  stopping_ = true;
  ::shutdown(answering_.get(), SHUT_RD);  // It reports an error, having no peer, but does wake the reader.
  thread_.join();
}

void Deputy::serve() {
  stop_waiting_in_turn();
  ask_for_short_slices();
  // OpenSSL's few allocations then come from this thread's cache. A starved node may hold the heap's lock.
  for (int round = 0; round < 2; ++round) std::ignore = answering_signet_->tag_of({});
  while (!stopping_) {
    Datagram datagram;
    sockaddr_storage storage{};
    auto* sender = reinterpret_cast<sockaddr*>(&storage);
    socklen_t size = sizeof storage;
    const ssize_t count = ::recvfrom(answering_.get(), &datagram, sizeof datagram, MSG_TRUNC, sender, &size);
    if (!answering_signet_->genuine(datagram, count) || datagram.kind != Datagram::Kind::question ||
        datagram.subject != self_) {
      continue;
    }
    // The node is still reading its log, and the asker would go on waiting for its last start.
    if (last_turn_.load(std::memory_order_relaxed) == never) continue;
    const Time now = boot_time();
    datagram.kind = Datagram::Kind::running;
    if (node_is_held_up(now))
      datagram.kind = program_makes_headway(now) ? Datagram::Kind::headway : Datagram::Kind::held_up;
    answering_signet_->send(answering_.get(), datagram, sender, size);
  }
}

bool Deputy::node_is_held_up(Time now) {
  if (now - last_turn_.load(std::memory_order_relaxed) < lease_ / 15) return false;
  if (at_programs_mercy_.load(std::memory_order_relaxed) != AtProgramsMercy::nobody) return true;
  if (now - looked_at_ > lease_ / 100) {
    looked_at_ = now;
    std::array<char, 64> text{};
    const ssize_t count = ::pread(node_status_.get(), text.data(), text.size(), 0);
    const std::string_view status{text.data(), static_cast<std::size_t>(std::max<ssize_t>(count, 0))};
    const std::size_t name_end = status.rfind(')');
    runnable_ = name_end == std::string_view::npos || status.substr(name_end).starts_with(") R");
  }
  return runnable_;
}

bool Deputy::program_makes_headway(Time now) {
  const int statm = at_programs_mercy_.load(std::memory_order_acquire);
  if (statm < 0) return false;
  const Time turn = last_turn_.load(std::memory_order_relaxed);
  if (holdup_.statm != statm || holdup_.turn != turn) holdup_ = {.statm = statm, .turn = turn};
  if (now - holdup_.looked_at > lease_ / 10) {
    holdup_.looked_at = now;
    const std::optional<std::uint64_t> before = std::exchange(holdup_.resident, resident_pages(statm));
    if (before && before != holdup_.resident) holdup_.headway_until = now + lease_;
  }
  return now < holdup_.headway_until;
}

void Deputy::ask(const Address& address, NodeId node, Time now, std::size_t size) {
  const Datagram question{.asked_at = now,
                          .asker = self_,
                          .subject = node,
                          .kind = Datagram::Kind::question,
                          .size = static_cast<std::uint16_t>(size)};
  asking_signet_->send(asking_.get(), question, address.get(), address.size());
}

std::vector<Deputy::Reply> Deputy::take_answers() {
  std::vector<Reply> answers;
  for (std::size_t read = 0; read < answers_a_turn; ++read) {
    Datagram datagram;
    const ssize_t count = ::recv(asking_.get(), &datagram, sizeof datagram, MSG_DONTWAIT | MSG_TRUNC);
    if (count < 0) break;
    if (asking_signet_->genuine(datagram, count) && datagram.kind != Datagram::Kind::question &&
        datagram.asker == self_) {
      answers.push_back({{.node = datagram.subject,
                          .asked_at = datagram.asked_at,
                          .held_up = datagram.kind != Datagram::Kind::running,
                          .headway = datagram.kind == Datagram::Kind::headway},
                         datagram.size});
    }
  }
  return answers;
}

}  // namespace fdsm::net
