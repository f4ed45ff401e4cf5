#include "client/connection/node_link.h"

#include <poll.h>
#include <sys/eventfd.h>
#include <sys/mman.h>

#include <cstdlib>

#include "channel/encoding.h"
#include "channel/undo_list.h"
#include "client/connection/caller.h"
#include "client/connection/held_locks.h"
#include "system/environment.h"
#include "system/unix_socket.h"

namespace fdsm {
namespace {

using Kind = Request::Kind;

constexpr int look_round_ms = 500;

Result<Fd> connect_to(const std::string& path, Timeout patience) {
  const auto address = UnixAddress::of(path);
  FDSM_TRY(address);
  Fd socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0)};
  if (!socket) return fail_errno("cannot open a socket");
  const timeval limit{.tv_sec = patience.count() / 1000, .tv_usec = patience.count() % 1000 * 1000};
  ::setsockopt(socket.get(), SOL_SOCKET, SO_SNDTIMEO, &limit, sizeof limit);
  while (::connect(socket.get(), address->get(), address->size()) != 0) {
    if (errno != EINTR) return fail_errno("no fdsm node answers at " + path);
  }
  ucred peer{};
  socklen_t size = sizeof peer;
  if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      (peer.uid != ::geteuid() && ::geteuid() != 0)) {
    return fail_errno("the socket " + path + " belongs to another user", EACCES);
  }
  return socket;
}

/// Closing a spare descriptor of the family's file would take the process's mark away, so that file is
/// received only if it is wanted.
Result<std::vector<Fd>> receive_welcome(int socket, const std::string& path, Timeout patience,
                                        Welcome& welcome, bool wants_ledger = false) {
  pollfd wanted{.fd = socket, .events = POLLIN};
  while (::poll(&wanted, 1, patience == Timeout{} ? -1 : static_cast<int>(patience.count())) < 0 &&
         errno == EINTR) {
  }
  welcome.magic = 0;
  auto received = receive_with_files(socket, std::as_writable_bytes(std::span{&welcome, 1}),
                                     Welcome::file_count + (wants_ledger ? 1 : 0));
  if (!received && received.error().code == EAGAIN) {
    return fail_errno("the node at " + path + " does not answer", ETIMEDOUT);
  }
  if (!received || received->length == 0) {
    return fail_errno("the node at " + path + " hung up; its log may say why", ECONNRESET);
  }
  if (welcome.magic != Welcome::expected_magic) return fail(path + " is not an fdsm node's socket");
  if (welcome.version != Welcome::current_version || received->length != sizeof welcome) {
    // Releases up to 0.4.0 have all called their forms version 6.
    const std::string difference =
        welcome.version == Welcome::current_version
            ? " is of an earlier release of fdsm, which this library cannot talk to"
            : " speaks version " + std::to_string(welcome.version) +
                  " to its programs, and this library version " + std::to_string(Welcome::current_version);
    return fail("the node at " + path + difference + "; use the library that was installed with it");
  }
  if (received->files.size() < Welcome::file_count) {
    return fail_errno("cannot receive the node's files", EMFILE);
  }
  return std::move(received->files);
}

/// Those of a Welcome from $FDSM_SOCKET, and last the socket. Empty unless a node of that cluster answers.
std::vector<Fd> visit_node(std::uint64_t cluster) {
  constexpr Timeout patience = std::chrono::seconds{5};
  const std::string path{environment_variable("FDSM_SOCKET")};
  auto socket = connect_to(path, patience);
  if (!socket) return {};
  Welcome welcome;
  auto files = receive_welcome(socket->get(), path, patience, welcome);
  if (!files || welcome.cluster.id != cluster) return {};
  files->push_back(std::move(*socket));
  return std::move(*files);
}

Result<std::shared_ptr<UndoList>> map_undo_list(const Fd& file) {
  return Region::map(file.get(), sizeof(UndoList), PROT_READ | PROT_WRITE).map([](Region mapped) {
    const auto region = std::make_shared<Region>(std::move(mapped));
    return std::shared_ptr<UndoList>{region, reinterpret_cast<UndoList*>(region->data())};
  });
}

}  // namespace

