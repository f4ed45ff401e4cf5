// Seeded histories of starts, kills, loads, wiped disks and missing mounts, against a model that knows every
// step that each folder and copy holds.
#include "launch/going_on.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <map>
#include <random>

#include "record/ancestry.h"
#include "record/encoding.h"

namespace fdsm::launch {
namespace {

using job::JobRecord;

/// What the model knows of a folder or a copy.
struct Truth {
  std::vector<int> steps;  ///< No two steps in a history have the same number.
  int job = 0;             ///< Runs that continue a job keep its number.
  std::string command;
  bool finished = false;
  bool touched = false;  ///< By a process outside any job, since the last run.

  [[nodiscard]] bool leads_to(const Truth& later) const {
    return !steps.empty() && std::ranges::mismatch(steps, later.steps).in1 == steps.end();
  }
  [[nodiscard]] bool awaits(const Order& order) const {
    return command == order.command.front() && !finished && !touched;
  }
};

struct Held {
  JobRecord record;
  Truth truth;
};

/// Spoils what the decision is given.
using Bug = std::function<void(JobRecord& folder, Order& order)>;

void require(bool promise_is_kept, const char* otherwise) {
  if (!promise_is_kept) throw std::runtime_error{otherwise};
}

void submit(Held& folder, const job::Event& event) {
  folder.record = job::apply(folder.record, event).value();
}

/// As the leading launcher does.
void begin_job(Held& folder, Order order, std::uint64_t cluster, bool has_later_writes) {
  const JobRecord& record = folder.record;
  submit(folder, run_start(record, order, {.id = cluster, .hosts = {{.address = "a"}}}));
  if (choose_start(record, order, Look::last) == nullptr && !order.fresh &&
      must_look_for_later_writes(record, order)) {
    submit(folder, job::ReserveBlock{record.revision});
    order.block_is_written = has_later_writes;
    order.block_is_as_given_up = !has_later_writes;
  }
  submit(folder, job_start(record, order));
}

class History {
 public:
  History(unsigned seed, const Bug& bug, std::map<std::string, int>& seen)
      : random_(seed), bug_(bug), seen_(seen) {}

  void advance() {
    Held& folder = folders_[below(folders_.size())];
    const std::size_t lot = below(20);
    if (lot < 7) return submit_job(folder);
    if (lot < 14) return requeue(folder);
    if (lot < 16) folder = {};
    if (lot == 16) folder = folders_[below(folders_.size())];
    if (lot == 17 && !archive_.empty()) archive_.pop_back();
    if (lot == 18) change_from_outside(folder);
    if (lot == 19) archive_.erase(archive_.begin(), archive_.begin() + std::ssize(archive_) / 2);
  }

 private:
  std::size_t below(std::size_t bound) { return random_() % bound; }

  void change_from_outside(Held& folder) {
    folder.truth.touched = true;
    if (!folder.record.has_checkpoint) return;  // A plain write, of which the record learns nothing.
    submit(folder, job::BeginLoad{job::Seen::in(folder.record)});
    submit(folder, job::Commit{.step = folder.record.step});
    folder.truth.steps.push_back(folder.truth.job = ++serial_);
  }

  void submit_job(Held& folder) {
    const std::size_t option = below(8);
    line_ = {.command = {below(4) == 0 ? "other" : "model"},
             .program_digest = 1,
             .surroundings = 1,
             .ranks = 1,
             .continues = option < 4,
             .resume = option == 4 || option == 5,
             .fresh = option == 6,
             .batch_job = {static_cast<std::uint64_t>(++serial_)},
             .archive = {.folder = below(5) == 0 ? "" : "archive"}};
    lines_job_ = 0;
    start(folder);
  }

  /// As a chain's, the numbers need not rise.
  void requeue(Held& folder) {
    line_.batch_job.requeues = static_cast<std::uint32_t>(++serial_ + 1000 * below(9));
    if (!line_.command.empty()) start(folder);
  }

