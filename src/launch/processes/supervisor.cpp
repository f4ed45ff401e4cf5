#include "launch/processes/supervisor.h"

#include <sys/eventfd.h>

#include <csignal>

#include "launch/processes/installation.h"
#include "launch/slurm/slurm.h"
#include "launch/story.h"
#include "record/placement.h"

namespace fdsm::launch {

Result<std::unique_ptr<Supervisor>> Supervisor::start(const Site& site, const Program& program,
                                                      bool restart_nodes, Guardian& guardian) {
  auto poller = Poller::create();
  FDSM_TRY(poller);
  auto supervisor = std::make_unique<Supervisor>(site, program, restart_nodes, guardian, std::move(*poller));
  FDSM_TRY(supervisor->listen());
  supervisor->thread_ = std::thread{&Supervisor::serve, supervisor.get()};
  supervisor->on_own_thread([&] { supervisor->nodes_.start(site.nodes); });
  return supervisor;
}

Supervisor::Supervisor(const Site& site, const Program& program, bool restart_nodes, Guardian& guardian,
                       Poller poller)
    : site_(site),
      poller_(std::move(poller)),
      nodes_(site, poller_, {.restart = restart_nodes}),
      ranks_(program, site.folder, poller_, guardian) {}

Supervisor::~Supervisor() {
  if (!thread_.joinable()) return;
  on_own_thread([this] { serving_ = false; });
  thread_.join();
  std::error_code ignored;
  if (Installation::own().is_replaced()) std::filesystem::remove_all(folder_for_library(), ignored);
}

std::filesystem::path Supervisor::folder_for_library() const {
  return site_.folder.root / fmt::format(".fdsm-library-{}", raw(site_.host()));
}

Result<> Supervisor::listen() {
  std::signal(SIGPIPE, SIG_IGN);
  signals_ = take_signals({SIGTSTP});
  doorbell_.reset(::eventfd(0, EFD_CLOEXEC));
  FDSM_TRY(poller_.watch(signals_.get(), EPOLLIN, [this](auto) { on_signal(); }));
  return poller_.watch(doorbell_.get(), EPOLLIN, [this](auto) {
    eventfd_t rings = 0;
    ::eventfd_read(doorbell_.get(), &rings);
    std::unique_lock guard{mutex_};
    std::packaged_task<void()> work = std::move(work_);
    guard.unlock();
    work();
  });
}

void Supervisor::serve() {
  while (serving_) {
    const Duration patience = nodes_.tend();
    // A rank that is not attached at the moment would go on with a node that has forgotten its calls.
    for (const auto& [node, deaths] : deaths_before_ranks_) {
      if (nodes_.deaths(node) != deaths) ranks_.kill_those_on(node);
    }
    publish();
    poller_.poll(patience);
  }
  // The kernel would kill them as soon as this thread ends.
  ranks_.kill_all();
  nodes_.stop();
}

void Supervisor::on_signal() {
  const int number = next_signal(signals_);
  if (number == 0) return;
  if (number == program().stop_on) {
    stop_on_came_ = true;
  } else if (number == SIGUSR1 || number == SIGUSR2) {
    ranks_.signal_all(number);
  } else if (number == SIGTSTP) {
    ranks_.signal_all(SIGSTOP);
    std::raise(SIGSTOP);
    ranks_.signal_all(SIGCONT);
  } else if (stop_signal_ != 0) {
    hurried_ = true;
    ranks_.kill_all();
  } else {
    stop_signal_ = number;
    nodes_.ask_to_stay();
    ranks_.signal_all(number);
    ranks_.signal_all(SIGCONT);
    if (on_stop_) on_stop_();
    publish();
  }
}

void Supervisor::publish() {
  using State = NodeGroup::State;
  Situation now{.up = job::set_of(nodes_.in_state(State::up)),
                .starting = job::set_of(nodes_.in_state(State::starting)),
                .paused = job::set_of(nodes_.in_state(State::paused)),
                .adopted = job::set_of(nodes_.adopted()),
                .ranks_running = ranks_.running() != 0,
                .rank_pids = ranks_.pids(),
                .exits = ranks_.exits(),
                .output_error = ranks_.output_error(),
                .stop_signal = stop_signal_,
                .hurried = hurried_,
                .stop_on_came = stop_on_came_,
                .failure = nodes_.failure().value_or(Error{}).message};
  for (RankExit& end : now.exits)
    end.lost_its_node = nodes_.deaths(end.node) != deaths_before_ranks_[end.node];
  const std::lock_guard guard{mutex_};
  if (now == situation_) return;
  situation_ = std::move(now);
  wakeup_.notify();
}

Situation Supervisor::situation() {
  const std::lock_guard guard{mutex_};
  return situation_;
}

std::vector<std::uint32_t> Supervisor::ranks_here(const std::vector<NodeId>& placement) const {
  const job::NodeSet own = job::set_of(site_.nodes);
  std::vector<std::uint32_t> here;
  for (std::uint32_t rank = 0; rank < placement.size(); ++rank) {
    if (own[raw(placement[rank])]) here.push_back(rank);
  }
  return here;
}

Binding Supervisor::binding_for(const std::vector<NodeId>& placement) const {
  std::vector<NodeId> nodes;
  for (const std::uint32_t rank : ranks_here(placement)) nodes.push_back(placement[rank]);
  if (!program().bind) return {std::vector(nodes.size(), topology_.all())};
  return bind_ranks(topology_, nodes, slurm::masks_of_tasks(), is_full(site_, nodes.size()));
}

job::CoreCounts Supervisor::shares_of_cores(const std::vector<NodeId>& placement) const {
  const Binding binding = binding_for(placement);
  job::CoreCounts counts;
  for (std::size_t local = 0; const std::uint32_t rank : ranks_here(placement))
    counts[rank] = static_cast<std::uint16_t>(binding.ranks[local++].count());
  return counts;
}

Result<> Supervisor::start_ranks(job::Ticket ticket, const std::vector<NodeId>& placement,
                                 const job::CoreCounts& counts, RankInput input) {
  // The loader comes from the same installation as its library.
  if (input.command.empty()) {
    const auto kept = Installation::own().environment(folder_for_library());
    if (kept) std::ranges::copy(*kept, std::back_inserter(input.environment));
    if (!kept) say("fdsm has been replaced, and ranks get the new library: {}", kept.error().message);
  }
  Result<> result;
  on_own_thread([&] {
    ranks_.kill_all();
    ranks_.forget_exits();
    for (const NodeId node : site_.nodes) deaths_before_ranks_[node] = nodes_.deaths(node);
    nodes_.end_unreachable();
    const bool binds = program().bind;
    const Binding binding = binding_for(placement);
    for (const NodeId node : binds ? site_.nodes : std::vector<NodeId>{})
      nodes_.bind(node, binding.nodes.contains(node) ? binding.nodes.at(node) : topology_.all());
    const std::vector<std::uint32_t> here = ranks_here(placement);
    std::vector<std::size_t> due;
    for (const std::uint32_t rank : here) due.push_back(counts.at(rank));
    const std::vector<RankCores> given = keep_counts(topology_, binding.ranks, due);
    for (std::uint32_t local = 0; local < here.size() && result && stop_signal_ == 0; ++local) {
      ticket.rank = here[local];
      RankInput own = std::exchange(
          input, {.standard = null_device(), .environment = input.environment, .command = input.command});
      std::ranges::copy(given[local].environment, std::back_inserter(own.environment));
      result = ranks_.start(ticket, local, placement[ticket.rank], own, given[local].cores,
                            binds && crowds_cores(site_));
    }
  });
  return result;
}

void Supervisor::start_stand_in(const job::Ticket& ticket, NodeId node) {
  on_own_thread([&] { ranks_.start_stand_in(ticket, node); });
}

void Supervisor::on_stop(std::function<void()> handler) {
  on_own_thread([&] { on_stop_ = std::move(handler); });
}

void Supervisor::kill_ranks() {
  on_own_thread([this] { ranks_.kill_all(); });
}

void Supervisor::await_no_ranks(Duration patience) {
  const Time deadline = boot_time() + patience;
  for (auto seen = wakeup_.count(); situation().ranks_running && boot_time() < deadline;
       seen = wakeup_.count())
    wakeup_.await(seen, deadline - boot_time());
}

void Supervisor::on_own_thread(const std::function<void()>& work) {
  std::unique_lock guard{mutex_};
  work_ = std::packaged_task<void()>{[&] {
    work();
    publish();
  }};
  std::future<void> done = work_.get_future();
  guard.unlock();
  ::eventfd_write(doorbell_.get(), 1);
  done.get();
}

}  // namespace fdsm::launch
