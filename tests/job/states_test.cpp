// Every state that the job record can reach, but for the size of its numbers. Beside the record goes what has
// really been done to the block, so that the record can be caught saying something else.
#include <gtest/gtest.h>

#include <deque>
#include <map>
#include <set>

#include "record/encoding.h"
#include "record/events.h"

namespace fdsm::job {
namespace {

using Start = BeginJob::Start;

struct Truth {
  bool half_step = false;     ///< A job that restores has stored since its checkpoint, and has not finished.
  bool others_wrote = false;  ///< A process outside the job has, while a job that restores was unfinished.
  bool foreign = false;       ///< Any process outside a job has, since the checkpoint.
  bool result = false;        ///< A finished job has left stores that are in no checkpoint.
  bool stored = false;        ///< The last job has made any of those.
  bool ordered = false;       ///< Its attempt is in the middle of a restore.
  bool restored = false;      ///< Its attempt has finished a restore.
  bool announced = false;     ///< Or has had leave to change the block without one.
  bool owed = false;          ///< A job that has restored is unfinished, whether or not it was given up.
  bool has_leave = false;     ///< The run was given --accept-loss.
  bool saved = false;         ///< It has taken a checkpoint.
};

struct World {
  JobRecord record;
  Truth truth;
  Block before_load = Block::settled;
};

/// All that apply() and the checks look at.
std::vector<int> key_of(const World& world) {
  const auto& [r, truth, before_load] = world;
  return {raw(r.state),
          raw(r.contents),
          raw(r.block.now),
          r.begun,
          r.filling != 0,
          r.state < State::finished ? raw(r.stop) : 0,
          raw(r.move),
          r.attempts != 0,
          r.strict,
          r.restores,
          r.moved_cells,
          r.unattached != 0,
          r.has_checkpoint,
          r.rewinding,
          r.unsettled(),
          r.attempt_restored(),
          r.exclusive % 2 == 1,
          r.last_job.finished,
          r.last_job.ranks != 0,
          r.pinned.checkpoint != 0,
          truth.half_step,
          truth.others_wrote,
          truth.foreign,
          truth.result,
          truth.stored,
          truth.ordered,
          truth.restored,
          truth.announced,
          truth.owed,
          (truth.has_leave || truth.saved) && !r.held() && (truth.owed || r.stake.guarded),
          static_cast<bool>(r.stake),
          r.stake.guarded && r.begun && r.state < State::finished,
          r.loading() ? raw(before_load) : -1};
}

/// Each kind of event, from a sender who is up to date and keeps to its own order of steps.
std::vector<Event> events_for(const World& world) {
  const JobRecord& r = world.record;
  const Seen seen = Seen::in(r);
  const Loss loss{.most_stalls = UINT32_MAX};
  std::vector<Event> events{BeginAttempt{r.run, r.attempt, r.restore},
                            LoseAttempt{r.run, {r.state, r.attempt}, loss},
                            LoseAttempt{r.run, {r.state, r.attempt}},
                            OfferNodes{r.run, {}, 0b111, 0b111},
                            Drain{r.run, 1},
                            ReplaceStraggler{r.attempt, 1},
                            WithdrawNodes{r.run},
                            RemoveHost{r.run, {}, 1, loss},
                            EndRun{r.run, 0},
                            EndRun{r.run, 1},
                            Abandon{r.run, r.attempt, r.launchers},
                            AskToStop{r.run},
                            NoteAbort{r.attempt},
                            NoteInput{r.attempt},
                            NoteChange{r.attempt},
                            NoteMove{},
                            NoteKeeping{},
                            NoteUnattached{r.attempt},
                            NoteBuild{r.attempt, {}, {1}},
                            ShunHosts{r.attempt},
                            HoldBlock{r.attempt},

                            CloseBlock{r.attempt},
                            CloseBlock{0},
                            CloseBlock{0, Block::restoring},
                            ReopenBlock{r.block},
                            OrderLoneRestore{r.block},
                            Rewound{r.restore},
                            AcceptLoss{},
                            PinCheckpoint{},
                            PinForArchive{r.run},
                            Unpin{r.pinned},
                            FenceLoader{},
                            BeginLoad{seen},
                            CancelLoad{seen, world.before_load},
                            NoteNames{seen},
                            Commit{.closed = r.block}};
  for (const bool strict : {false, true})
    events.emplace_back(BeginRun{.last_run = r.run,
                                 .gathers_again = r.active(),
                                 .ranks = 1,
                                 .homes = 1,
                                 .launchers = 1,
                                 .usable = 0b11,
                                 .strict = strict});
  // As launchers allow it.
  const bool in_turn = !r.last_job.finished && !r.left_unrestorable() && r.contents != Contents::given_up;
  if (in_turn) events.emplace_back(BeginJob{r.revision, Start::in_turn, true});
  for (const Start start : {Start::resume, Start::accept_loss, Start::erase}) {
    for (const bool same : {false, true}) events.emplace_back(BeginJob{r.revision, start, same});
  }
  events.emplace_back(BeginJob{.revision = r.revision, .start = Start::erase, .filling = {2}});
  events.emplace_back(ReserveBlock{r.revision});
  if (r.attempts == 0 && r.filling == 0)
    events.emplace_back(BeginAttempt{r.run, r.attempt, r.restore, 0, {}, true});
  if (r.stake && r.reserved() && !world.truth.foreign && !world.truth.result) {
    for (const bool same : {false, true})
      events.emplace_back(
          BeginJob{.revision = r.revision, .start = Start::resume, .same_job = same, .untouched = true});
  }
  events.emplace_back(FallBack{r.attempt, {1}});
  if (r.attempt != 0 && (world.truth.restored || !r.held()) && !r.rewinding)
    for (const bool stops : {false, r.stop == Stop::asked || r.move == Stop::asked})
      events.emplace_back(Commit{.attempt = r.attempt, .stops = stops});
  events.push_back(world.truth.ordered ? Event{ConcludeRestore{r.attempt}} : OrderRestore{r.attempt});
  if (world.truth.restored)
    events.emplace_back(NoteMemoryCheckpoint{r.attempt, {.id = {r.restore, 1}, .base = r.checkpoint}});
  if (world.truth.ordered && !r.has_checkpoint)
    events.emplace_back(Commit{.attempt = r.attempt, .for_restore = true});
  if (r.has_checkpoint && r.contents != Contents::mid_step && !r.left_unrestorable() &&
      r.contents != Contents::at_checkpoint && r.contents != Contents::overwritten)
    events.emplace_back(UndoLoad{{{r.attempt, r.checkpoint, r.restore - 1}, r.block}});
  for (Event& event : events) {
    if (auto* begin = std::get_if<BeginJob>(&event)) begin->guarded = begin->start != Start::accept_loss;
  }
  return events;
}

template <class... Kinds>
bool is(const Event& event) {
  return (std::holds_alternative<Kinds>(event) || ...);
}

bool takes_it_as_it_is(const Event& event) {
  const auto* begin = std::get_if<BeginJob>(&event);
  return is<AcceptLoss>(event) || (begin != nullptr && begin->start == Start::accept_loss);
}

/// The world after the event, which has led to that record.
World after(World world, const Event& event, const JobRecord& next) {
  const JobRecord before = std::exchange(world.record, next);
  Truth& truth = world.truth;
  const bool goes_back = next.restore != before.restore;
  const auto* begin = std::get_if<BeginJob>(&event);
  if (begin != nullptr && begin->start == Start::in_turn) {
    EXPECT_FALSE(truth.others_wrote) << "a job that goes on unasked would undo acknowledged writes";
  }
  if (begin != nullptr && begin->start != Start::erase && goes_back) {
    EXPECT_FALSE(truth.result) << "a launcher undoes the result of a job that has finished";
    EXPECT_FALSE(truth.foreign) << "a launcher undoes other processes' acknowledged writes";
  }
  if (begin != nullptr && begin->start != Start::erase && before.contents == Contents::given_up) {
    EXPECT_FALSE(goes_back) << "a launcher undoes a half step that the user has kept";
  }
  const bool restores = is<HoldBlock>(event) && next.active();
  if (restores && truth.owed && !truth.has_leave && !truth.saved) {
    EXPECT_FALSE(truth.foreign) << "a restore undoes what others have written since a job was given up";
  }
  if (is<HoldBlock>(event) && !restores) {
    EXPECT_FALSE(truth.has_leave || truth.saved || before.held()) << "a sound restore is refused";
  }
  if (is<BeginAttempt>(event) && next.attempts == 1) {
    EXPECT_FALSE(truth.half_step) << "a run begins in the middle of a step";
  }

  if (is<BeginLoad>(event) && !before.loading()) world.before_load = before.block.now;
  if (goes_back) world.before_load = Block::loading;
  if (goes_back || next.checkpoint != before.checkpoint)
    truth.half_step = truth.others_wrote = truth.foreign = truth.result = truth.stored = false;
  if (takes_it_as_it_is(event) && !next.loading()) truth.half_step = false;
  // The user, or the program, has then agreed to a restore.
  if (restores) truth.others_wrote = truth.foreign = truth.result = truth.stored = truth.announced = false;
  if (begin != nullptr) truth.stored = false;
  if (begin != nullptr) truth.has_leave = begin->start == Start::accept_loss;
  truth.saved = truth.saved || (next.checkpoint != before.checkpoint && next.active());
  if (!next.begun || next.state >= State::finished) truth.has_leave = truth.saved = false;
  truth.owed = next.has_checkpoint && (truth.owed || (truth.restored && next.filling == 0));
  if (const auto* attempt = std::get_if<BeginAttempt>(&event); attempt != nullptr && attempt->opens_block)
    truth.owed = false;
  if (next.last_job.finished && !next.held()) truth.owed = false;
  if (is<OrderRestore, ConcludeRestore>(event)) {
    truth.ordered = is<OrderRestore>(event);
    truth.restored = !truth.ordered;
  }
  if (is<BeginAttempt>(event)) truth.announced = !next.awaits_change();
  if (is<NoteChange>(event)) truth.announced = true;
  if (next.state == State::finished && before.state != State::finished && next.unattached == 0 &&
      (next.attempt_restored() || before.contents != Contents::mid_step)) {
    truth.result = truth.result || truth.stored;
    truth.half_step = truth.others_wrote = false;
  }
  if (next.state != State::running) truth.ordered = truth.restored = truth.announced = false;
  return world;
}

/// What ranks and others can do to the block with no event.
std::vector<World> writes_in(const World& world) {
  const JobRecord& record = world.record;
  std::vector<World> worlds;
  if (!record.rewinding && (world.truth.restored || world.truth.announced)) {
    Truth& truth = worlds.emplace_back(world).truth;
    truth.stored = true;
    truth.half_step = truth.half_step || world.truth.restored;
  }
  if (record.block.now == Block::settled && record.restores && record.has_checkpoint &&
      !record.last_job.finished)
    worlds.emplace_back(world).truth.others_wrote = true;
  if (record.block.now == Block::settled) worlds.emplace_back(world).truth.foreign = true;
  return worlds;
}

void check_step(const JobRecord& before, const JobRecord& next) {
  EXPECT_EQ(flaw_in(next), "");
  const Era old = before.era();
  const Era era = next.era();
  EXPECT_TRUE(era.ended >= old.ended && era.checkpoint >= old.checkpoint && era.exclusive >= old.exclusive &&
              era.lender >= old.lender && era.settled >= old.settled && era.pin >= old.pin &&
              era.block >= old.block && (era.rewound >= old.rewound || !before.has_checkpoint) &&
              next.restore >= before.restore)
      << "nodes take the highest era, so they would never learn this one";
}

class States : public testing::Test {
 protected:
  static constexpr std::size_t none = SIZE_MAX;

