#include "archive/copier.h"

#include <random>

#include "archive/catalogue.h"
#include "archive/succession.h"
#include "arrays/connected.h"
#include "job/archived_steps.h"
#include "job/dead_holders.h"
#include "job/pin.h"
#include "record/ancestry.h"
#include "record/placement.h"
#include "system/files.h"

namespace fdsm::archive {
namespace {

using namespace std::chrono_literals;

constexpr Duration between_looks = 10ms;
constexpr std::size_t most_parts_a_scribe = 16;
constexpr int timeouts_until_silent = 4;

}  // namespace

class Copier::Try {
 public:
  Try(Copier& copier, Connection& connection, const job::JobRecord& record, Task::Kind kind,
      const Patience& patience)
      : copier_(copier),
        connection_(connection),
        hosts_(record.launchers),
        checkpoint_(record.checkpoint),
        patience_(patience),
        task_{.kind = kind, .run = post_.run} {}

  Result<> claim() {
    return read_record().and_then([this] { return hold_claim(); });
  }

  Result<> tell_remaining_steps() {
    return read_record().and_then([this] { return tell_steps({}); });
  }

  Result<> run() {
    FDSM_TRY(claim());
    const Result<bool> held = is_there_already();
    if (!held || *held) return held.map([](bool) {});
    Result<> made = pin().and_then([this] { return tell_steps({record_.step}); }).and_then([this] {
      return write_draft();
    });
    release();
    made = made.and_then([this] { return publish(); });
    // A full file system gets its room back.
    if (!made && made.error().code != ETIMEDOUT)
      (void)on_disk([claim = copier_.claim_] { return claim->sweep(), Result<>{}; });
    return made;
  }

 private:
  [[nodiscard]] Result<> check_patience(Time since, std::string_view what) {
    const Duration patience = patience_(checkpoint_);
    const Duration waited = boot_time() - since;
    if (patience == Duration{}) return fail("the copy was called off");
    if (waited > patience)
      return fail(Error{fmt::format("{} for {}", what, format_duration(patience)), ETIMEDOUT});
    if (waited > until_hang_is_told && !std::exchange(hang_told_, true))
      post_.say(fmt::format("a copy to the archive is held up: {} for {}", what,
                            format_duration(until_hang_is_told)));
    return {};
  }

  /// For long work on_disk(), to show that it has not hung.
  [[nodiscard]] std::function<void(std::uint64_t)> sign_of_life() const {
    return [answers = answers_](std::uint64_t) { *answers = true; };
  }

  template <class Work>
  auto on_disk(Work work) -> decltype(work()) {
    Time began = boot_time();
    copier_.hung_since_ = std::min(copier_.hung_since_, began);
    auto result = run_aside(std::move(work));
    while (!ends_within(result, between_looks)) {
      if (answers_->exchange(false)) copier_.hung_since_ = began = boot_time();
      // An archive that has hung for long gets only a short chance to show that it is back.
      const bool had_its_chance = boot_time() - began > until_hang_is_told;
      FDSM_TRY(check_patience(had_its_chance ? copier_.hung_since_ : began,
                              post_.archive.string() + " has not answered"));
    }
    copier_.hung_since_ = never;
    return result.get();
  }

  /// Makes the call again for as long as that may help.
  template <class Ask>
  auto in_cluster(Ask ask) -> Result<typename decltype(ask())::value_type> {
    for (const Time began = boot_time();;) {
      auto answer = ask();
      if (answer || answer.error() == Outcome::invalid || !connection_.usable())
        return std::move(answer).map_error([](Outcome) { return Error{last_error()}; });
      FDSM_TRY(check_patience(began, "the cluster has not served"));
    }
  }

  Result<> read_record() {
    return in_cluster([this] { return job::read_record(connection_, timeout_); })
        .map([this](const job::JobRecord& now) { copier_.known_ = record_ = now; });
  }

  Result<> hold_claim() {
    if (record_.run != post_.run) return fail("another command has taken the block");
    return on_disk([claim = copier_.claim_, place = Place{post_.archive, copier_.terms_.mount_note},
                    writer = copier_.terms_.writer, record = record_, progress = sign_of_life()] {
             auto held = claim && claim->held() ? claim : Claim::take(place, writer, [&] {
               return find_predecessor(place.folder, record, progress).map([](const auto&) {});
             });
             if (held) (*held)->sweep();
             return held;
           })
        .map([this](std::shared_ptr<Claim> held) { copier_.claim_ = std::move(held); });
  }

