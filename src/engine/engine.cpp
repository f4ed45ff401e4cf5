#include "engine/engine.h"

#include <functional>

#include "calls/lock_tables.h"
#include "calls/processes.h"
#include "core/messages/runs.h"
#include "core/overloaded.h"
#include "core/planted.h"
#include "in_memory/in_memory.h"
#include "keeping/steward.h"
#include "prefetch/prefetcher.h"

namespace fdsm {
namespace {

template <class Part, class Kind>
concept Handles = requires(Part part, Peer from, Kind message) { part.on(from, std::move(message)); };

}  // namespace

struct Engine::Parts {
  Parts(Context shared, const Recovered& recovered, const AdvisorMaker& make_advisor)
      : context(std::move(shared)),
        keeper(context, links, directory, recovered),
        advisor(make_advisor ? make_advisor(advice) : make_prefetcher()) {
    coherence.listen_to(*advisor);
    exchange.before_logged_beats = [this](ProcessId process) { advisor->pause(process, false); };
    tenancies.add(saver);
    tenancies.add(coherence);
    tenancies.add(lock_tables);
    tenancies.add(locks);
  }

  Context context;
  Links links{context};
  Directory directory{context};
  Finder finder{context, links, directory, keeper};
  Keeper keeper;
  Steward steward{context, links, directory, finder, keeper, tenancies};
  Tenancies tenancies{context, links, directory, finder};
  Saver saver{context, links, tenancies};
  Meetings meetings{context, links};
  RollCall roll_call{context, links, meetings};
  Inquiries inquiries{context, links, directory, finder};
  Stocktaking stocktaking{context, links, directory, finder, tenancies, keeper, coherence};
  Recollection recollection{context, links, directory, finder, keeper};
  Flushes flushes{context, links, directory, finder, keeper, coherence};
  Urges urges{context, links, directory, coherence};
  Advice advice{context, coherence};
  std::unique_ptr<Advisor> advisor;
  Processes processes{context,   coherence,   exchange,    *advisor,     locks,   meetings,  roll_call,
                      inquiries, stocktaking, checkpoints, recollection, flushes, tenancies, urges};
  InMemory in_memory{context, links, tenancies, coherence};
  Checkpoints checkpoints{context, coherence, meetings, processes, in_memory};
  Coherence coherence{context, links, tenancies, saver, keeper, processes};
  Exchange exchange{context, coherence};
  LockTables lock_tables{context, links, tenancies, saver, keeper};
  Locks locks{context, links, tenancies, processes};

  struct Invocation {
    ProcessId process{};
    CallId id{};
    Call call;
  };
  struct Fault {
    ProcessId process{};
    PageId page{};
    Access access{};
  };
  std::vector<Batch> batches;
  std::vector<std::variant<Invocation, Fault, std::function<void()>>> inputs;
  Time next_tick{};
  bool ranks_have_met = false;               ///< Without this node, since the last turn.
  std::optional<std::uint64_t> last_stores;  ///< A mark for Frames::saved().
  std::optional<Answer> others_saved;

  std::unique_ptr<Advisor> make_prefetcher() {
    return std::make_unique<Prefetcher>(advice,
                                        Pushes{[this](ProcessId process, PageId page, Access access) {
                                                 exchange.foreseen(process, page, access);
                                               },
                                               [this](PageId page) { return exchange.handles(page); },
                                               [this](PageId page) { return exchange.watches(page); },
                                               [this](PageId page) { return exchange.spares(page); }});
  }

  template <class Kind>
  [[nodiscard]] bool in_range(const Kind& message) const {
    if constexpr (requires { message.shard; }) return raw(message.shard) < context.layout.shards();
    if constexpr (requires { message.page; }) return raw(message.page) < context.layout.pages();
    if constexpr (requires { message.subject; }) return raw(message.subject.page) < context.layout.pages();
    return true;
  }

