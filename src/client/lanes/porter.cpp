#include "client/lanes/porter.h"

#include <sched.h>

#include <deque>
#include <list>

#include "client/connection/process.h"
#include "client/lanes/pouch.h"
#include "client/lanes/ring_lanes.h"
#include "client/lanes/sockets.h"
#include "core/trust.h"
#include "system/clock.h"
#include "system/scheduling.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;
using Lane = Lanes::Lane;

/// A rank is waited for if it had a pouch in one of the trunk's last few packets.
constexpr std::uint64_t packets_remembered = 4;
/// So many beats make up for one at which it was late. That bounds the loss where its coming depends on what
/// is held.
constexpr std::uint64_t proving_beats = 16;
constexpr Duration least_patience = 200us;
constexpr Duration redial_nap = 20ms;
constexpr Duration backlog_nap = 1ms;
/// A process that has no descriptor left cannot ring for it to stop.
constexpr Duration longest_nap = 1s;
/// For a rank that does not read its ring. Further pouches are lost.
constexpr std::size_t most_backlog = 1024;

sockaddr_un door_of(std::uint64_t name) { return abstract_place("fdsm-porter-", name); }

Fd door_socket() { return Fd{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)}; }

/// The process at the other end, if it is this user's.
std::optional<pid_t> kin_at(int socket) {
  ucred other{};
  socklen_t size = sizeof other;
  if (::getsockopt(socket, SOL_SOCKET, SO_PEERCRED, &other, &size) != 0 || other.uid != ::geteuid())
    return {};
  return other.pid;
}

/// All that the thread works on.
class Lodge {
 public:
  Lodge(Fd door, std::unique_ptr<RingLanes> rings, std::unique_ptr<Sockets> sockets,
        const std::atomic<Duration>& distance)
      : door_(std::move(door)), rings_(std::move(rings)), sockets_(std::move(sockets)), distance_(distance) {}

  void serve() {
    ask_for_short_slices();
    for (bool last = false; !last;) {
      last = stopping_;
      hear_ranks();
      Time next = tend_trunks(last);
      hear_trunks();
      if (!deliver()) next = std::min(next, boot_time() + backlog_nap);
      if (!last && !sleep(next)) break;
    }
    // Its ranks and the other porters then go without it.
    ranks_.clear();
    sockets_.reset();
    if (door_.intact()) ::shutdown(door_.fd(), SHUT_RDWR);
  }

  /// From another thread.
  void stop() {
    stopping_ = true;
    LaneBell{random_name()}.ring(rings_->address().name);
  }

 private:
  struct Letter {
    Slip slip;
    std::vector<std::byte> bytes;
  };
  struct Rank {
    std::unique_ptr<OwnSocket> line;
    std::uint64_t name = 0;  ///< Zero until it has said.
    Lane lane{};
    std::uint64_t through = 0;
    std::uint64_t late_for = 0;  ///< The last beat.
    std::uint64_t beats_since = 0;
    Trust punctual{};
    std::map<std::uint64_t, std::uint64_t> last_packets{};  ///< By trunk: the last that had a pouch of its.
    std::deque<Letter> backlog{};
  };
  struct Held {
    std::uint64_t beat = 0;
    Time since{};
    std::vector<std::byte> bytes;
  };
  struct Trunk {
    std::uint64_t name = 0;
    std::uint64_t greeted = 0;  ///< On which connection.
    std::size_t lanes = 0;
    bool up = false;
    std::uint64_t packets = 0;
    std::uint64_t given_up = 0;  ///< The last beat at which it waited in vain.
    std::vector<Held> held{};

    [[nodiscard]] bool pays(const Sockets::Condition& condition) const {
      return condition.answered && lanes > 1;
    }
  };

  void tell(Rank& rank, Slip slip, wire::Bytes bytes = {}) {
    if (rank.name == 0) return;
    if (rank.backlog.empty() && rings_->has_room(rank.lane, bytes.size()))
      return rings_->send(rank.lane, slip.record(), {bytes});
    if (rank.backlog.size() < most_backlog || slip.kind != Slip::Kind::pouch)
      rank.backlog.push_back({slip, {bytes.begin(), bytes.end()}});
  }

  /// False if something has to wait.
  bool deliver() {
    bool all = true;
    for (Rank& rank : ranks_) {
      std::deque<Letter>& letters = rank.backlog;
      for (; !letters.empty() && rings_->has_room(rank.lane, letters[0].bytes.size()); letters.pop_front())
        rings_->send(rank.lane, letters[0].slip.record(), {letters[0].bytes});
      all = all && letters.empty();
    }
    rings_->flush();
    return all;
  }