  /// If so, that copy learns what has become of its job.
  Result<bool> is_there_already() {
    return on_disk([claim = copier_.claim_, archive = post_.archive, record = record_,
                    progress = sign_of_life(),
                    is_new = copier_.copied_ == record_.checkpoint]() -> Result<bool> {
      auto found = find_predecessor(archive, record, progress);
      FDSM_TRY(found);
      std::optional<Copy>& copy = *found;
      if (!copy || !job::have_same_checkpoint(record, copy->manifest.record)) return false;
      if (!(is_new ? copy->inspect() : copy->verify(progress))) return false;
      if (record.active() || record.job_id != copy->manifest.record.job_id) return true;
      copy->manifest.record = record_for_copy(record);
      return claim->rewrite_manifest(*copy).map([] { return true; });
    });
  }

  Result<> pin() {
    const auto lock = [this] { return job::ask(connection_, call::Lock{job::pin_lock}, timeout_); };
    // A dump may be paused. It begins again if its pin is taken away.
    if (task_.kind == Task::Kind::hurry) {
      (void)lock();
    } else {
      for (const Time began = boot_time(); !lock() && connection_.usable();) {
        const Result<> patient = check_patience(began, "an `fdsm dump` has kept the checkpoint");
        if (!patient && patient.error().code == ETIMEDOUT) break;
        FDSM_TRY(patient);
      }
    }
    const auto pinned = in_cluster([this] {
      return job::read_record(connection_, timeout_).and_then([this](const job::JobRecord& now) {
        return job::change_record(connection_, now, job::PinForArchive{post_.run}, timeout_);
      });
    });
    FDSM_TRY(pinned);
    copier_.known_ = record_ = *pinned;
    if (record_.run != post_.run || record_.loading() || record_.pinned.checkpoint != record_.checkpoint)
      return fail("another command has taken the block");
    task_.pin = record_.pinned;
    task_.changes = record_.changes_at_checkpoint;
    checkpoint_ = record_.checkpoint;
    return {};
  }

  /// With `steps`, which is the pinned one if it is about to be copied.
  Result<> tell_steps(std::vector<std::uint64_t> steps) {
    const auto known = in_cluster([this] { return job::read_archived_steps(connection_, timeout_); });
    FDSM_TRY(known);
    const auto copies = on_disk([claim = copier_.claim_, archive = post_.archive] {
      auto found = copies_in(archive);
      // One whose mount has gone seems empty.
      return !found || claim->held() ? found : fail(archive.string() + " has gone, or has another writer");
    });
    FDSM_TRY(copies);
    std::ranges::transform(*copies, std::back_inserter(steps), &Copy::step);
    return in_cluster(
        [&] { return job::post_archived_steps(connection_, *known, record_, steps, timeout_); });
  }

  void release() {
    if (task_.number != 0) (void)post_task(connection_, {.run = post_.run}, timeout_);
    if (task_.pin == Pin{}) return;
    (void)job::submit(connection_, record_, job::Unpin{task_.pin}, timeout_);
    (void)job::ask(connection_, call::Unlock{job::pin_lock}, timeout_);
  }

  Result<> write_draft() {
    FDSM_TRY(hand_out());
    FDSM_TRY(list_arrays());
    FDSM_TRY(await_scribes());
    if (has_broken_locks_) FDSM_TRY(list_broken_locks());
    FDSM_TRY(in_cluster([this] {
               return job::all_core_counts(connection_, record_, timeout_);
             }).map([this](job::CoreCounts counts) { cores_ = std::move(counts); }));
    const auto now = in_cluster([this] { return job::read_record(connection_, timeout_); });
    FDSM_TRY(now);
    return now->pinned == task_.pin ? Result<>{} : fail("another command has taken the checkpoint away");
  }

