#include "client/connection/family.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <boost/container_hash/hash.hpp>
#include <climits>
#include <csignal>

#include "channel/ledger.h"
#include "client/connection/family_file.h"
#include "client/connection/held_locks.h"
#include "client/connection/node_link.h"
#include "system/files.h"
#include "system/robust_mutex.h"
#include "system/unix_socket.h"

namespace fdsm::family {

/// One link. Its thread holds a robust mutex, which the kernel frees at that thread's end, or an exec.
struct Entry {
  pthread_mutex_t held;
  std::atomic<int> thread;  ///< Set last, so the rest is the holder's if this is.
  std::atomic<bool> tied;
  std::atomic<std::uint64_t> node_start;
  std::atomic<std::uint16_t> node;

  [[nodiscard]] bool counts() {
    const int holder = std::atomic_ref{held.__data.__lock}.load() & FUTEX_TID_MASK;
    return holder != 0 && holder == thread;
  }
};

namespace {

/// The node of the family's last mapping or lock.
struct Home {
  std::atomic<std::uint64_t> node_start;
  pid_t pid;
  std::array<char, PATH_MAX> socket;
};

struct Record {
  Ledger ledger;
  std::uint64_t name;
  std::atomic<bool> stores_unseen;  ///< Some member's stores are not in the ledger.
  std::atomic<Time> orphaned;       ///< Names the latest stores whose node was found to have gone.
  Home home;
  std::atomic<std::size_t> used;
  std::array<Entry, 16384> entries;

  [[nodiscard]] std::span<Entry> in_use() {
    return std::span{entries}.first(std::min(used.load(), entries.size()));
  }
};

constinit std::mutex finding;
constinit std::atomic<Record*> record{nullptr};  ///< Never unmapped while the process may have links.
constinit FileMark file;
constinit std::atomic<Time> answered;      ///< The latest stores that this process has had an answer for.
constinit std::atomic<unsigned> links{0};  ///< Its parent's count too, in a child of fork.

constinit std::atomic<pid_t> worker{0};  ///< This process, if it serves its parent.
constinit std::atomic<pid_t> master{0};
constinit std::atomic<bool> between_tasks{false};  ///< That worker has detached its last handle.

/// One process since the machine started, through any exec. Without /proc, only the pid tells.
struct Identity {
  pid_t pid = 0;
  std::size_t hash = 0;