  /// Each kind of message goes to the one part that has a handler for it.
  template <class Kind>
  void dispatch(Peer from, Kind message) {
    const auto offer = [&]<class... Part>(Part&... parts) {
      static_assert((Handles<Part&, Kind> + ...) == 1, "each kind of message needs exactly one handler");
      const auto hand = [&]<class One>(One& part) {
        if constexpr (Handles<One&, Kind>) part.on(from, std::move(message));
      };
      (hand(parts), ...);
    };
    offer(coherence, exchange, keeper, steward, tenancies, saver, locks, lock_tables, meetings, roll_call,
          inquiries, stocktaking, flushes, recollection, finder, links, in_memory.depot,
          in_memory.consignment, in_memory.search, in_memory.retrieval);
  }
  void dispatch(Peer from, const msg::Save& save) {
    if (!keeper.on(from, save)) return;
    for (const ExtentPage& saved : save.extent.pages)
      coherence.on(from, msg::Moved{{saved.page, saved.version.generation}, from, saved.epoch});
  }
  void dispatch(Peer from, msg::Fetched fetched) {
    if (fetched.to_mend) return steward.on(from, fetched);
    keeper.take(fetched);
    recollection.take(from, fetched);
    saver.on(from, std::move(fetched));
  }
  void dispatch(Peer from, msg::Release release) {
    keeper.on(from, release);
    if (release.writer) steward.notice(release.shard);
  }
  void dispatch(Peer from, const msg::Standing& standing) {
    inquiries.on(from, standing);
    if (standing.mended && !seat_of(standing.view.seats, context.self.node))
      keeper.on(from, msg::Open{.shard = standing.shard, .view = standing.view, .mended = true});
  }
  /// The links have seen it already.
  void dispatch(Peer /*from*/, const msg::HostNames& /*names*/) {}
  void dispatch(Peer from, msg::Opened opened) {
    directory.learn(opened.shard, opened.view);
    tenancies.ask_again(opened.shard, from.node);
  }

  bool deliver() {
    std::vector<Delivery> deliveries = links.take_deliveries();
    // Their pages' entries are seldom in the cache. Asked for together, they arrive together.
    for (const Delivery& delivery : deliveries) {
      std::visit(
          [&](const auto& message) {
            if constexpr (requires { message.subject; }) {
              if (in_range(message)) coherence.warm(message.subject.page);
            }
            if constexpr (requires { message.sequels; }) {
              for (const msg::Sequel& sequel : message.sequels) coherence.warm(sequel.page);
            }
          },
          delivery.message);
    }
    for (Delivery& delivery : deliveries) {
      std::visit(
          [&](auto& message) {
            msg::expand(std::move(message), [&]<class Kind>(Kind&& single) {
              if (in_range(single)) return dispatch(delivery.from, std::forward<Kind>(single));
              ++context.counters.messages_refused;
            });
          },
          delivery.message);
    }
    return !deliveries.empty();
  }

  void tick() {
    // Ranks that meet often all wait for any one whose node has its core, so a machine's nodes tick together.
    const Duration pause = std::min<Duration>(context.lease_over(30), std::chrono::milliseconds{50});
    next_tick = coherence.imports().any() ? (context.now / pause + 1) * pause : context.now + pause;
    tenancies.tick();
    keeper.tick();
    steward.tick();
    coherence.tick();
    lock_tables.tick();
    processes.tick();
    meetings.tick();
    roll_call.tick();
    inquiries.tick();
    stocktaking.tick();
    recollection.tick();
    flushes.tick();
    in_memory.tick();
    finder.tick();
    for (const ShardId shard : finder.take_ended()) {
      processes.shard_ended(shard, finder.may_be_lost(shard));
      tenancies.abandon(shard);
    }
    links.tick();
  }