std::shared_ptr<UndoList> fetch_undo_list(std::uint64_t cluster) {
  const std::vector<Fd> files = visit_node(cluster);
  return files.empty() ? nullptr : map_undo_list(files[Welcome::undo_list]).value_or(nullptr);
}

void leave_farewell(std::uint64_t cluster, const std::function<void(Farewell&)>& fill) {
  const std::vector<Fd> files = visit_node(cluster);
  if (files.empty()) return;
  auto head = Region::map(files[Welcome::channel].get(), sizeof(Channel) - sizeof(Channel::payloads),
                          PROT_READ | PROT_WRITE);
  if (!head) return;
  static const Region* const kept = new Region{std::move(*head)};
  fill(reinterpret_cast<Channel*>(kept->data())->farewell);
}

std::unique_ptr<Connection> Connection::attach(const char* socket, Outcome* outcome, Timeout patience) {
  Outcome ignored{};
  return NodeLink::open(socket, outcome != nullptr ? *outcome : ignored, patience, NodeLink::Role::command);
}

std::unique_ptr<NodeLink> NodeLink::open(const char* socket, Outcome& outcome, Timeout patience, Role role) {
  auto link = [&]() -> Result<std::unique_ptr<NodeLink>> {
    const char* const path = socket != nullptr ? socket : std::getenv("FDSM_SOCKET");
    if (path == nullptr || *path == '\0') {
      return fail("no socket was given, and FDSM_SOCKET is not set; start the program with `fdsm run`");
    }
    const Time before = boot_time();
    auto connected = connect_to(path, patience);
    FDSM_TRY(connected);
    Welcome welcome;
    auto files = receive_welcome(connected->get(), path, patience, welcome,
                                 role >= Role::member && family::descriptor() < 0);
    FDSM_TRY(files);
    if (welcome.sent_at < before || welcome.sent_at > boot_time()) {
      return fail("the node's clock is not this process's; run both in one time namespace");
    }
    std::unique_ptr<NodeLink> opened{new NodeLink(std::move(*connected), welcome, patience, role)};
    std::error_code ignored;
    opened->socket_path_ = std::filesystem::canonical(path, ignored);
    FDSM_TRY(opened->map_files(*files));
    opened->doorbell_mark_ = FileMark{opened->doorbell_.get()};
    // Not the token: it lies in the cluster's folder, and the guard must never wait for a file server.
    opened->other_marks_ = {FileMark{opened->socket()}, FileMark{opened->block_file()},
                            FileMark{opened->view_.fd()}};
    FDSM_TRY(opened->start_watching(files->size() > Welcome::file_count ? std::move(files->back()) : Fd{}));
    return opened;
  }();
  outcome = Outcome::ok;
  if (link) return std::move(*link);
  const int code = link.error().code;
  outcome = code == 0 || code == EACCES ? Outcome::invalid : Outcome::unavailable;
  fail(outcome, link.error().message);
  return nullptr;
}

NodeLink::NodeLink(Fd socket, const Welcome& welcome, Timeout patience, Role role)
    : socket_(std::move(socket)),
      welcome_(welcome),
      layout_(welcome.block_pages, welcome.founders),
      patience_(patience),
      role_(role) {}

pid_t NodeLink::node_pid() const {
  ucred peer{};
  socklen_t size = sizeof peer;
  ::getsockopt(socket(), SOL_SOCKET, SO_PEERCRED, &peer, &size);
  return peer.pid;
}

Result<> NodeLink::start_watching(Fd offered) {
  Result<> entered;
  FDSM_TRY(watcher_.start("fdsm-watch", [&] {
    try {
      if (role_ >= Role::member) entered = member_.enter(std::move(offered));
    } catch (const std::exception& error) {
      entered = fail(error.what());
    }
    watcher_id_ = ::gettid();
    watcher_id_.notify_all();
    watch();
  }));
  watcher_id_.wait(0);
  return entered;
}