  void start(Held& folder) {
    Order order = line_;
    const Held* newest = order.archive.folder.empty() || archive_.empty() ? nullptr : &archive_.back();
    const bool mounted = order.archive.folder.empty() || below(8) != 0;
    if (!mounted) order.archived.in_reach = fail("it is not mounted");
    if (mounted && newest != nullptr) {
      order.archived.newest = {.number = static_cast<std::uint32_t>(archive_.size()),
                               .step = newest->record.step,
                               .manifest = {.record = newest->record}};
    }
    order.block_is_written = folder.truth.touched;
    JobRecord known = folder.record;
    bug_(known, order);

    const auto choice = choose_start(known, order, Look::last);
    require(!choice || choose_start(known, order, Look::first), "a host refuses what the leader allows");
    const Truth* copy = newest != nullptr ? &newest->truth : nullptr;
    if (!choice) return check_refusal(folder.truth, mounted ? copy : nullptr);
    const bool loads = *choice != nullptr;
    const bool anew = !loads && (folder.truth.steps.empty() || erases(known, order));
    require(!anew || copy == nullptr, "a job starts over beside its archive's copies");
    require(!anew || !is_lines_own(folder.truth), "a --fresh erases its own submission's work");
    if (loads) check_erasure(folder.truth, *copy);
    if (!loads && mounted && copy != nullptr)
      require(copy->leads_to(folder.truth), "a job passes over a newer copy");
    const Truth from = loads ? *copy : anew ? Truth{} : folder.truth;
    require(anew || order.resume || from.awaits(order),
            "a job builds unasked on another, or on a finished one");
    ++seen_[anew ? "anew" : loads ? "copy" : "folder"];
    run(folder, from, order,
        !order.archive.folder.empty() && (mounted || below(2) == 0));  // It may be mounted late.
  }

  [[nodiscard]] bool is_lines_own(const Truth& held) const {
    return held.job == lines_job_ && held.awaits(line_);
  }

  void check_erasure(const Truth& folder, const Truth& copy) {
    require(line_.fresh || !folder.touched, "an outsider's writes are erased");
    if (folder.steps.empty()) return;
    require(!folder.finished, "a result is erased");
    require(folder.leads_to(copy) || (folder.job == copy.job && folder.steps.size() <= copy.steps.size()),
            "a checkpoint is erased that is another job's, or further");
    ++seen_[folder.leads_to(copy) ? "over an ancestor" : "over a dead end"];
  }

  void check_refusal(const Truth& folder, const Truth* copy) {
    ++seen_["refused"];
    const auto is_asked_for = [&](const Truth& held) {
      return (line_.continues && held.awaits(line_)) || is_lines_own(held);
    };
    const bool blank = folder.steps.empty() && !folder.touched;
    if (copy == nullptr) return require(!is_asked_for(folder), "a job cannot go on from its folder");
    const bool in_line = folder.job == copy->job && is_asked_for(folder) &&
                         (copy->leads_to(folder) || folder.steps.size() <= copy->steps.size());
    require(!is_asked_for(*copy) || (!blank && !in_line), "a job cannot go on with nobody watching");
  }

  void begin(Held& folder, const Order& order) {
    const JobRecord& record = folder.record;
    const auto restore = [&] {
      submit(folder, job::BeginAttempt{record.run, record.attempt, record.restore});
      submit(folder, job::HoldBlock{record.attempt});
      if (!record.has_checkpoint) submit(folder, job::Commit{.attempt = record.attempt, .for_restore = true});
      submit(folder, job::ConcludeRestore{record.attempt});
    };
    const std::uint64_t cluster = record.cluster != 0 ? record.cluster : ++serial_;
    begin_job(folder, order, cluster, /*has_later_writes=*/false);
    restore();
    if (record.filling == 0) return;
    submit(folder, job::Commit{record.attempt, archive_.back().record.step});
    submit(folder, job::EndRun{record.run, 0});
    restore();
  }

  void run(Held& folder, const Truth& from, const Order& order, bool archives) {
    const JobRecord& record = folder.record;
    Truth& truth =
        folder.truth = {from.steps, from.awaits(order) ? from.job : ++serial_, order.command.front()};
    if (from.steps.empty()) truth.steps = {lines_job_ = truth.job};
    // A submission that has begun twice may be a script of several runs, of which a requeue must not guess.
    if (from.steps.empty() && line_.batch_job.requeues != 0) lines_job_ = 0;
    begin(folder, order);
    for (std::size_t steps = below(4); steps > 0; --steps) {
      submit(folder, job::Commit{record.attempt, below(6) == 0 ? 1 : record.step + 1});
      truth.steps.push_back(++serial_);
      if (archives && below(3) == 0) add_copy(folder);
    }
    const std::size_t end = below(7);
    truth.finished = end == 0;
    if (end > 3) return submit(folder, job::Abandon{record.run, record.attempt, record.launchers});
    submit(folder, job::EndRun{record.run, truth.finished ? 0 : 1});
    if (archives) add_copy(folder);
  }