  void SetUp() override {
    reach(World{}, none);
    for (std::size_t at = 0; at < worlds.size() && !HasFailure(); ++at) {
      const World& world = worlds[at];
      for (const World& next : writes_in(world)) reach(next, at);
      for (const Event& event : events_for(world)) {
        const auto next = job::apply(world.record, event);
        if (!next) continue;
        kinds.insert(event.index());
        check_step(world.record, *next);
        reach(after(world, event, *next), at);
        if (HasFailure()) FAIL() << "at event " << event.index() << ", after " << path_to(at);
      }
    }
  }
  void reach(const World& world, std::size_t from) {
    const auto [entry, is_new] = known.try_emplace(key_of(world), worlds.size());
    if (is_new) {
      worlds.push_back(world);
      sources.emplace_back();
    }
    sources[entry->second].push_back(from);
  }
  [[nodiscard]] std::string path_to(std::size_t at) const {
    std::string path;
    for (; at != none; at = sources[at].front())
      path.insert(0, "\n" + testing::PrintToString(key_of(worlds[at])));
    return path;
  }

  std::deque<World> worlds;
  std::vector<std::vector<std::size_t>> sources;
  std::map<std::vector<int>, std::size_t> known;
  std::set<std::size_t> kinds;
};

TEST_F(States, EachSaysWhatTheBlockHoldsAndLeadsOnToAFinishedJob) {
  std::printf("%zu states\n", worlds.size());
  EXPECT_EQ(kinds.size(), std::variant_size_v<Event::variant>) << "some event never applies";
  std::set<Contents> contents;
  std::vector<std::size_t> lead_on;
  for (std::size_t at = 0; at < worlds.size(); ++at) {
    const auto& [record, truth, before_load] = worlds[at];
    contents.insert(record.contents);
    ASSERT_FALSE(record.watched() && truth.foreign) << "a write went unseen, after " << path_to(at);
    if (truth.half_step) {
      ASSERT_TRUE(record.half_done()) << "a dump would give half a step, after " << path_to(at);
    }
    ASSERT_EQ(key_of({decode(encode(record)).value(), truth, before_load}), key_of(worlds[at]));
    if (record.state == State::finished && record.block.now == Block::settled) lead_on.push_back(at);
  }
  EXPECT_EQ(contents.size(), raw(Contents::beyond_recall) + 1U);

  std::set<std::size_t> seen{lead_on.begin(), lead_on.end()};
  for (std::size_t at = 0; at < lead_on.size(); ++at) {
    for (const std::size_t source : sources[lead_on[at]]) {
      if (source != none && seen.insert(source).second) lead_on.push_back(source);
    }
  }
  EXPECT_EQ(seen.size(), worlds.size()) << "some state is a dead end";
}

}  // namespace
}  // namespace fdsm::job