Result<> NodeLink::map_files(std::span<Fd> files) {
  auto table = Region::map(files[Welcome::table].get(), Holdings::bytes(layout_.pages()), PROT_READ);
  FDSM_TRY(table);
  auto channel = Region::map(files[Welcome::channel].get(), sizeof(Channel), PROT_READ | PROT_WRITE);
  FDSM_TRY(channel);
  auto undo_list = map_undo_list(files[Welcome::undo_list]);
  FDSM_TRY(undo_list);
  undo_list_ = std::move(*undo_list);
  table_region_ = std::move(*table);
  *channel_ = std::move(*channel);
  table_ = Holdings{table_region_.data()};
  block_file_ = std::move(files[Welcome::block]);
  doorbell_ = std::move(files[Welcome::doorbell]);
  token_ = KeptFd{std::move(files[Welcome::token])};
  if (role_ == Role::command || role_ == Role::heir) return {};
  // A node that lets processes unmap pages hears of their holes only afterwards.
  return view_.open(block_file(), layout_.block_pages() * page_size, this->channel().unmaps.wanted);
}

std::optional<std::uint64_t> NodeLink::peek(PageId page, std::size_t offset) const {
  std::uint64_t word = 0;
  if (read_cached(page, offset, &word, sizeof word)) return word;
  if (!usable() || !rank_ || !channel().mapped) return std::nullopt;
  const auto in_reach = [&] {
    const PageState::Value state = table_.state(page);
    return state == PageState::writable || (PageState::is_lent(state) && channel().borrows);
  };
  if (!in_reach()) return std::nullopt;
  // If the page left meanwhile, the word is its last here, or the zero of a hole.
  word = word_in_file(page, offset).value_or(0);
  return word != 0 && in_reach() ? std::optional{word} : std::nullopt;
}

std::optional<std::uint64_t> NodeLink::word_in_file(PageId page, std::size_t offset) const {
  const Time deadline = channel().deadline.load(std::memory_order_acquire);
  std::uint64_t word = 0;
  const auto load = [&](std::byte* from) {
    word = std::atomic_ref{*reinterpret_cast<std::uint64_t*>(from + offset)}.load(std::memory_order_acquire);
    return true;
  };
  return view_.read(page, load) && boot_time() < deadline ? std::optional{word} : std::nullopt;
}

// The meetings of a checkpoint or a restore are no beats, so the node keeps its copies through them.
void NodeLink::about_to_make(const Call& call) {
  const auto* barrier = std::get_if<call::Barrier>(&call);
  if (barrier != nullptr && barrier->purpose.kind < Purpose::Kind::checkpoint) about_to_meet();
  if (std::holds_alternative<call::Unlock>(call) && !inherited() &&
      channel().unmaps.at_unlock.exchange(false))
    about_to_meet();
}

NodeLink::~NodeLink() {
  closing_ = true;
  // Unlike close, this reaches the node even while a child of fork has the socket too.
  ::shutdown(socket(), SHUT_RDWR);
  watcher_.join();
}

bool NodeLink::has_its_files() const {
  return role_ == Role::heir ||
         (doorbell_mark_.intact() && std::ranges::all_of(other_marks_, &FileMark::intact));
}

void NodeLink::watch() {
  // The node sends nothing after its welcome, so anything to read is the end.
  std::array wanted{pollfd{.fd = socket(), .events = POLLIN}, pollfd{.fd = view_.fd(), .events = POLLIN}};
  bool has_files = true;
  for (;;) {
    const bool woken = ::poll(wanted.data(), wanted.size(), look_round_ms) > 0;
    has_files = has_its_files();
    if (!has_files || (woken && wanted[0].revents != 0)) break;
    if (woken) view_.serve();
    if (!woken && role_ != Role::heir) exit_if_the_program_has_ended();
  }
  if (closing_) return;
  lost_ = true;
  if (must_end_on_loss()) end();
  if (has_files) view_.close();
  wake_all();
}

void NodeLink::ring() {
  if (relayed_) {
    rings_ = 1;
    futex_wake(rings_);
  } else if (doorbell_mark_.intact()) {
    ::eventfd_write(doorbell_.get(), 1);
  }
}

void NodeLink::relay_rings(const std::function<void()>& begun) {
  relayed_ = true;
  begun();
  for (;; futex_wait(rings_, 0)) {
    if (rings_.exchange(0) != 0) ::eventfd_write(doorbell_.get(), 1);
    if (const auto* const work = errand_.exchange(nullptr)) {
      (*work)();
      ++errands_done_;
      futex_wake(errands_done_);
    }
  }
}