  void hear_ranks() {
    arrivals_.clear();
    rings_->receive(arrivals_);
    for (const Lanes::Arrival& arrival : arrivals_) {
      const auto rank = std::ranges::find_if(
          ranks_, [&](const Rank& one) { return one.name != 0 && one.lane == arrival.lane; });
      if (rank != ranks_.end()) carry_out(*rank, Slip::of(arrival.record), arrival.bytes);
    }
  }

  void carry_out(Rank& rank, const Slip& slip, wire::Bytes bytes) {
    if (slip.kind == Slip::Kind::through) {
      rank.through = slip.beat;
      if (++rank.beats_since % proving_beats == 0) rank.punctual.confirm();
    } else if (LaneAddress other; slip.kind == Slip::Kind::porter && bytes.size() == sizeof other) {
      std::memcpy(&other, bytes.data(), sizeof other);
      const std::size_t index = raw(sockets_->open(other));
      if (index == trunks_.size()) trunks_.push_back({other.name});
      ++trunks_[index].lanes;
      if (trunks_[index].up) tell(rank, {Slip::Kind::up, other.name});
    } else if (const auto trunk = std::ranges::find(trunks_, slip.porter, &Trunk::name);
               trunk != trunks_.end()) {
      rank.last_packets[trunk->name] = trunk->packets;
      trunk->held.push_back({slip.beat, boot_time(), {bytes.begin(), bytes.end()}});
    }
  }

  /// Returns when it must be called again.
  Time tend_trunks(bool last) {
    Time next = never;
    for (Trunk& trunk : trunks_) {
      const auto lane = static_cast<Lane>(&trunk - trunks_.data());
      const Sockets::Condition condition = sockets_->condition(lane);
      if (std::exchange(trunk.greeted, condition.connection) != condition.connection)
        sockets_->send(lane, {}), sockets_->flush(lane);
      if (const bool up = trunk.pays(condition); std::exchange(trunk.up, up) != up) {
        for (Rank& rank : ranks_) tell(rank, {trunk.up ? Slip::Kind::up : Slip::Kind::down, trunk.name});
      }
      if (condition.connection == 0) next = std::min(next, boot_time() + redial_nap);
      // Neighbouring machines may be a trip ahead or behind, and so ranks that wait for different ones two
      // apart.
      const Duration patience =
          last ? Duration{} : least_patience + std::max(condition.round_trip, distance_.load()) * 3 / 2;
      if (!trunk.held.empty()) send_due(trunk, lane, patience);
      if (!trunk.held.empty()) next = std::min(next, trunk.held.front().since + patience);
    }
    return next;
  }

  void send_due(Trunk& trunk, Lane lane, Duration patience) {
    const auto awaited = [&](const Rank& rank) {
      const auto last = rank.last_packets.find(trunk.name);
      return last != rank.last_packets.end() && last->second + packets_remembered >= trunk.packets &&
             !rank.punctual.suspended();
    };
    if (boot_time() >= trunk.held.front().since + patience) {
      trunk.given_up = trunk.held.front().beat;
      for (Rank& rank : ranks_) {
        if (!awaited(rank) || std::max(rank.through, rank.late_for) >= trunk.given_up) continue;
        rank.late_for = trunk.given_up;
        rank.beats_since = 0;
        rank.punctual.refute();
      }
    }
    std::uint64_t due = UINT64_MAX;
    for (const Rank& rank : ranks_) due = awaited(rank) ? std::min(due, rank.through) : due;
    due = patience == Duration{} ? UINT64_MAX : std::max(due, trunk.given_up);
    // Each rank's beats rise, so this keeps the order of its pouches.
    const auto sent = [&](const Held& one) {
      return one.beat <= due && (sockets_->send(lane, one.bytes), true);
    };
    if (std::erase_if(trunk.held, sent) == 0) return;
    sockets_->flush(lane);
    ++trunk.packets;
  }

  void hear_trunks() {
    messages_.clear();
    sockets_->receive(messages_);
    for (const Sockets::Message& message : messages_) {
      if (!pouch_.decode(message.bytes)) continue;
      for (const Pouch::Addressee& to : pouch_.to) {
        const auto rank = std::ranges::find(ranks_, to.name, &Rank::name);
        if (rank != ranks_.end()) tell(*rank, {Slip::Kind::pouch}, message.bytes);
      }
    }
  }

