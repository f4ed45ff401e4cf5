#include "node/programs.h"

#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <csignal>
#include <map>
#include <unordered_map>

#include "channel/encoding.h"
#include "channel/handshake.h"
#include "paging/probe.h"
#include "paging/process_handle.h"
#include "paging/shared_pages.h"
#include "system/poller.h"
#include "system/unix_socket.h"

namespace fdsm {
namespace {

using namespace std::chrono_literals;
using Kind = Request::Kind;
using State = Slot::State;

// Without descriptors to spare, the listener would be readable for ever.
constexpr Duration accept_pause = 100ms;

struct Program {
  ProcessId id{};
  Fd socket;
  ProcessHandle process;
  Region region;
  /// Sent ahead of a request to map, until that arrives.
  Fd offered_userfault;
  int userfault = -1;  ///< Owned by SharedPages.
  bool ever_mapped = false;
  std::optional<std::uint32_t> rank;
  bool ending = false;
  /// A barrier was passed after its caller had given up, so the next one is that same barrier.
  bool barrier_passed = false;
  std::unordered_map<std::size_t, CallId> calls;  ///< By slot.

  [[nodiscard]] Channel& channel() const { return *reinterpret_cast<Channel*>(region.data()); }
  [[nodiscard]] bool maps() const { return userfault >= 0 && channel().mapped; }
  [[nodiscard]] std::string name() const {
    return (rank ? "rank " + std::to_string(*rank) + ", " : "") + "process " + std::to_string(process.pid());
  }
};

struct OpenCall {
  Program* program = nullptr;
  std::size_t slot = 0;
  Request request;
};

class Server final : public ProgramServer {
 public:
  Server(ProgramOptions options, Poller poller)
      : options_(std::move(options)),
        layout_(options_.settings.block_pages, options_.settings.founders),
        poller_(std::move(poller)) {}
  Server(const Server&) = delete;
  Server& operator=(const Server&) = delete;

  ~Server() override {
    for (const auto& [id, program] : programs_) program.channel().deadline = Time{};
    if (listener_) ::unlink(options_.socket_path.c_str());
  }