  void turn() {
    links.begin_turn();
    if (std::exchange(ranks_have_met, false)) links.note_ranks_traffic();
    coherence.begin_turn();
    for (Batch& batch : batches) links.receive(std::move(batch));
    batches.clear();
    if (links.missed_time()) return;
    processes.follow_era();
    exchange.catch_up();
    deliver();
    for (auto& input : std::exchange(inputs, {})) {
      std::visit(Overloaded{
                     [&](Invocation& made) { processes.call(made.process, made.id, std::move(made.call)); },
                     [&](const Fault& fault) { processes.fault(fault.process, fault.page, fault.access); },
                     [](const std::function<void()>& action) { action(); },
                 },
                 input);
    }
    // A job may be waiting for the shards of that node's last start.
    const bool peer_restarted = links.take_restart();
    if (peer_restarted) inquiries.ask_again();
    const bool ticking = peer_restarted || context.now >= next_tick;
    if (ticking) tick();

    for (bool busy = true; busy;) {
      busy = processes.advance();
      busy = exchange.advance() || busy;
      context.wake_at(advisor->advance());
      busy = coherence.advance() || busy;
      busy = lock_tables.advance() || busy;
      busy = tenancies.advance() || busy;
      saver.advance();
      flushes.answer_those_done();
      keeper.advance();
      steward.advance();
      busy = deliver() || busy;
    }

    if (ticking) {
      std::vector<LockLimit> limits = locks.limits();
      processes.add_limits(limits);
      for (const ProcessId id : context.ports.programs.file_writers())
        limits.push_back({id, tenancies.hold_off_restores()});
      context.ports.programs.hold_back(std::move(limits));
      tenancies.extend_deadline();
    }
    keeper.commit();
    // The end of a save usually sends copies to the very nodes that lingering messages are for.
    links.hasten(!saver.awaited());
    links.flush({saver.settled(), coherence.local().bundles_settled(), saver.in_doubt()}, keeper.keeping());
  }
};

Engine::Engine(const Settings& settings, std::vector<Host> hosts, Peer self, const Recovered& recovered,
               Ports ports, Time now, std::uint64_t seed, const AdvisorMaker& make_advisor)
    : parts_(std::make_unique<Parts>(Context{settings, Layout{settings.block_pages, settings.founders}, self,
                                             std::move(hosts), ports, now, now, std::mt19937_64{seed}},
                                     recovered, make_advisor)) {}

Engine::~Engine() = default;

Time Engine::run(Time now) {
  Context& context = parts_->context;
  context.now = std::max(context.now, now);
  context.wake = never;
  parts_->turn();
  return std::min(context.wake, parts_->next_tick);
}

void Engine::receive(Batch batch) { parts_->batches.push_back(std::move(batch)); }

void Engine::connection_lost(NodeId node) {
  parts_->inputs.emplace_back([this, node] { parts_->links.connection_lost(node); });
}

void Engine::connection_refused(NodeId node) {
  parts_->inputs.emplace_back([this, node] {
    if (!planted("refusal-unheeded")) parts_->links.connection_refused(node);
  });
}

bool Engine::take_probe(NodeId node) { return parts_->links.take_probe(node); }

void Engine::deputy_answered(DeputyAnswer answer) {
  parts_->inputs.emplace_back([this, answer] { parts_->links.deputy_answered(answer); });
}

void Engine::set_strain(Duration strain) {
  parts_->context.strain = strain;
  parts_->context.reckon_grace();
}

Duration Engine::grace() const { return parts_->context.grace; }

void Engine::set_hosts(std::vector<Host> hosts) {
  if (hosts.size() >= parts_->context.hosts.size()) parts_->context.hosts = std::move(hosts);
  parts_->links.follow_hosts();
  parts_->directory.follow_hosts();
}

void Engine::set_drained(bool drained) { parts_->context.drained = drained; }

void Engine::outlived(Incarnation predecessor) {
  parts_->inputs.emplace_back([this, predecessor] { parts_->links.outlive(predecessor); });
}

void Engine::committed(std::uint64_t ticket) {
  parts_->inputs.emplace_back([this, ticket] { parts_->keeper.committed(ticket); });
}

void Engine::loaded(std::uint64_t token, std::optional<Body> body) {
  parts_->inputs.emplace_back([this, token, body = std::move(body)] { parts_->keeper.loaded(token, body); });
}

void Engine::disk_failed() {
  parts_->inputs.emplace_back([this] { parts_->keeper.disk_failed(); });
}

void Engine::disk_spoilt(Spoilt spoilt) {
  parts_->inputs.emplace_back([this, spoilt = std::move(spoilt)] { parts_->keeper.disk_spoilt(spoilt); });
}

void Engine::disk_resumed() {
  parts_->inputs.emplace_back([this] { parts_->keeper.disk_resumed(); });
}

void Engine::save_stores() {
  parts_->inputs.emplace_back([this] {
    parts_->last_stores = parts_->coherence.frames().save_all();
    static_cast<void>(parts_->processes.make(call::Flush{.of_those_running = true}, parts_->others_saved));
  });
}

bool Engine::others_saved() const { return parts_->others_saved.has_value(); }

bool Engine::stores_saved() const {
  return parts_->last_stores && parts_->coherence.frames().saved(*parts_->last_stores);
}

void Engine::attach(ProcessId process) {
  parts_->inputs.emplace_back([this, process] { parts_->processes.attach(process); });
}

void Engine::relate(ProcessId process, const Kin& kin) {
  parts_->inputs.emplace_back([this, process, kin] { parts_->processes.relate(process, kin); });
}

void Engine::join(ProcessId process, Membership membership) {
  parts_->inputs.emplace_back(
      [this, process, membership = std::move(membership)] { parts_->processes.join(process, membership); });
}

void Engine::map(ProcessId process) {
  parts_->inputs.emplace_back([this, process] { parts_->processes.map(process); });
}

void Engine::detach(ProcessId process, bool synced) {
  parts_->inputs.emplace_back([this, process, synced] { parts_->processes.detach(process, synced); });
}

bool Engine::is_synced(ProcessId process) const { return parts_->processes.is_synced(process); }

void Engine::fault(ProcessId process, PageId page, Access access) {
  parts_->inputs.emplace_back(Parts::Fault{process, page, access});
}

void Engine::prefetch(ProcessId process, PageId first, std::uint64_t pages, Access access) {
  parts_->inputs.emplace_back([=, this] { parts_->processes.prefetch(process, first, pages, access); });
}

void Engine::call(ProcessId process, CallId id, Call call) {
  parts_->inputs.emplace_back(Parts::Invocation{process, id, std::move(call)});
}

void Engine::cancel(CallId id) {
  parts_->inputs.emplace_back([this, id] { parts_->processes.cancel(id); });
}

std::optional<Time> Engine::confirmable() const { return parts_->processes.confirmable(); }

void Engine::confirm(ProcessId process, Time stored) {
  parts_->inputs.emplace_back([this, process, stored] { parts_->processes.confirm(process, stored); });
}

void Engine::raise_era(Era era) {
  Context& context = parts_->context;
  const Era before = context.era;
  context.learn(era);
  if (context.era.ended == before.ended && context.era.exclusive == before.exclusive &&
      context.era.informed == before.informed && context.era.settled == before.settled &&
      context.era.pin == before.pin && context.era.block == before.block &&
      context.era.arrangement == before.arrangement && context.era.rewound == before.rewound &&
      context.era.stopping == before.stopping) {
    return;
  }
  parts_->inputs.emplace_back([this] {
    for (std::size_t node = 0; node < parts_->context.hosts.size(); ++node) {
      if (!parts_->context.hosts[node].lost) parts_->links.ping(static_cast<NodeId>(node));
    }
  });
}

Era Engine::era() const { return parts_->context.era; }

Duration Engine::distance() const { return parts_->context.distance(); }

Time Engine::input_due_by() const { return parts_->context.input_due_by; }

const Counters& Engine::counters() const { return parts_->context.counters; }

void Engine::count_board_meetings(std::uint64_t more) {
  parts_->context.counters.barriers += more;
  parts_->context.counters.board_meetings += more;
  parts_->ranks_have_met = true;
}

std::vector<SlowEdge> Engine::slow_edges() const { return parts_->exchange.slow_edges(); }

std::vector<Contention> Engine::take_contention(std::size_t most) {
  return parts_->coherence.take_contention(most);
}

std::optional<Incarnation> Engine::superseded_by() const { return parts_->links.successor(); }

std::optional<Duration> Engine::missed_time() const { return parts_->links.missed_time(); }

bool Engine::disowned() const { return parts_->links.disowned(); }

std::string Engine::describe() const {
  return parts_->processes.describe() + parts_->locks.describe() + parts_->tenancies.describe() +
         parts_->steward.describe() + parts_->coherence.describe();
}

}  // namespace fdsm