  Result<> hand_out() {
    job::NodeSet hosts = hosts_ & ~copier_.excused_;
    if (hosts.none()) hosts.set(raw(post_.host));
    for (const NodeId host : job::members(hosts)) {
      if (task_.scribe_count < most_scribes) task_.hosts[task_.scribe_count++] = host;
    }
    const std::size_t nodes_a_host = record_.placed.count() / std::max<std::size_t>(hosts_.count(), 1);
    task_.parts_a_scribe =
        static_cast<std::uint16_t>(std::clamp<std::size_t>(nodes_a_host, 1, most_parts_a_scribe));
    task_.claim = copier_.claim_->number();
    task_.draft = std::random_device{}();
    draft_ = Claim::draft(post_.archive, task_.claim, task_.draft);
    FDSM_TRY(on_disk([draft = draft_] {
      return ::mkdir(draft.c_str(), 0775) == 0 ? Result<>{} : fail_errno("cannot make " + draft.string());
    }));
    return in_cluster([this] { return post_task(connection_, task_, timeout_); })
        .map([this](std::uint64_t number) { task_.number = number; });
  }

  Result<> list_arrays() {
    const arrays::Reach reach{connection_, timeout_, task_.pin};
    const auto insist = [this](const auto& ask) {
      return in_cluster([&] {
        return ask().map_error(
            [](const arrays::Refusal& why) { return static_cast<Outcome>(arrays::report(why)); });
      });
    };
    const auto all = insist([&] { return arrays::directory_behind(connection_, timeout_).list(); });
    FDSM_TRY(all);
    for (const arrays::Array& array : *all) {
      const auto places = insist([&] {
        auto found = arrays::Premises::find(array.name, *all).and_then([&](const arrays::Premises& premises) {
          return premises.read_heading(reach).map([&](const arrays::Heading& heading) {
            return arrays::Cells{reach, premises, heading}.places();
          });
        });
        // Its pages are copied all the same.
        return !found && found.error().code == FDSM_INVALID ? decltype(found){} : found;
      });
      FDSM_TRY(places);
      arrays_.push_back({array, *places});
    }
    return {};
  }

  /// A report has no room for them, and there are seldom any.
  Result<> list_broken_locks() {
    for (std::uint64_t shard = 0; shard < connection_.layout().shards(); ++shard) {
      const auto some = in_cluster([&] {
        return job::broken_locks_in(connection_, shard, task_.pin, record_.changes_at_checkpoint, timeout_);
      });
      FDSM_TRY(some);
      broken_locks_.insert(broken_locks_.end(), some->begin(), some->end());
    }
    return {};
  }

  /// The next try leaves that host out.
  tl::unexpected<Error> blame(std::size_t place, std::string_view what, int code = 0) {
    if (code != ENOSPC && code != EDQUOT) copier_.excused_.set(raw(task_.hosts[place]));
    return fail(Error{fmt::format("host {} {}", post_.name_of(task_.hosts[place]), what), code});
  }

  Result<> check_scribe(std::size_t place, const Report& report, Time heard_at) {
    if (report.state == Report::State::failed && report.error == 0)
      return blame(place, "could not read its share of the checkpoint");
    if (report.state == Report::State::failed) {
      return blame(place,
                   fail_errno("cannot write to " + post_.archive.string(), report.error).value().message,
                   report.error);
    }
    if (report.state == Report::State::writing &&
        boot_time() - heard_at > (timeouts_until_silent + task_.scribe_count / 32) * timeout_)
      return blame(place, "does not answer");
    return {};
  }