  void add_copy(const Held& folder) {
    const bool may = archive_.empty() || job::descends_from(folder.record, archive_.back().record);
    require(may == (archive_.empty() || archive_.back().truth.leads_to(folder.truth)),
            "ancestry is mistaken");
    if (may)
      archive_.push_back(
          {job::decode(job::encode(archive::record_for_copy(folder.record))).value(), folder.truth});
    ++seen_[may ? "copied" : "kept out"];
  }

  std::mt19937 random_;
  const Bug& bug_;
  std::map<std::string, int>& seen_;
  int serial_ = 0;
  std::array<Held, 3> folders_;
  std::vector<Held> archive_;
  Order line_;         ///< Of the last submission.
  int lines_job_ = 0;  ///< That it has begun.
};

/// One folder, whose jobs are given up, fail early or never restore, while others write.
class Takeovers {
 public:
  Takeovers(unsigned seed, const Bug& bug, std::map<std::string, int>& seen)
      : random_(seed), bug_(bug), seen_(seen) {}

  void advance() {
    const std::size_t lot = below(8);
    if (lot < 4 || !record_.has_checkpoint) return start();
    if (lot == 4) return write_from_outside();
    if (lot == 5) return submit(folder_, job::AcceptLoss{});
    written_ = false;
    if (lot == 6) {
      submit(folder_, job::BeginLoad{job::Seen::in(record_)});
      return submit(folder_, job::Commit{});
    }
    submit(folder_, job::CloseBlock{0, Block::restoring});
    submit(folder_, job::OrderLoneRestore{record_.block});
    submit(folder_, job::Rewound{record_.restore});
  }

 private:
  std::size_t below(std::size_t bound) { return random_() % bound; }

  void write_from_outside() {
    if (record_.watched()) submit(folder_, job::ReopenBlock{record_.block});
    written_ = written_ || !record_.held();
  }

  void start() {
    Order order{.command = {below(2) == 0 ? "other" : "model"},
                .program_digest = 1,
                .surroundings = 1,
                .ranks = 1,
                .resume = true,
                .accept_loss = below(4) == 0};
    bug_(folder_.record, order);
    const bool was_open = !record_.held();
    begin_job(folder_, order, 1, written_);
    if (!record_.begun) {
      if (was_open) note_refusal("start refused", order);
      return;
    }
    require(!was_open || !record_.rewinding, "a launcher undoes what the user has kept");
    submit(folder_, job::BeginAttempt{record_.run, record_.attempt, record_.restore});
    if (below(4) == 0) write_from_outside();
    if (below(2) == 0) {
      submit(folder_, job::HoldBlock{record_.attempt});
      if (!record_.active()) return note_refusal("restore refused", order);
      require(!would_undo_a_write(order), "a restore undoes a write");
      submit(folder_, job::Commit{.attempt = record_.attempt});
      submit(folder_, job::ConcludeRestore{record_.attempt});
      seen_["taken over"] += was_open && !unfinished_.empty() ? 1 : 0;
      written_ = false;
      unfinished_ = order.command;
    }
    submit(folder_, job::EndRun{record_.run, below(4) == 0 ? 0 : 1});
    if (record_.last_job.finished && !record_.held() && unfinished_ == order.command) unfinished_.clear();
  }

  [[nodiscard]] bool would_undo_a_write(const Order& order) const {
    return written_ && !unfinished_.empty() && !order.accept_loss;
  }

  void note_refusal(const char* kind, const Order& order) {
    require(would_undo_a_write(order), "a sound run is refused");
    ++seen_[kind];
  }