  Result<> start() {
    // A last message to a process's standard error may find nobody reading.
    (void)std::signal(SIGPIPE, SIG_IGN);
    support_ = probe_paging();
    if (!support_.problem.empty()) note(Severity::warning, support_.problem);
    auto pages = SharedPages::create(
        layout_, support_.shared_copies,
        {.fault = [this](ProcessId id, PageId page, Access access) { engine_->fault(id, page, access); },
         .escaped = [this](ProcessId id, const std::string& why) { escaped(programs_.at(id), why); },
         .deadline = [this](Time deadline) { publish(deadline); },
         .trespassed = [this](ProcessId id) { end(programs_.at(id), outsider_stored); }});
    FDSM_TRY(pages);
    pages_ = std::move(*pages);

    // Every ring is an edge, so the count is never read.
    doorbell_.reset(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (!doorbell_) return fail_errno("cannot create an eventfd");
    FDSM_TRY(poller_.watch(doorbell_.get(), EPOLLIN | EPOLLET, [](std::uint32_t) {}));
    return open_socket();
  }

  Memory& memory() override { return *pages_; }
  void set_engine(Engine& engine) override { engine_ = &engine; }
  [[nodiscard]] int fd() const override { return poller_.fd(); }

  bool poll(bool fd_readable) override {
    if (accept_again_ != never && boot_time() >= accept_again_) {
      accept_again_ = never;
      poller_.change(listener_.get(), EPOLLIN);
    }
    bool worked = fd_readable && poller_.poll(0ns) > 0;
    for (auto& [id, program] : programs_) {
      if (program.channel().collect([&](std::size_t slot) { look_at(program, slot); })) worked = true;
    }
    for (const auto& [id, unlock] : std::exchange(unwanted_locks_, {})) {
      if (programs_.contains(id)) engine_->call(id, CallId{++last_call_}, unlock);
      worked = true;
    }
    return worked;
  }

  void flush() override {
    if (const bool now = engine_->era().exclusive % 2 == 1; std::exchange(exclusive_, now) != now) {
      for (const auto& [id, program] : programs_) restrict_outsider(program);
    }
    for (const auto& [program, slot] : to_wake_) program->channel().slots[slot].wake();
    to_wake_.clear();
  }

  bool may_sleep() override {
    // A process posts and then looks at the flag; the node sets the flag and then looks for posts.
    pages_->table().node_asleep() = true;
    const bool idle = unwanted_locks_.empty() && std::ranges::all_of(programs_, [](const auto& entry) {
                        return entry.second.channel().summary.load() == 0;
                      });
    if (!idle) woke();
    return idle;
  }

  void woke() override { pages_->table().node_asleep().store(false, std::memory_order_relaxed); }
  [[nodiscard]] Time next_timeout() const override { return accept_again_; }

  [[nodiscard]] bool ranks_wait() const override {
    bool any = false;
    for (const auto& [id, program] : programs_) {
      if (!program.rank) continue;
      if (program.calls.empty() && !pages_->faulting(id)) return false;
      any = true;
    }
    return any;
  }

  [[nodiscard]] std::vector<ProgramInfo> programs() const override {
    std::vector<ProgramInfo> list;
    list.reserve(programs_.size());
    for (const auto& [id, program] : programs_) {
      list.push_back({.pid = program.process.pid(), .maps = program.maps(), .rank = program.rank});
    }
    return list;
  }

  void answer(CallId id, Answer answer) override {
    const auto found = calls_.find(id);
    if (found == calls_.end()) return;
    const auto [program, slot, request] = found->second;
    calls_.erase(found);
    program->calls.erase(slot);
    if (reply(*program, slot, encode_answer(request, answer, program->channel().payloads[slot]))) return;
    // The caller was told `unknown` while this node was stalled. Make that true.
    const bool succeeded = answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died;
    const bool granted = succeeded && request.kind == Kind::lock;
    if (granted || (answer.outcome == Outcome::unavailable && request.kind == Kind::unlock)) {
      const LockName name{LockSpace{request.variety}, static_cast<std::uint32_t>(request.value)};
      unwanted_locks_.emplace_back(program->id, call::Unlock{name, granted});
    }
    if (succeeded && request.kind == Kind::barrier) program->barrier_passed = true;
  }

  void hold_back(std::vector<LockLimit> limits) override {
    // The node's deadline may be standing still, and so never publish a limit that has risen.
    if (!std::exchange(limits_, std::move(limits)).empty()) publish(deadline_);
  }

  void fence(ProcessId id, std::string_view reason) override {
    const auto found = programs_.find(id);
    if (found == programs_.end()) return;
    Program& program = found->second;
    if (program.maps() || program.rank) return end(program, reason);
    if (mark_fenced(program, reason))
      note(Severity::warning, "fenced " + program.name() + ": " + std::string(reason));
  }

  void note(Severity severity, std::string text) override {
    if (options_.log) options_.log(severity, std::move(text));
  }

 private:
  // Processes come and go.

  Result<> open_socket() {
    const std::string& path = options_.socket_path;
    const auto address = UnixAddress::of(path);
    FDSM_TRY(address);
    Fd socket{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
    ::unlink(path.c_str());
    // The file takes its mode from the socket, so it is never open to others.
    if (!socket || ::fchmod(socket.get(), 0600) != 0 ||
        ::bind(socket.get(), address->get(), address->size()) != 0 ||
        ::listen(socket.get(), SOMAXCONN) != 0) {
      return fail_errno("cannot listen for programs at " + path);
    }
    listener_ = std::move(socket);
    return poller_.watch(listener_.get(), EPOLLIN, [this](std::uint32_t) { accept(); });
  }

  void accept() {
    Fd socket{::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK)};
    if (!socket) {
      if (errno == EAGAIN || errno == EINTR || errno == ECONNABORTED) return;
      note(Severity::warning, fail_errno("cannot accept a program").value().message);
      poller_.change(listener_.get(), 0);
      accept_again_ = boot_time() + accept_pause;
    } else if (const auto admitted = admit(std::move(socket)); !admitted && admitted.error().code != EPIPE) {
      note(Severity::warning, "turned a program away: " + admitted.error().message);
    }
  }

  Result<> admit(Fd socket) {
    ucred peer{};
    socklen_t size = sizeof peer;
    if (::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0)
      return fail_errno("it has no name");
    if (peer.uid != ::geteuid() && peer.uid != 0)
      return fail("it belongs to user " + std::to_string(peer.uid));
    const auto file = create_memory_file("fdsm-channel", sizeof(Channel));
    FDSM_TRY(file);
    auto region = Region::map(file->get(), sizeof(Channel), PROT_READ | PROT_WRITE);
    FDSM_TRY(region);
    Program fresh{.id = ProcessId{++last_process_},
                  .socket = std::move(socket),
                  .process = ProcessHandle{peer.pid},
                  .region = std::move(*region)};
    fresh.channel().deadline = deadline_;

    const Welcome welcome{.node = raw(options_.node),
                          .block_pages = options_.settings.block_pages,
                          .founders = options_.settings.founders,
                          .lease = options_.settings.lease,
                          .sent_at = boot_time()};
    const std::array files{pages_->block_file(), pages_->table_file(), file->get(), doorbell_.get(),
                           options_.token >= 0 ? options_.token : doorbell_.get()};
    FDSM_TRY(send_with_files(fresh.socket.get(), std::as_bytes(std::span{&welcome, 1}), files));

    Program& program = programs_.emplace(fresh.id, std::move(fresh)).first->second;
    engine_->attach(program.id);
    auto watched = poller_.watch(program.socket.get(), EPOLLIN, [&](std::uint32_t) {
      if (!read_socket(program)) hung_up(program);
    });
    // The socket alone would not do: a child of fork keeps it open.
    if (watched && program.process.fd() >= 0) {
      watched = poller_.watch(program.process.fd(), EPOLLIN, [&](std::uint32_t) { remove(program); });
    }
    if (!watched) remove(program);
    return watched;
  }

  /// False once the process has closed its end.
  static bool read_socket(Program& program) {
    for (;;) {
      std::byte ignored{};
      auto received = receive_with_files(program.socket.get(), {&ignored, 1});
      if (!received) return received.error().code == EAGAIN;
      if (received->length == 0) return false;
      if (!received->files.empty()) program.offered_userfault = std::move(received->files.front());
    }
  }

  void hung_up(Program& program) {
    if (!program.maps() || !pages_->still_mapped(program.id)) return remove(program);
    // Once the node let go of its userfaultfd as well, the process would read zeros.
    end(program, "it closed the library's descriptors with the block mapped");
    if (program.process.fd() < 0) return remove(program);
    poller_.forget(program.socket.get());
  }

  void remove(Program& program) {
    const ProcessId id = program.id;
    stop_mapping(program);
    poller_.forget(program.socket.get());
    if (program.process.fd() >= 0) poller_.forget(program.process.fd());
    for (const auto& [slot, call] : program.calls) calls_.erase(call);
    std::erase_if(to_wake_, [&](const auto& entry) { return entry.first == &program; });
    programs_.erase(id);
    engine_->detach(id);
  }

  void stop_mapping(Program& program) {
    if (program.userfault < 0) return;
    poller_.forget(std::exchange(program.userfault, -1));
    pages_->remove_mapper(program.id);
  }

  // Fencing.

  void publish(Time deadline) {
    deadline_ = deadline;
    for (const auto& [id, program] : programs_) {
      if (!program.channel().fenced && !program.ending)
        program.channel().deadline = deadline_of(id, deadline, limits_);
    }
  }

  /// False if it was fenced before.
  static bool mark_fenced(Program& program, std::string_view reason) {
    Channel& channel = program.channel();
    channel.deadline = Time{};
    if (channel.fenced) return false;
    reason.copy(channel.reason.data(), channel.reason.size() - 1);
    channel.fenced = true;
    return true;
  }

  void end(Program& program, std::string_view reason) {
    if (std::exchange(program.ending, true)) return;
    mark_fenced(program, reason);
    pages_->retire_mapper(program.id);
    const std::string text = "ending " + program.name() + ": " + std::string(reason);
    // Its library ends a process that the node cannot signal, and until then its deadline has passed.
    if (!program.process.kill("fdsm: " + text + "\n")) ::shutdown(program.socket.get(), SHUT_WR);
    note(Severity::warning, text);
  }

  /// The core hears only of stores to pages that the node may not write, and a rank may share the node.
  void restrict_outsider(const Program& program) {
    pages_->set_read_only(program.id, exclusive_ && !program.rank);
  }

  void escaped(Program& program, const std::string& why) {
    poller_.forget(program.userfault);
    if (program.maps()) end(program, why);
  }

  // Requests.

  void look_at(Program& program, std::size_t index) {
    Slot& slot = program.channel().slots[index];
    if (const auto open = program.calls.find(index); open != program.calls.end()) {
      const State state = slot.state;
      if (state == State::cancelling || state == State::abandoned) engine_->cancel(open->second);
      return;
    }
    if (!slot.change(State::posted, State::taken)) return;
    // Copied before it is checked, because the process could still change it.
    const Request request = slot.request;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    if (request.kind == Kind::prefetch) {
      slot.state = State::free;
      return prefetch(program, request);
    }
    Channel::Payload& payload = program.channel().payloads[index];
    const auto served = serve(program, index, request, payload);
    if (!served) {
      reply(program, index,
            {.outcome = Outcome::invalid, .length = encode_text(served.error().message, payload)});
    } else if (*served) {
      reply(program, index, **served);
    }
  }

  /// Empty if the engine will answer.
  Result<std::optional<Reply>> serve(Program& program, std::size_t slot, const Request& request,
                                     Channel::Payload& payload) {
    if (program.channel().fenced || program.ending) return Reply{.outcome = Outcome::fenced};
    switch (request.kind) {
      case Kind::map:
        return start_mapping(program);
      case Kind::join:
        return join(program, decode_join(request, payload));
      case Kind::raise_era:
        engine_->raise_era(decode_era(payload));
        return Reply{};
      case Kind::era:
        return Reply{.length = encode_era(engine_->era(), payload)};
      case Kind::counter:
        return counter(decode_text(request.length, payload));
      default:
        break;
    }
    if (request.kind == Kind::barrier && std::exchange(program.barrier_passed, false)) return Reply{};
    if (request.kind == Kind::barrier || request.kind == Kind::wait) pages_->note_meeting(program.id);
    auto call = decode_call(request, payload, layout_);
    FDSM_TRY(call);
    const CallId id{++last_call_};
    calls_.emplace(id, OpenCall{&program, slot, request});
    program.calls.emplace(slot, id);
    engine_->call(program.id, id, std::move(*call));
    return std::nullopt;
  }

  /// False if the caller has given up on it.
  bool reply(Program& program, std::size_t index, const Reply& reply) {
    Slot& slot = program.channel().slots[index];
    slot.reply = reply;
    if (slot.change(State::taken, State::answered) || slot.change(State::cancelling, State::answered)) {
      to_wake_.emplace_back(&program, index);
      return true;
    }
    slot.state = State::free;
    return false;
  }

  void prefetch(const Program& program, const Request& request) {
    if (program.ending || !layout_.in_block(request.page) || request.value == 0) return;
    engine_->prefetch(program.id, request.page,
                      std::min(request.value, layout_.block_pages() - raw(request.page)),
                      request.variety == raw(Access::write) ? Access::write : Access::read);
  }

  Result<Reply> start_mapping(Program& program) {
    if (!support_.problem.empty()) return fail(support_.problem);
    read_socket(program);
    Fd offered = std::move(program.offered_userfault);
    std::error_code ignored;
    if (std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(offered.get()), ignored) !=
            "anon_inode:[userfaultfd]" ||
        ::fcntl(offered.get(), F_SETFL, O_NONBLOCK) != 0) {
      return fail("the node did not get the process's userfaultfd; it may have run out of descriptors");
    }
    stop_mapping(program);  // An earlier attempt may have timed out.
    FDSM_TRY(poller_.watch(offered.get(), EPOLLIN,
                           [this, id = program.id](std::uint32_t) { pages_->read_faults(id); }));
    program.userfault = offered.get();
    pages_->add_mapper(program.id, program.process.pid(), Userfault{std::move(offered), block_address});
    restrict_outsider(program);
    if (!std::exchange(program.ever_mapped, true)) engine_->map(program.id);
    return Reply{};
  }