void NodeLink::with_its_files(const std::function<void()>& work) {
  if (!relayed_) return work();
  const std::lock_guard lock{one_errand_};
  const std::uint32_t before = errands_done_;
  errand_ = &work;
  ring();
  while (errands_done_ == before) futex_wait(errands_done_, before);
}

void NodeLink::end() const {
  if (!has_its_files()) end_process(closed_files);
  if (channel().fenced) end_process("it was fenced: ", channel().reason.data());
  end_process("it has lost its node");
}

void NodeLink::wake_all() const {
  for (Slot& slot : channel().slots) slot.wake();
}

void NodeLink::interrupt() {
  if (inherited()) return;
  const int before = errno;
  ++interrupts_;
  wake_all();
  errno = before;
}

Answer NodeLink::call(const Call& call, Timeout timeout) {
  return std::move(call_all({&call, 1}, timeout).front());
}

std::vector<Answer> NodeLink::call_all(std::span<const Call> calls, Timeout timeout) {
  std::vector<Answer> answers(calls.size(), Answer{.outcome = Outcome::unavailable});
  for (const Call& call : calls) about_to_make(call);
  Caller caller{*this, timeout};
  const bool frees_others = calls.size() == 1 && (std::holds_alternative<call::Unlock>(calls[0]) ||
                                                  std::holds_alternative<call::Modify>(calls[0]));
  const Outcome stopped = caller.many(
      calls.size(), frees_others ? Caller::Pool::all : Caller::Pool::common, [](std::size_t) { return true; },
      [&](std::size_t index, Channel::Payload& payload) { return encode_call(calls[index], payload); },
      [&](std::size_t index, Kind kind, const Reply& reply, const Channel::Payload& payload) {
        answers[index] = decode_answer(kind, reply, payload);
        const auto* const made = std::get_if<call::Checkpoint>(&calls[index]);
        if (reply.outcome == Outcome::ok && made != nullptr && made->purpose.kind == Purpose::Kind::restore)
          held_locks::restored();
        return true;
      });
  for (std::size_t index = caller.started(); index < calls.size(); ++index) answers[index].outcome = stopped;
  return answers;
}

Outcome NodeLink::raise_era(Era era) {
  return Caller{*this, patience_}
      .one([&](Channel::Payload& payload) {
        return Request{.kind = Kind::raise_era, .length = encode_era(era, payload)};
      })
      .outcome;
}

std::optional<Era> NodeLink::era() {
  std::optional<Era> era;
  Caller{*this, patience_}.one([](Channel::Payload&) { return Request{.kind = Kind::era}; },
                               [&](const Channel::Payload& payload) { era = decode_era(payload); });
  return era;
}

Outcome NodeLink::join(const Membership& membership) {
  const bool was_rank = rank_.exchange(true);
  shares_node_ = std::ranges::count(membership.nodes, node()) > 1;
  const Reply reply = Caller{*this, patience_}.one(
      [&](Channel::Payload& payload) { return encode_join(membership, payload); });
  if (reply.outcome != Outcome::ok) rank_ = was_rank;
  return reply.outcome;
}

std::optional<RankReport> NodeLink::report(std::uint32_t attempt, std::uint32_t rank) {
  std::optional<RankReport> report;
  Caller{*this, patience_}.one(
      [&](Channel::Payload&) { return Request{.kind = Kind::report, .length = rank, .value = attempt}; },
      [&](const Channel::Payload& payload) { report = decode_report(payload); });
  return report;
}

Reply NodeLink::ask_counter(std::string_view name, Timeout timeout) {
  return Caller{*this, timeout}.one([&](Channel::Payload& payload) {
    return Request{.kind = Kind::counter, .length = encode_text(name, payload)};
  });
}

std::optional<std::uint64_t> NodeLink::counter(std::string_view name) {
  const Reply reply = ask_counter(name, patience_);
  return reply.outcome == Outcome::ok ? std::optional{reply.value} : std::nullopt;
}

}  // namespace fdsm