  std::mt19937 random_;
  const Bug& bug_;
  std::map<std::string, int>& seen_;
  Held folder_;
  const JobRecord& record_ = folder_.record;
  bool written_ = false;                 ///< By others, since the last checkpoint or restore.
  std::vector<std::string> unfinished_;  ///< The command that has restored last, until it finishes.
};

/// The first broken promise, or nothing.
template <class Kind = History>
std::string search(const Bug& bug, std::map<std::string, int>& seen) {
  for (unsigned seed = 0; seed < 1500; ++seed) {
    Kind history{seed, bug, seen};
    for (int event = 0; event < 30; ++event) {
      try {
        history.advance();
      } catch (const std::runtime_error& broken) {
        return fmt::format("{}, at event {} of seed {}", broken.what(), event, seed);
      }
    }
  }
  return "";
}

TEST(GoingOn, AJobGoesOnFromItsOwnNewestStateOrIsRefused) {
  std::map<std::string, int> seen;
  EXPECT_EQ(search([](JobRecord&, Order&) {}, seen), "");
  for (const char* way :
       {"anew", "folder", "copy", "over an ancestor", "over a dead end", "refused", "copied", "kept out"})
    EXPECT_GT(seen[way], 0) << way;
}

TEST(GoingOn, NoRunUndoesWhatWasWrittenAfterAJobWasGivenUp) {
  std::map<std::string, int> seen;
  EXPECT_EQ(search<Takeovers>([](JobRecord&, Order&) {}, seen), "");
  for (const char* way : {"start refused", "restore refused", "taken over"}) EXPECT_GT(seen[way], 0) << way;

  const Bug forgets = [](JobRecord& folder, Order&) {
    if (!folder.restores && !folder.watched()) folder.stake = {};
  };
  EXPECT_TRUE(search<Takeovers>(forgets, seen).starts_with("a restore undoes"));
}

Bug in_copy(const std::function<void(JobRecord& copy, const JobRecord& folder)>& spoil) {
  return [spoil](const JobRecord& folder, Order& order) {
    if (order.archived.newest) spoil(order.archived.newest->manifest.record, folder);
  };
}

TEST(GoingOn, TheModelFindsPlantedBugs) {
  const std::pair<std::string, Bug> bugs[] = {
      {"a job starts over", [](JobRecord&, Order& order) { order.archived.in_reach = {}; }},
      {"an outsider's writes", [](JobRecord&, Order& order) { order.block_is_written = false; }},
      {"a --fresh erases",
       [](JobRecord& folder, Order& order) {
         if (order.fresh && order.archive.folder.empty()) folder.erasures.requeues = order.batch_job.requeues;
       }},
      {"a job builds unasked",
       in_copy([](JobRecord& copy, const JobRecord&) { copy.last_job.finished = false; })},
      {"a job cannot go on", in_copy([](JobRecord& copy, const JobRecord&) { copy.erasures = {}; })},
      {"a checkpoint is erased",
       [](JobRecord& folder, Order& order) {
         if (order.archived.newest && !order.archived.newest->manifest.record.last_job.finished)
           folder.job_id = order.archived.newest->manifest.record.job_id;
       }},
      {"a job passes over",
       [](JobRecord& folder, Order& order) {
         if (order.archived.newest && folder.distance() > order.archived.newest->manifest.record.distance())
           folder.legs = order.archived.newest->manifest.record.legs;
       }},
  };
  for (const auto& [complaint, bug] : bugs) {
    std::map<std::string, int> seen;
    const std::string found = search(bug, seen);
    EXPECT_TRUE(found.starts_with(complaint)) << complaint << ": " << found;
  }
}

TEST(GoingOn, AncestryBeyondTheLastLegsIsNotTakenOnTrust) {
  JobRecord record{.lineage = 1};
  std::vector<JobRecord> all;
  for (record.run_id = 3; all.size() <= job::most_legs; record.run_id += 2) {
    job::extend_legs(record);
    ++record.step;
    all.push_back(record);
  }
  EXPECT_FALSE(job::descends_from(record, all[0]));
  EXPECT_TRUE(job::descends_from(record, all[1]) && job::descends_from(all[1], all[0]));

  record.job_id = all[0].job_id = 3;
  EXPECT_TRUE(job::descends_from(record, all[0])) << "a job that has long made no copy loses its archive";
  all[0].last_job.finished = true;
  EXPECT_FALSE(job::descends_from(record, all[0]));
}

}  // namespace
}  // namespace fdsm::launch