  Result<Reply> join(Program& program, Result<Membership> membership) {
    FDSM_TRY(membership);
    if (program.rank) return fail("this process is a rank already");
    if (const NodeId node = membership->nodes[membership->rank]; node != options_.node) {
      return fail("rank " + std::to_string(membership->rank) + " belongs on node " +
                  std::to_string(raw(node)) + ", but has attached to node " +
                  std::to_string(raw(options_.node)));
    }
    program.rank = membership->rank;
    engine_->join(program.id, std::move(*membership));
    return Reply{};
  }

  [[nodiscard]] Result<Reply> counter(const std::string& wanted) const {
#define FDSM_MATCH(name, help) \
  if (wanted == #name) return Reply{.value = engine_->counters().name};
    FDSM_COUNTERS(FDSM_MATCH)
#undef FDSM_MATCH
    if (const auto value = options_.counter ? options_.counter(wanted) : std::nullopt)
      return Reply{.value = *value};
    return fail("the node has no counter named \"" + wanted.substr(0, 100) + "\"");
  }

  ProgramOptions options_;
  Layout layout_;
  Poller poller_;
  PagingSupport support_;
  std::unique_ptr<SharedPages> pages_;
  Engine* engine_ = nullptr;
  Fd listener_;
  Fd doorbell_;
  Time accept_again_ = never;
  Time deadline_{};
  std::vector<LockLimit> limits_;
  bool exclusive_ = false;  ///< A job that restores is running.

  std::map<ProcessId, Program> programs_;
  std::unordered_map<CallId, OpenCall> calls_;
  std::vector<std::pair<Program*, std::size_t>> to_wake_;
  std::vector<std::pair<ProcessId, call::Unlock>> unwanted_locks_;
  std::uint64_t last_process_ = 0;
  std::uint64_t last_call_ = 0;
};

}  // namespace

tl::expected<std::unique_ptr<ProgramServer>, std::string> ProgramServer::listen(ProgramOptions options) {
  auto poller = Poller::create();
  if (!poller) return tl::make_unexpected(poller.error().message);
  auto server = std::make_unique<Server>(std::move(options), std::move(*poller));
  if (const auto started = server->start(); !started) return tl::make_unexpected(started.error().message);
  return server;
}

}  // namespace fdsm