  Result<> await_scribes() {
    Reports last{};
    std::vector<Time> heard_at(task_.scribe_count, boot_time());
    Time progress_at = boot_time();
    for (std::uint64_t progress = 0;;
         std::this_thread::sleep_for(between_looks * (1 + task_.scribe_count / 16))) {
      const auto reports = in_cluster([this] { return read_reports(connection_, timeout_); });
      FDSM_TRY(reports);
      std::uint64_t seen = 0;
      std::uint64_t stored = 0;
      vouched_ = 0;
      std::vector<std::size_t> busy;
      Result<> all_well;
      for (std::size_t place = 0; place < task_.scribe_count; ++place) {
        const Report report =
            (*reports)[place].task == static_cast<std::uint32_t>(task_.number) ? (*reports)[place] : Report{};
        if (std::exchange(last[place], report) != report) heard_at[place] = boot_time();
        if (Result<> its = check_scribe(place, report, heard_at[place]); !its) all_well = std::move(its);
        seen += report.pages_seen;
        stored += report.pages_stored;
        vouched_ += report.vouched;
        has_broken_locks_ = has_broken_locks_ || report.saw_broken_locks;
        if (report.state == Report::State::writing) busy.push_back(place);
      }
      FDSM_TRY(all_well);
      if (busy.empty()) return {};
      if (std::exchange(progress, seen - busy.size()) != seen - busy.size()) progress_at = boot_time();
      const Result<> patient = check_patience(
          progress_at, fmt::format("host {} has written nothing to {}",
                                   post_.name_of(task_.hosts[busy.front()]), post_.archive.string()));
      if (!patient && patient.error().code == ETIMEDOUT && 2 * busy.size() < task_.scribe_count) {
        for (const std::size_t place : busy) copier_.excused_.set(raw(task_.hosts[place]));
        return fail(patient.error().message);
      }
      FDSM_TRY(patient);
      if (progress_.due() && !copier_.terms_.quiet) {
        post_.say(fmt::format("archiving step {}: {}%, {}", record_.step,
                              100 * seen / connection_.layout().block_pages(),
                              progress_.of(stored * page_size)));
      }
    }
  }

  Result<> publish() {
    std::uint64_t named_bytes = 0;
    for (const Listed& listed : arrays_) named_bytes = std::max(named_bytes, arrays::end_of(listed.array));
    Manifest manifest{.step = record_.step,
                      .time = std::time(nullptr),
                      .block_bytes = connection_.layout().block_pages() * page_size,
                      .used_bytes = named_bytes,
                      .record = record_for_copy(record_),
                      .broken_locks = broken_locks_,
                      .cores = cores_};
    const auto bytes =
        on_disk([claim = copier_.claim_, archive = post_.archive, draft = draft_, parts = task_.parts(),
                 vouched = vouched_, catalogue = write_catalogue(arrays_), manifest]() mutable {
          return seal_draft(draft, parts, vouched, catalogue, manifest)
              .and_then([&] { return claim->publish(draft, manifest.step); })
              .map([&] { note_pruning_due(archive); })
              .map([&] { return manifest.stored_bytes(); });
        });
    FDSM_TRY(bytes);
    copier_.excused_.reset();
    copier_.copied_ = record_.checkpoint;
    if (!copier_.terms_.quiet)
      post_.say(fmt::format("archived step {}: {}", record_.step, progress_.of(*bytes)));
    return {};
  }

  Copier& copier_;
  const Post& post_ = copier_.post_;
  const Timeout timeout_ = post_.call_timeout;
  Connection& connection_;
  const job::NodeSet hosts_;
  std::uint32_t checkpoint_;
  const Patience& patience_;
  Task task_;
  job::JobRecord record_;
  Path draft_;
  std::vector<Listed> arrays_;
  std::uint32_t vouched_ = 0;
  bool has_broken_locks_ = false;
  std::vector<std::uint32_t> broken_locks_;
  job::CoreCounts cores_;
  Progress progress_;
  std::shared_ptr<std::atomic<bool>> answers_ = std::make_shared<std::atomic<bool>>();
  bool hang_told_ = false;
};

Result<> Copier::copy(Connection& connection, const job::JobRecord& record, Task::Kind kind,
                      const Patience& patience) {
  return Try{*this, connection, record, kind, patience}.run();
}

void Copier::remove_old_copies(Line& line, const std::function<bool()>& waits) {
  Connection* const connection = pruner_.prune(claim_, known_, waits) ? line.get() : nullptr;
  const Patience patience = [&](std::uint32_t) { return waits() ? until_hang_is_told : Duration{}; };
  // Otherwise the next copy tells.
  if (connection != nullptr)
    (void)Try{*this, *connection, known_, Task::Kind::rest, patience}.tell_remaining_steps();
}

Result<> Copier::claim(Connection& connection, const Patience& patience) {
  return Try{*this, connection, known_, Task::Kind::rest, patience}.claim();
}

}  // namespace fdsm::archive