  [[nodiscard]] static Identity own() {
    constexpr int fields_before_start = 20;
    Identity identity{::getpid(), static_cast<std::size_t>(::getpid())};
    const std::string status = read_file("/proc/self/stat").value_or("");
    struct stat space{};
    if (status.empty() || ::stat("/proc/self/ns/pid", &space) != 0) return identity;
    std::size_t at = status.rfind(')');
    for (int field = 0; field < fields_before_start; ++field) at = status.find(' ', at) + 1;
    boost::hash_combine(identity.hash, space.st_ino);
    boost::hash_combine(identity.hash, status.substr(at, status.find(' ', at) - at));
    return identity;
  }
};

constinit Identity identity;                   ///< This process, while it has a record.
constinit std::atomic<pid_t> has_attached{0};  ///< This process, if the program has had a handle in it.

/// The ledger's entries are shared by pids that are far apart, or in different namespaces.
std::uint64_t told_of(Time loss) {
  std::size_t hash = identity.hash;
  boost::hash_combine(hash, (loss - Time{}).count());
  return hash;
}

/// Every member is told for itself, since any may act on what its relatives have stored.
bool has_missed_a_loss() { return record.load()->ledger.lost.load() > answered.load(); }

/// For the process's next program.
void note_what_was_told() {
  Ledger& ledger = record.load()->ledger;
  if (const Time loss = ledger.lost; loss != Time{} && loss <= answered.load())
    ledger.of(identity.pid).told = told_of(loss);
}

bool has_stores() { return record.load()->ledger.open() || record.load()->stores_unseen; }

void leave() {
  if (descriptor() >= 0) ::close(descriptor());
  file = {};
  record = nullptr;
}

/// It answers for those children, so it stays in their family while it has any.
constinit std::atomic<bool> has_forked{false};
[[maybe_unused]] const int sees_forks = ::pthread_atfork(
    [] {
      if (links != 0) has_forked = true;
    },
    nullptr, nullptr);

[[maybe_unused]] const bool passes_to_child = run_in_children([] {
  new (&finding) std::mutex;
  if (links == 0) return leave();
  mark_as_member(descriptor());
  identity = Identity::own();
  note_what_was_told();
});

void hold(Fd found) {
  ::fcntl(found.get(), F_SETFD, 0);
  file = FileMark{found.release()};
}

Result<> adopt(Fd found) {
  struct stat status{};
  if (::fstat(found.get(), &status) != 0 || status.st_size != sizeof(Record))
    return fail("this process has used another version of the library before its exec");
  void* const memory =
      map_beyond_lock_limit(nullptr, sizeof(Record), PROT_READ | PROT_WRITE, MAP_SHARED, found.get());
  if (memory == MAP_FAILED) return fail_errno("cannot map the record of this process's family");
  record = static_cast<Record*>(memory);
  hold(std::move(found));
  return {};
}

/// It stays a member through an exec.
void activate(Record& family) { family.ledger.of(::getpid()).active = true; }

bool is_attached_only_to(Record& family, std::uint64_t node_start) {
  const auto elsewhere = [&](Entry& entry) { return entry.counts() && entry.node_start != node_start; };
  return std::ranges::any_of(family.in_use(), &Entry::counts) &&
         std::ranges::none_of(family.in_use(), elsewhere);
}

void end_visit() {
  Record* const visited = record;
  leave();
  ::munmap(visited, sizeof(Record));
}

bool visit_parent(std::uint64_t node_start) {
  if (worker != ::getpid() || !adopt(parents_file(master))) return false;
  if (!is_attached_only_to(*record, node_start)) return end_visit(), false;
  // Earlier losses are the parent's to hear of.
  raise_to(answered, record.load()->ledger.lost);
  return true;
}

/// Under `finding`.
Result<> find(Fd offered, std::uint64_t node_start) {
  // A worker with nothing left to answer for chooses anew, since its next task may be on another node.
  if (between_tasks.exchange(false) && links == 0 && record != nullptr) {
    offered = {};
    end_visit();
  }
  if (record != nullptr) {
    std::uint64_t name = 0;
    if (descriptor() < 0 && ::pread(offered.get(), &name, sizeof name, offsetof(Record, name)) > 0 &&
        name == record.load()->name)
      hold(std::move(offered));
    return {};
  }
  identity = Identity::own();
  std::array files{Fd{kept_by_exec()}, std::move(offered)};
  for (Fd& found : files) {
    if (!found) continue;
    FDSM_TRY(adopt(std::move(found)));
    Record& family = *record;
    const Ledger::Process& own = family.ledger.of(identity.pid);
    if (own.active) {
      if (const Time loss = family.ledger.lost; own.told == told_of(loss)) raise_to(answered, loss);
      return {};
    }
    leave();
  }
  if (visit_parent(node_start)) return {};
  auto fresh = create_memory_file(file_name, sizeof(Record));
  FDSM_TRY(fresh);
  FDSM_TRY(adopt(std::move(*fresh)));
  record.load()->name = random_name();
  return {};
}

Entry* take_entry(Record& family) {
  for (Entry& entry : family.in_use()) {
    if (entry.thread != 0 && ::pthread_mutex_trylock(&entry.held) == EOWNERDEAD)
      return ::pthread_mutex_consistent(&entry.held), &entry;
  }
  const std::size_t index = family.used++;
  if (index >= family.entries.size()) return nullptr;
  make_robust(family.entries[index].held);
  ::pthread_mutex_lock(&family.entries[index].held);
  return &family.entries[index];
}

void move_home(Home& home, const NodeLink& link) {
  if (home.node_start == link.node_start()) return;
  home.pid = link.node_pid();
  home.socket[link.socket_path().native().copy(home.socket.data(), home.socket.size() - 1)] = '\0';
  home.node_start = link.node_start();
}

/// `link` leads to another start of a node.
bool has_ended(const Home& home, const NodeLink& link) {
  const auto address = UnixAddress::of(home.socket.data());
  if (link.socket_path() == home.socket.data() || !address) return true;
  const Fd probe{::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)};
  if (::connect(probe.get(), address->get(), address->size()) == 0 || errno == EAGAIN) return false;
  // After setuid, or a change to the folder, a live one is out of reach too.
  return errno == ECONNREFUSED || home.pid == 0 || (::kill(home.pid, 0) != 0 && errno == ESRCH);
}

/// The family's stores have lost their node. Those that are not in the ledger get a name there.
void note_orphans(Record& family) {
  if (family.stores_unseen) raise_to(family.ledger.stored, family.ledger.settled.load() + Duration{1});
  raise_to(family.orphaned, family.ledger.stored);
}

tl::unexpected<Error> refuse(const std::string& cause, const std::string& remedy) {
  return fail(cause +
              ". A process that maps the block or takes locks has all its handles on one node, and so have "
              "the children that it forks while attached; " +
              remedy);
}

}  // namespace

Member::~Member() {
  if (!counted_) return;
  const std::lock_guard lock{finding};
  --links;
}

