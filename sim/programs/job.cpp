#include "programs/job.h"

#include <algorithm>

#include "programs/steps.h"
#include "programs/sums.h"

namespace fdsm::sim {

Job::Job(Cluster& cluster, Duration beat, std::uint64_t steps, bool ranks_fail)
    : cluster_(cluster),
      world_(cluster.world()),
      random_(world_.random),
      beat_(beat),
      steps_(steps),
      ranks_fail_(ranks_fail),
      subcycles_(random_.one_of({1, 2, 6, cluster.size() > 16 ? 6 : 16})),
      rank_count_(cluster.size() > 16 ? cluster.size() : random_.between(1, 6)),
      cells_(rank_count_ * random_.between(1, 3)),
      slots_a_page_(random_.one_of({1, 1, 2, 5, 64})),
      page_stride_(random_.one_of({1, 7})),
      checkpoint_every_(random_.one_of({1, 1, 2, 3})),
      regret_at_(random_.below(3 * steps)),
      neighbour_waits_(random_.percent(40)),
      uses_locks_(random_.percent(60)),
      impatient_(random_.percent(20)),
      strict_(random_.percent(15)),
      overlap_percent_(random_.one_of({0, 50, 100, 100})),
      offers_a_step_(random_.one_of({0, 0, 0, 1, 12})),
      max_lost_(beat * random_.one_of({2, 5, 1000})),
      has_workers_(random_.percent(30)),
      stops_(ranks_fail && random_.percent(25)),
      serial_(steps * subcycles_ + 1, std::vector<std::uint64_t>(cells_)) {
  for (std::size_t cycle = 1; cycle < serial_.size(); ++cycle) {
    const auto& old = serial_[cycle - 1];
    for (std::size_t at = 0; at < cells_; ++at) {
      serial_[cycle][at] =
          scramble(1 + at + old[(at + cells_ - 1) % cells_] + 3 * old[at] + 5 * old[(at + 1) % cells_]) >> 32;
    }
  }
  supervise();
}

void Job::rely_on_steps() {
  relies_on_steps_ = true;
  memory_policy_ = random_.percent(80) ? MemoryPolicy::every_step : MemoryPolicy::paced;
  kills_left_ = random_.one_of({2, 8});
  offers_a_step_ = random_.one_of({1, 1, 3});
  checkpoint_every_ = random_.one_of({4, 9, 1000});
  sums_a_step_ = std::min<std::uint64_t>(sums_a_step_, 1);
  max_lost_ = beat_ * random_.one_of({20, 1000});
  strict_ = strict_ && random_.percent(20);
  has_tickers_ = random_.percent(50);
  if (!has_tickers_ && random_.percent(70)) stray_percent_ = 0;
  interior_.leave_out(shared_pages());
}

void Job::keep_ranks_waiting(std::function<Duration(Machine&)> on_long_wait) {
  on_long_wait_ = std::move(on_long_wait);
  long_waits_left_ = ranks_fail_ ? random_.one_of({1, 2, 4}) : 0;
  is_dumped_ = random_.percent(50);
}

Address Job::address_of(std::size_t slot) const {
  const std::uint64_t pages = cluster_.layout().block_pages();
  const std::uint64_t nth = slot / slots_a_page_;
  return {PageId{nth * page_stride_ % pages}, nth / pages * slots_a_page_ + slot % slots_a_page_};
}

std::set<PageId> Job::shared_pages() const {
  const Address last = relies_on_steps_ ? clock(rank_count_ - 1) : twin(1);
  std::set<PageId> pages{last.page};
  for (std::size_t slot = 0; address_of(slot) != last; ++slot) pages.insert(address_of(slot).page);
  return pages;
}

void Job::supervise() {
  std::size_t done = 0;
  std::size_t alive = 0;
  for (const Rank& rank : ranks_) {
    if (rank.membership.attempt == attempt_) (rank.done ? done : alive) += rank.done || rank.process.alive();
  }
  if (finished_) return;
  Machine* machine = cluster_.any_up();
  // A launcher that seems stuck is left running, so that two can race.
  const bool launching =
      launcher_ && launcher_->alive() && world_.now() - launched_at_ < 8 * cluster_.settings().lease;
  if (machine != nullptr && (done == rank_count_ || done + alive < rank_count_) && !launching) {
    launcher_ = &machine->spawn();
    launcher_->start_thread(done == rank_count_ ? conclude(*launcher_, attempt_) : launch(*launcher_));
    launched_at_ = world_.now();
  } else if (machine != nullptr && (outsider_ == nullptr || !outsider_->alive()) && random_.percent(50)) {
    outsider_ = &machine->spawn();
    outsider_->start_thread(is_dumped_ && random_.percent(50) ? dump(*outsider_) : watch(*outsider_));
  }
  if (machine != nullptr && attempt_ != 0 && stops_ && (stopper_ == nullptr || !stopper_->alive())) {
    stopper_ = &machine->spawn();
    stopper_->start_thread(stop(*stopper_));
  }
  world_.after(random_.up_to(beat_), [this] { supervise(); });
}

// As `fdsm stop` and then a launcher would. The next run goes on with the job.
Task Job::stop(Process& launcher) {
  JobRecord record;
  co_await launcher.call(call::Patience{true});
  co_await read_record(launcher, record);
  if (record.state != job::State::running) co_return;
  const job::Event ask = job::AskToStop{record.run};
  if (record.run <= 2 && random_.percent(20)) co_await submit(launcher, record, ask);
  if (record.stop != job::Stop::saved || record.state != job::State::running) co_return;
  world_.count("clean stops");
  stopped_.insert(record.attempt);
  for (Rank& rank : ranks_) {
    if (rank.membership.attempt != record.attempt || !rank.process.alive()) continue;
    world_.require(rank.saves == record.step, "job: rank {} has gone on from the stop at step {}",
                   rank.membership.rank, record.step);
  }
  saved_step_ = std::max(saved_step_, record.step);
  const job::Event end = job::EndRun{record.run, job::stopped_status};
  co_await submit(launcher, record, end);
}

Task Job::conclude(Process& launcher, std::uint32_t attempt) {
  concluded_ = attempt;
  JobRecord record;
  co_await read_record(launcher, record);
  const job::Event finish = job::EndRun{record.run, 0};
  if (record.runs(attempt)) co_await submit(launcher, record, finish);
  finished_ = record.state == job::State::finished;
  // A launcher that was slow has given the attempt up.
  if (!finished_ && attempt == attempt_) co_await launch(launcher);
}

Task Job::launch(Process& launcher) {
  JobRecord record;
  co_await read_record(launcher, record);
  if (record.state == job::State::finished) co_return;
  const job::Event lose = attempt_lost(record);
  if (record.state == job::State::running) co_await submit(launcher, record, lose);
  if (!record.active()) co_await begin_run(launcher, record, strict_);
  const job::Event begin = job_start(record, /*same_job=*/true);
  if (!record.begun) co_await submit(launcher, record, begin);
  co_await begin_attempt(launcher, record);
  if (finished_ || record.attempt < attempt_) co_return;

  attempt_ = record.attempt;
  world_.count("job attempts");
  Membership membership{.attempt = attempt_, .cadence = record.cadence, .memory_policy = memory_policy_};
  membership.cadence.max_lost = max_lost_;
  for (std::size_t index = 0; index < rank_count_; ++index) {
    Machine& home = cluster_.machine(NodeId(index % cluster_.size()));
    membership.nodes.push_back(home.up() && random_.percent(80) ? home.id() : cluster_.any_up()->id());
  }
  for (; membership.rank < rank_count_; ++membership.rank) {
    Process& process = cluster_.machine(membership.nodes[membership.rank]).spawn();
    Rank& rank = ranks_.emplace_back(Rank{process, membership});
    give_lanes(rank, ranks_.size() - 1);
    process.start_thread(run(rank));
  }
}

// A process outside the job may read at any time. It sees some moment of the serial run, once that is
// saved. Beside ranks that lend nothing, its loads would see their dirty pages.
Task Job::watch(Process& outsider) {
  co_await learn_era(outsider);
  if (!strict_ && random_.percent(50)) outsider.map();
  for (int reads = 0; reads < 24; ++reads) {
    if (reads % 12 == 0) co_await outsider.sleep(until_next_beat(world_, beat_));
    const std::size_t at = random_.below(cells_);
    Answer answer;
    if (outsider.maps()) answer.bytes = (co_await outsider.touch(cell(at).page, Access::read)).bytes;
    if (!outsider.maps()) answer = co_await outsider.read(cell(at).page);
    if (answer.outcome != Outcome::ok) continue;
    const std::uint64_t value = word_of(answer.bytes, cell(at).word);
    world_.require(std::ranges::any_of(serial_, [&](const auto& cells) { return cells[at] == value; }),
                   "job: an outsider read {:x}, which cell {} never held", value, at);
    const auto is_it = [value](std::uint64_t found) { return found == value; };
    world_.require(value == 0 || cluster_.witness().disks_with(cell(at), is_it) >= quorum,
                   "job: an outsider read {:x} from cell {}, which three keepers have not synced", value, at);
    co_await outsider.sleep(random_.scaled(2ms));
  }
}

// As `fdsm dump` does. It gets the synced checkpoint's step, whatever has been taken or restored in memory.
Task Job::dump(Process& outsider) {
  JobRecord record;
  co_await read_record(outsider, record);
  if (!record.has_checkpoint || !record.active()) co_return;
  const job::Event pin = job::PinCheckpoint{};
  co_await submit(outsider, record, pin);
  if (record.pinned.checkpoint != record.checkpoint) co_return;
  for (std::size_t at = 0; at < std::min<std::size_t>(cells_, 8); ++at) {
    if (!hurrying_) co_await outsider.sleep(random_.scaled(beat_));
    const Call read = call::ReadPinned{cell(at).page, record.pinned};
    const Answer answer = co_await outsider.call(read);
    if (answer.outcome != Outcome::ok) continue;
    world_.require(word_of(answer.bytes, cell(at).word) == serial_[record.step * subcycles_][at],
                   "job: a dump of step {} has cell {} of another", record.step, at);
    world_.count("cells dumped beside memory checkpoints");
  }
  const job::Event unpin = job::Unpin{record.pinned};
  co_await read_record(outsider, record);
  co_await submit(outsider, record, unpin);
}

Task Job::run(Rank& rank) {
  Process& process = rank.process;
  co_await read_record(process, rank.record);
  if (!rank.record.runs(rank.membership.attempt)) co_return;
  // A rank that has just exited is fenced if the job is closed before its node hears of the exit.
  process.deserves = [this, attempt = rank.membership.attempt](Fence fence) {
    return fence == Fence::attempt_ended &&
           (ranks_fail_ || attempt == concluded_ || stopped_.contains(attempt));
  };
  process.join(rank.membership);
  process.map();
  rank.direct = std::make_unique<FakeDirect>(world_, process, directs_);
  std::uint64_t step = 0;
  co_await restore(rank, step);
  bool regretted = false;
  while (step < steps_) {
    if (!hurrying_) co_await process.sleep(until_next_beat(world_, beat_));
    for (std::uint64_t cycle = step * subcycles_; cycle < (step + 1) * subcycles_; ++cycle)
      co_await subcycle(rank, cycle);
    co_await add_fluxes(rank, ++step);
    co_await add_up(rank, step);
    co_await interior_.advance(process, rank.membership.rank, step);
    if (relies_on_steps_) {
      if (rank.stretch == last_stretch_) makers_[step] = rank.stretch;
      co_await store(rank, signature(rank.membership.rank), rank.stretch);
    }
    rank.ticks = rank.ticker_runs = has_tickers_;
    if (has_tickers_) process.start_thread(tick(rank));
    co_await offer_checkpoints(rank, step);
    for (rank.ticks = false; rank.ticker_runs;) co_await process.sleep(1ms);
    if (has_workers_ && random_.below(rank_count_) == 0) start_worker(rank);
    if (step == regret_at_ && !std::exchange(regretted, true)) {
      co_await restore(rank, step);
    } else if (step % checkpoint_every_ == 0 || step == steps_) {
      co_await checkpoint(rank, step);
    } else {
      co_await meet(rank, {});
    }
  }
  const auto works_for_it = [&](const Rank& worker) {
    return worker.membership.attempt == rank.membership.attempt &&
           worker.membership.rank == rank.membership.rank && worker.process.alive();
  };
  while (std::ranges::any_of(workers_, works_for_it)) co_await process.sleep(10ms);
  // As its launcher would, once it has exited.
  co_await insist(rank, call::AwaitCommit{});
  co_await make(rank, process.call(call::Sync{}));
  rank.done = true;
}

Task Job::subcycle(Rank& rank, std::uint64_t cycle) {
  const Time began = world_.now();
  const std::size_t share = cells_ / rank_count_;
  const std::size_t first = rank.membership.rank * share;
  for (std::size_t at = first + cells_ - 1; at <= first + cells_ + share; ++at) {
    co_await expect(rank, cell(at), serial_[cycle][at % cells_]);
  }
  co_await meet_neighbours(rank, 2 * cycle + 1);
  for (std::size_t at = first; at < first + share; ++at)
    co_await store(rank, cell(at), serial_[cycle + 1][at]);
  co_await meet_neighbours(rank, 2 * cycle + 2);
  // A step's first subcycle may wait for a rank that has missed the beat.
  if (on_wait && cycle % subcycles_ > (neighbour_waits_ ? rank_count_ / 4 : 0))
    on_wait(rank.process.machine().id(), world_.now() - began, false);
}

void Job::start_worker(const Rank& rank) {
  Process& process = rank.process.machine().spawn();
  process.deserves = rank.process.deserves;
  process.start_thread(work(workers_.emplace_back(Rank{process, rank.membership})));
}

// Its section races with its rank's checkpoint or restore, which must not cut it.
Task Job::work(Rank& worker) {
  Process& process = worker.process;
  const LockName name{LockSpace::program, 8};
  process.join(worker.membership);
  co_await make(worker, process.call(call::AwaitCommit{}));
  process.map();
  co_await process.sleep(random_.scaled(2ms));
  Outcome locked{};
  co_await make(worker, process.call(call::Lock{name}), &locked);
  std::uint64_t& latest = sections_[worker.membership.attempt];
  const auto require_latest = [&, section = ++latest] {
    world_.require(section == latest, "locks: a worker stored after its lock was handed on");
  };
  const std::uint64_t before =
      word_of((co_await process.touch(twin(0).page, Access::read)).bytes, twin(0).word);
  // A holder that loses its lock between its stores leaves half a section, and the next must be told.
  std::uint64_t& unfinished = half_sections_[worker.membership.attempt];
  co_await expect(worker, twin(1), before - (locked == Outcome::holder_died ? unfinished : 0));
  co_await store(worker, twin(0), before + 1);
  require_latest();
  ++unfinished;
  co_await process.sleep(random_.scaled(50ms));
  co_await store(worker, twin(1), before + 1);
  require_latest();
  unfinished = 0;
  co_await make(worker, process.call(call::Unlock{name}));
}

Task Job::meet_neighbours(Rank& rank, std::uint64_t phase) {
  const call::Barrier barrier{.site = 1 + static_cast<std::uint32_t>(phase % 2)};
  if (random_.percent(stray_percent_)) rank.process.start_thread(stray(rank));
  if (!neighbour_waits_) co_return co_await meet(rank, barrier);
  const std::size_t self = rank.membership.rank;
  co_await store(rank, flag(self, phase), phase);
  for (const Address neighbour : std::array{flag(self + 1, phase), flag(self + rank_count_ - 1, phase)}) {
    const call::Wait wait{neighbour.page, neighbour.offset(), phase, barrier.site};
    bool over = false;
    co_await rank.direct->wait(wait, over);
    if (!over) co_await insist(rank, wait);
    co_await rank.direct->leave();
  }
}

// Another thread of the rank does what no plan foresees, while the first is at its beat.
Task Job::stray(Rank& rank) {
  co_await rank.process.sleep(random_.scaled(2ms));
  const Address address = cell(random_.below(cells_));
  const Access access = random_.percent(30) ? Access::write : Access::read;
  const Mapped mapped = co_await rank.process.touch(address.page, access);
  if (access == Access::write) rank.process.store(address, word_of(mapped.bytes, address.word));
}

Task Job::add_fluxes(Rank& rank, std::uint64_t step) {
  Process& process = rank.process;
  const LockName name{LockSpace::program, 7};
  if (uses_locks_) co_await insist(rank, call::Lock{name});
  const Mapped before = co_await process.touch(flux().page, uses_locks_ ? Access::read : Access::write);
  if (uses_locks_) co_await process.touch(flux().page, Access::write);
  process.store(flux(), word_of(before.bytes, flux().word) + 1);
  if (uses_locks_) co_await make(rank, process.call(call::Unlock{name}));
  co_await make(rank, process.fetch_add(sum(), 1));
  co_await meet(rank, {});
  co_await expect(rank, flux(), step * rank_count_);
  co_await expect(rank, sum(), step * rank_count_);
}

void Job::give_lanes(Rank& rank, std::size_t index) {
  const auto send = [this](const LaneAddress& to, const LaneNote& note) {
    if (random_.percent(notes_lost_percent_)) return;
    Rank& other = ranks_.at(to.name - 1);
    other.process.later(random_.scaled(random_.percent(2) ? 20ms : 100us),
                        [&other, note] { other.lanes->hear(note); });
  };
  rank.process.desk = std::make_unique<Desk>();
  rank.lanes = std::make_unique<LaneMeetings>(
      *rank.process.desk,
      LaneMeetings::Post{[index] { return LaneAddress{index + 1}; }, [](const LaneAddress&) {}, send,
                         [](const LaneAddress&) {},
                         [this] { return random_.percent(2) ? random_.scaled(20ms) : Duration{}; }},
      cluster_.settings().meetings_a_lap);
}

Task Job::meet_on_lanes(Rank& rank, const call::Barrier& call, Board::Number number, bool quiet) {
  LaneMeetings& lanes = *rank.lanes;
  quiet ? lanes.arrive(number, call, world_.now()) : lanes.stay_away(number);
  const Time patient_until = world_.now() + 20ms;
  while (lanes.look() == Board::Verdict::waits) {
    co_await rank.process.sleep(random_.scaled(300us));
    if (random_.below(32 * rank_count_) == 0 || world_.now() > patient_until) lanes.give_up();
  }
  world_.count(lanes.look() == Board::Verdict::passed ? "meetings on lanes" : "meetings that left the lanes");
}

Task Job::meet(Rank& rank, call::Barrier call) {
  bool for_node = false;
  bool passed = false;
  co_await rank.direct->arrive(call.site, for_node);
  co_await meet_on_board(rank, call, for_node, passed);
  rank.direct->hold_none();
  if (passed) {
    const Roster::Beat beat{.wait = {.site = call.site}};
    co_await rank.direct->log(beat);
  } else {
    rank.pass.hand_in();
    if (rank.membership.rank == 0) call.ticket = {rank.membership.attempt, ++rank.tickets_made};
    rank.lanes->hand_in(call, rank.membership.rank);
    rank.combined = {};
    co_await insist(rank, call);
    const std::uint64_t serial = rank.lanes->renew(rank.combined);
    rank.on_lanes = serial != 0;
    rank.pass.renew(rank.on_lanes ? BoardTicket{.serial = serial} : rank.combined.ticket);
  }
  co_await rank.direct->leave();
}

// As the library does, but its patience and its node's stirs are left to chance.
Task Job::meet_on_board(Rank& rank, const call::Barrier& call, bool for_node, bool& passed) {
  const std::uint32_t self = rank.membership.rank;
  rank.stirs += random_.below(16 * rank_count_) == 0 ? random_.between(1, 2) : 0;
  const BoardPass::Leeway leeway{rank.direct->busy() ? 1U : 0U, rank.process.roster()->grants};
  const auto [number, quiet] = rank.pass.enter(call.purpose, call.site, rank.stirs, false, leeway);
  rank.lanes->enter(call, quiet && !for_node);
  if (number && rank.on_lanes) {
    co_await meet_on_lanes(rank, call, *number, quiet && !for_node);
    passed = rank.lanes->look() == Board::Verdict::passed;
    if (passed) rank.values = rank.lanes->take_values();
  } else if (number) {
    Board board{
        boards_.try_emplace(rank.membership.attempt, rank_count_ * Board::places_a_rank).first->second};
    quiet && !for_node ? board.arrive(*number, self, call.purpose, call.values) : board.bar(*number, self);
    Board::Verdict verdict = Board::Verdict::waits;
    while (verdict == Board::Verdict::waits) {
      co_await rank.process.sleep(random_.scaled(300us));
      if (random_.below(16 * rank_count_) == 0) board.bar_the_absent(*number);
      verdict = board.look(*number, call.purpose);
    }
    world_.count(verdict == Board::Verdict::passed ? "meetings on a board" : "meetings that left a board");
    if (verdict == Board::Verdict::passed) {
      co_await rank.process.sleep(random_.scaled(300us));
      std::vector<std::byte> room;
      const auto result = board.combine(*number, call.purpose, room);
      passed = true;
      rank.values.assign(result.begin(), result.end());
    }
  }
}

Task Job::add_up(Rank& rank, std::uint64_t step) {
  for (std::uint64_t round = step * sums_a_step_; round < (step + 1) * sums_a_step_; ++round) {
    const KnownCall known = sum_or_broadcast(rank.membership.rank, rank_count_, round);
    co_await meet(rank, known.call);
    world_.require(rank.values == known.result, "job: rank {} got a wrong result from sum {}",
                   rank.membership.rank, round);
  }
}

Task Job::checkpoint(Rank& rank, std::uint64_t step) {
  const bool overlaps = scramble(step + rank.membership.attempt) % 100 < overlap_percent_;
  using Copies = call::Checkpoint::Copies;
  const std::uint64_t copier = scramble(step * 2 + rank.membership.attempt) % (5 * rank_count_);
  const Call call = call::Checkpoint{
      .purpose = {.kind = overlaps ? Purpose::Kind::checkpoint_start : Purpose::Kind::checkpoint,
                  .argument = step},
      .copies = copier == rank.membership.rank ? Copies::sound : Copies::none};
  rank.saves = step;
  const auto knows_of_stop = [&](NodeId node) {
    const Machine& machine = cluster_.machine(node);
    return machine.up() && machine.engine().era().stopping == rank.membership.attempt;
  };
  const bool stop_was_known = stops_known_
                                  .try_emplace({rank.membership.attempt, step},
                                               std::ranges::all_of(rank.membership.nodes, knows_of_stop))
                                  .first->second;
  co_await insist(rank, call);
  const Time copied_at = world_.now();
  // Copies are taken first, and are checked after they were last taken.
  using Asked = call::Checkpoint;
  bool asked_for_stop = false;
  for (std::uint64_t last = 0; copier < rank_count_ && (last != Asked::check_copies || rank.result != 0);) {
    const std::uint64_t before = std::exchange(last, rank.result);
    world_.require(before == 0 ? last == Asked::take_copies
                               : last == Asked::check_copies || last == Asked::prepare_again,
                   "job: rank {} was not asked about its copies", rank.membership.rank);
    // A stop that comes after the copies has them taken once more.
    const bool for_stop = last == Asked::prepare_again && !stop_was_known &&
                          knows_of_stop(rank.process.machine().id()) && !std::exchange(asked_for_stop, true);
    // Half a lease by a node's clock, which may be fast.
    const bool repeated = before == Asked::check_copies || last == Asked::prepare_again;
    world_.require(!repeated || for_stop || world_.now() - copied_at >= cluster_.settings().lease * 45 / 100,
                   "job: rank {} was asked again, though no rank or section was late", rank.membership.rank);
    co_await rank.process.sleep(random_.scaled(1ms));
    co_await insist(rank, call);
    world_.count("checkpoints with copies");
  }
  rank.saves.reset();
  if (overlaps && random_.percent(80)) co_return;
  co_await insist(rank, call::AwaitCommit{});
  interior_.expect_saved(step);
  saved_step_ = std::max(saved_step_, step);
}

// Nothing keeps the ranks together between these.
Task Job::offer_checkpoints(Rank& rank, std::uint64_t step) {
  const auto ask = [&](const Call& call) { return insist(rank, call); };
  call::Checkpoint save{.purpose = {.kind = Purpose::Kind::checkpoint_start, .argument = step},
                        .may_be_in_memory = relies_on_steps_,
                        .at_rest = !has_tickers_ && stray_percent_ == 0};
  for (std::uint64_t offer = 0; offer < offers_a_step_; ++offer) {
    co_await rank.process.sleep(random_.scaled(hurrying_ ? 1ms : beat_ / 8));
    bool due = false;
    co_await decide_step(rank.process, ask, rank.result, due, relies_on_steps_);
    const bool for_others = was_due_.try_emplace({rank.membership.attempt, ++rank.offers}, due).first->second;
    world_.require(due == for_others, "job: step {} was due in only some ranks", rank.offers);
    const std::uint64_t vetoer = scramble(rank.offers + rank.membership.attempt) % (6 * rank_count_);
    if (due && vetoer < rank_count_) {
      co_await be_refused(rank, step, vetoer == rank.membership.rank);
      continue;
    }
    if (due) world_.count("paced checkpoints");
    rank.saves = step;
    const std::uint64_t copier = scramble(rank.offers * 3 + rank.membership.attempt) % (4 * rank_count_);
    const bool any_copies = relies_on_steps_ && copier < rank_count_;
    save.copies = any_copies && copier == rank.membership.rank ? call::Checkpoint::Copies::sound
                                                               : call::Checkpoint::Copies::none;
    const Call call = save;
    bool waits = false;
    if (due && on_long_wait_) co_await come_late(rank, waits);
    if (due) tempt_fate(rank);
    if (due) co_await insist(rank, call);
    while (due && any_copies && rank.result != 0) {
      co_await rank.process.sleep(random_.scaled(random_.percent(3) ? cluster_.settings().lease : 1ms));
      co_await insist(rank, call);
    }
    rank.saves.reset();
    if (waits)
      rank.process.later(random_.scaled(100ms), [&rank] { rank.done ? void() : rank.process.kill(); });
  }
}

Task Job::come_late(Rank& rank, bool& waits) {
  if (world_.now() < late_until_) {
    co_await rank.process.sleep(late_until_ - world_.now());
    co_return;
  }
  if (long_waits_left_ == 0 || hurrying_ || random_.below(3 * rank_count_) != 0) co_return;
  --long_waits_left_;
  late_until_ = world_.now() + on_long_wait_(rank.process.machine());
  waits = true;
}

Task Job::be_refused(Rank& rank, std::uint64_t step, bool vetoes) {
  using Occasion = call::Checkpoint::Occasion;
  const Call save = call::Checkpoint{.purpose = {.kind = Purpose::Kind::checkpoint_start, .argument = step},
                                     .occasion = vetoes ? Occasion::step_unprepared : Occasion::step};
  Answer answer{Outcome::unknown};
  if (impatient_) answer = co_await rank.process.call(save, 1us + random_.scaled(4ms));
  if (answer.outcome == Outcome::unknown || answer.outcome == Outcome::unavailable)
    answer = co_await rank.process.call(save);
  rank.take(answer);
  if (answer.outcome == Outcome::fenced) co_await exit_now(rank.process);
  world_.require(answer.outcome == Outcome::invalid, "job: rank {} did not hear of a veto",
                 rank.membership.rank);
  world_.count("vetoed checkpoints");
}

Task Job::restore(Rank& rank, std::uint64_t& step) {
  const std::uint64_t least = saved_step_;
  const Call call = call::Checkpoint{{.kind = Purpose::Kind::restore}};
  if (rank.membership.attempt > 1) tempt_fate(rank);
  co_await insist(rank, call);
  step = rank.result;
  world_.require(step >= least, "job: went back to step {}, although step {} was saved", step, least);
  if (rank.membership.rank == 0) world_.count("job restores");
  if (relies_on_steps_) co_await check_moment(rank, step);
}

void Job::tempt_fate(Rank& rank) {
  if (!relies_on_steps_ || random_.below(rank_count_) != 0) return;
  on_memory_work();
  if (!ranks_fail_ || kills_left_ == 0 || !random_.percent(25)) return;
  --kills_left_;
  rank.process.later(random_.scaled(100ms), [&rank] {
    if (!rank.done) rank.process.kill();
  });
}

Task Job::tick(Rank& rank) {
  const Address address = clock(rank.membership.rank);
  for (int left = 200; rank.ticks && left > 0; --left) {
    co_await rank.process.sleep(random_.scaled(2ms));
    const Mapped mapped = co_await rank.process.touch(address.page, Access::write);
    next_ticks_[{rank.stretch, rank.membership.rank, word_of(mapped.bytes, address.word)}] = ++ticks_;
    rank.process.store(address, ticks_);
  }
  rank.ticker_runs = false;
}

Task Job::check_moment(Rank& rank, std::uint64_t step) {
  rank.stretch = std::max(rank.stretch, std::uint64_t{rank.membership.attempt} << 8) + 1;
  if (rank.stretch > last_stretch_) {
    last_stretch_ = rank.stretch;
    makers_.erase(makers_.upper_bound(step), makers_.end());
    world_.require(step == 0 || makers_.contains(step), "job: went on from step {}, which had been given up",
                   step);
    origins_[rank.stretch] = makers_[step];
  }
  if (!origins_.contains(rank.stretch)) co_return;
  const std::uint64_t origin = origins_[rank.stretch];
  co_await expect(rank, signature(rank.membership.rank), origin);
  if (rank.membership.rank != 0 || !has_tickers_ || step == steps_) co_return;

  std::uint64_t latest = 0;
  std::uint64_t first_missing = UINT64_MAX;
  for (std::uint32_t other = 0; other < rank_count_; ++other) {
    const Mapped mapped = co_await rank.process.touch(clock(other).page, Access::read);
    const std::uint64_t time = word_of(mapped.bytes, clock(other).word);
    latest = std::max(latest, time);
    if (const auto next = next_ticks_.find({origin, other, time}); next != next_ticks_.end())
      first_missing = std::min(first_missing, next->second);
  }
  world_.require(latest < first_missing, "job: a restore has tick {}, but not tick {}", latest,
                 first_missing);
}

Task Job::expect(Rank& rank, Address address, std::uint64_t value) {
  const Mapped mapped = co_await rank.process.touch(address.page, Access::read);
  const std::uint64_t found = word_of(mapped.bytes, address.word);
  world_.require(found == value,
                 "job: rank {} of attempt {} on node {} loaded {:x} from page {} word {}, not {:x}",
                 rank.membership.rank, rank.membership.attempt, raw(rank.process.machine().id()), found,
                 raw(address.page), address.word, value);
}

Task Job::store(Rank& rank, Address address, std::uint64_t value) {
  co_await rank.process.touch(address.page, Access::write);
  rank.process.store(address, value);
}

// A program that sets a timeout makes the same call again.
Task Job::insist(Rank& rank, Call call) {
  for (int tries = 0; impatient_ && tries < 2; ++tries) {
    const Answer answer = co_await rank.process.call(call, 1us + random_.scaled(4ms));
    rank.take(answer);
    if (answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died) co_return;
  }
  co_await make(rank, rank.process.call(call));
}

// The library ends a rank that is told that it is fenced.
Task Job::make(Rank& rank, Eventual<Answer> call, Outcome* outcome) {
  const Answer answer = co_await call;
  if (outcome != nullptr) *outcome = answer.outcome;
  rank.take(answer);
  if (answer.outcome == Outcome::fenced) co_await exit_now(rank.process);
  world_.require(answer.outcome == Outcome::ok || answer.outcome == Outcome::holder_died,
                 "job: rank {} got error {}", rank.membership.rank, raw(answer.outcome));
}

Task Job::audit(Process& auditor) {
  JobRecord record;
  co_await read_record(auditor, record);
  co_await interior_.audit(auditor, steps_);
  std::map<Address, std::uint64_t> expected{{flux(), steps_ * rank_count_}, {sum(), steps_ * rank_count_}};
  for (std::size_t at = 0; at < cells_; ++at) expected[cell(at)] = serial_.back()[at];
  for (const auto& [address, value] : expected) {
    const Answer answer = co_await auditor.read(address.page);
    world_.require(word_of(answer.bytes, address.word) == value,
                   "job: page {} word {} ended as {:x}, not {:x}", raw(address.page), address.word,
                   word_of(answer.bytes, address.word), value);
  }
}

}  // namespace fdsm::sim