  /// False if the program has closed its descriptors.
  bool sleep(Time until) {
    for (const Trunk& trunk : trunks_) {
      const Sockets::Condition condition = sockets_->condition(static_cast<Lane>(&trunk - trunks_.data()));
      if (trunk.greeted != condition.connection || trunk.up != trunk.pays(condition)) return true;
    }
    wanted_.assign({{.fd = rings_->bell().fd(), .events = POLLIN}, {.fd = door_.fd(), .events = POLLIN}});
    for (const Rank& rank : ranks_) wanted_.push_back({.fd = rank.line->fd(), .events = POLLIN});
    const Duration most = std::clamp<Duration>(until - boot_time(), 1ns, longest_nap);
    rings_->sleep_in([&] { sockets_->sleep(most, wanted_); });
    if (wanted_[0].revents != 0 && !rings_->bell().hear()) return false;
    auto next = wanted_.begin() + 2;
    ranks_.remove_if([&](Rank& rank) { return (next++)->revents != 0 && !enrol(rank); });
    if (wanted_[1].revents == 0) return true;
    if (!door_.intact()) return false;
    Fd line{::accept4(door_.fd(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!line) return errno == EAGAIN || errno == ECONNABORTED;
    if (kin_at(line.get())) ranks_.push_back({std::make_unique<OwnSocket>(std::move(line))});
    return true;
  }

  /// False if it has gone.
  bool enrol(Rank& rank) {
    const int line = rank.line->fd();
    LaneAddress other;
    if (rank.name != 0 || !rank.line->intact() || ::recv(line, &other, sizeof other, 0) != sizeof other ||
        !rings_->reaches(other))
      return false;
    rank.name = other.name;
    rank.lane = rings_->open(other);
    const LaneAddress rings = rings_->address();
    const LaneAddress own = sockets_->address();
    ::send(line, &rings, sizeof rings, MSG_NOSIGNAL);
    share_cores_of(kin_at(line).value_or(0));
    // One rank alone has nobody to share a packet with.
    if (++enrolled_ < 2) return true;
    for (Rank& one : ranks_) tell(one, {Slip::Kind::porter}, std::as_bytes(std::span{&own, 1}));
    return true;
  }

  /// The core of a rank that waits for it is free, and that of its own may not be.
  static void share_cores_of(pid_t process) {
    cpu_set_t own;
    cpu_set_t other;
    if (::sched_getaffinity(0, sizeof own, &own) != 0 ||
        ::sched_getaffinity(process, sizeof other, &other) != 0)
      return;
    CPU_OR(&own, &own, &other);
    ::sched_setaffinity(0, sizeof own, &own);
  }

  OwnSocket door_;
  std::unique_ptr<RingLanes> rings_;
  std::unique_ptr<Sockets> sockets_;
  const std::atomic<Duration>& distance_;
  std::atomic<bool> stopping_{false};
  std::list<Rank> ranks_;
  std::size_t enrolled_ = 0;
  std::vector<Trunk> trunks_;  ///< By lane.
  std::vector<Lanes::Arrival> arrivals_;
  std::vector<Sockets::Message> messages_;
  std::vector<pollfd> wanted_;
  Pouch pouch_;
};

class PorterThread final : public Porter {
 public:
  explicit PorterThread(std::unique_ptr<Lodge> lodge) : lodge_(std::move(lodge)) {}
  PorterThread(const PorterThread&) = delete;
  PorterThread& operator=(const PorterThread&) = delete;
  ~PorterThread() override {
    // A child of fork has no such thread, and may have been born amid one of its changes.
    if (fork_depth() != fork_depth_) {
      std::ignore = lodge_.release();
    } else if (thread_.joinable()) {
      lodge_->stop();
      thread_.join();
    }
  }

  [[nodiscard]] bool run() {
    return thread_.start("fdsm-porter", [this] { lodge_->serve(); }).has_value();
  }

 private:
  std::unique_ptr<Lodge> lodge_;
  unsigned fork_depth_ = fork_depth();
  LibraryThread thread_;
};

}  // namespace

std::unique_ptr<Porter> Porter::start(const Post& post) {
  Fd door = door_socket();
  const sockaddr_un place = door_of(post.name);
  if (::bind(door.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) != 0 ||
      ::listen(door.get(), SOMAXCONN) != 0)
    return nullptr;
  std::unique_ptr<RingLanes> rings = RingLanes::create();
  std::unique_ptr<Sockets> sockets = rings ? Sockets::listen(post.host, {random_name()}) : nullptr;
  if (!sockets) return nullptr;
  auto porter = std::make_unique<PorterThread>(
      std::make_unique<Lodge>(std::move(door), std::move(rings), std::move(sockets), post.distance));
  return porter->run() ? std::move(porter) : nullptr;
}

std::unique_ptr<OwnSocket> Porter::call(std::uint64_t name, const LaneAddress& rings) {
  Fd line = door_socket();
  const sockaddr_un place = door_of(name);
  if (::connect(line.get(), reinterpret_cast<const sockaddr*>(&place), sizeof place) != 0 ||
      !kin_at(line.get()) || ::send(line.get(), &rings, sizeof rings, MSG_NOSIGNAL) != sizeof rings)
    return nullptr;
  return std::make_unique<OwnSocket>(std::move(line));
}

}  // namespace fdsm