Result<> Member::enter(Fd offered) {
  std::unique_lock lock{finding};
  // Closing any descriptor of the file takes the mark away, so this comes first.
  FDSM_TRY(find(std::move(offered), link_.node_start()));
  ++links;
  counted_ = true;
  lock.unlock();
  mark_as_member(descriptor());
  Record& family = *record;
  // Twice, so that one which is sure to be refused does not get another's lock refused meanwhile.
  FDSM_TRY(check_others());
  entry_ = take_entry(family);
  if (entry_ == nullptr) return fail("this process and its forked children have 16,384 handles already");
  entry_->tied = false;
  entry_->node_start = link_.node_start();
  entry_->node = raw(link_.node());
  entry_->thread = ::gettid();
  FDSM_TRY(check_others());
  // Each member tells the node for itself, since any may be the first that it hears from, and have no file.
  if (family.orphaned.load() > family.ledger.settled.load()) {
    link_.channel().came_after_loss = true;
    move_home(family.home, link_);
  }
  stored_before_ = family.ledger.stored;
  const std::array token{Enclosure::ledger};
  if (const std::array files{descriptor()}; files[0] >= 0)
    FDSM_TRY(send_with_files(link_.socket(), std::as_bytes(std::span{token}), files));
  // A child has its hidden handle whether or not it has any use for the block. If it stores, its node
  // activates it.
  lock.lock();
  if (link_.role() != NodeLink::Role::heir || !link_.channel().seen_by_node) activate(family);
  if (link_.role() != NodeLink::Role::heir) has_attached = identity.pid;
  link_.channel().own_pid = identity.pid;
  link_.channel().family_name = family.name;
  link_.channel().process_name = process_name();
  return {};
}

Result<> Member::check_others() {
  Record& family = *record;
  for (Entry& other : family.in_use()) {
    if (other.counts() && other.tied && other.node_start != link_.node_start()) {
      return refuse("this process or its family uses the node at " + std::string{family.home.socket.data()},
                    "attach there, or fork before attaching");
    }
  }
  // Afterwards, since a member's stores are noted before it ends.
  if (!has_stores() || family.home.node_start == link_.node_start()) return {};
  if (has_ended(family.home, link_)) return note_orphans(family), Result<>{};
  return refuse("this process or its family has unconfirmed stores on the node at " +
                    std::string{family.home.socket.data()},
                "attach there and detach first");
}

// Each side shows itself before it looks for the other.
Result<> Member::tie() {
  // A link that is lost has left its entry, and no call on it succeeds.
  if (tied_ || !link_.usable()) return {};
  const std::lock_guard lock{mutex_};
  if (tied_) return {};
  entry_->tied = true;
  for (Entry& other : record.load()->in_use()) {
    if (!other.counts() || other.node_start == link_.node_start()) continue;
    entry_->tied = false;
    return refuse("this process or its family has a handle on node " + std::to_string(other.node) +
                      " of this or another cluster too",
                  "detach that one, or fork before attaching");
  }
  move_home(record.load()->home, link_);
  tied_ = true;
  return {};
}

void Member::will_map() const {
  if (!link_.is_rank() && link_.channel().has_ledger) return;
  record.load()->stores_unseen = true;
  if (link_.is_rank()) activate(*record);
}

void Member::detached() const {
  link_.channel().detached = true;
  if (siginfo_t child{}; has_forked && ::waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT) != 0)
    has_forked = false;
  between_tasks = worker == ::getpid() && links == 1 && !has_forked;
  raise_to(record.load()->ledger.settled, stored_before_);
  const auto ties = [this](Entry& other) { return &other != entry_ && other.counts() && other.tied; };
  if (std::ranges::none_of(record.load()->in_use(), ties)) record.load()->stores_unseen = false;
}

void Member::catch_up() const {
  if (held_locks::any_lost()) link_.channel().fence("it has lost a lock that it took through another handle");
  fence_if_behind();
}

bool Member::fence_if_behind() const {
  if (!counted_ || !has_missed_a_loss()) return false;
  raise_to(link_.channel().lost, record.load()->ledger.lost);
  link_.channel().fence("its family lost stores that it had not synced");
  return true;
}

bool Member::owes_answer() const {
  return has_stores() || has_missed_a_loss() || link_.channel().lost.load() > answered.load();
}

bool Member::has_lost_stores() const {
  const Ledger& ledger = record.load()->ledger;
  return link_.channel().came_after_loss || ledger.lost.load() > ledger.settled.load();
}

const char* creditor(const NodeLink* mapper) {
  Record* const family = record;
  if (family == nullptr || identity.pid != ::getpid() || (between_tasks && links == 0)) return nullptr;
  const bool answers = has_attached == identity.pid || (mapper != nullptr && mapper->channel().has_stored);
  return answers && (has_stores() || has_missed_a_loss()) ? family->home.socket.data() : nullptr;
}

void serve_parent(int eldest) {
  master = eldest;
  worker = ::getpid();
}

void settle(Channel& channel, Time stored) {
  if (stored == Time{}) return;
  // First, since a node takes an open ledger with no account for a loss. It may not have been given the file.
  Record* const family = record;
  if (family != nullptr) {
    if (stored == channel.lost.load()) raise_to(family->ledger.lost, stored);
    raise_to(family->ledger.settled, stored);
  }
  raise_to(channel.confirmed, stored);
  raise_to(answered, stored);
  if (family != nullptr) note_what_was_told();
}

std::optional<std::string> home_socket() {
  Record* const family = record;
  const auto ties = [](Entry& entry) { return entry.counts() && entry.tied; };
  if (family == nullptr || std::ranges::none_of(family->in_use(), ties)) return std::nullopt;
  return family->home.socket.data();
}

int descriptor() { return file.intact() ? file.fd() : -1; }

}  // namespace fdsm::family
