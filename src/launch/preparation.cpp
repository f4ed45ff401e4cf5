#include "launch/preparation.h"

#include "arrays/connected.h"
#include "cluster/spreading.h"
#include "cluster/succession.h"
#include "dump/later_writes.h"
#include "dump/versions.h"
#include "job/presence.h"
#include "launch/going_on.h"
#include "launch/story.h"
#include "record/placement.h"
#include "transport/observer.h"

namespace fdsm::launch {
namespace {

using job::JobRecord;
using job::Tried;

constexpr int longest_survey = 16;  // In call timeouts.

/// The record knows of writes outside a job only once they are in a checkpoint.
Tried<bool> is_written(Connection& connection, Timeout timeout) {
  const auto names = arrays::directory_behind(connection, timeout).list();
  if (names && !names->empty()) return true;
  const std::array block{dump::Extent{.bytes = connection.layout().block_pages() * page_size}};
  const auto versions = dump::digest_of_versions({connection, timeout}, block);
  if (!names || !versions) return tl::unexpected{Outcome::unavailable};
  return *versions != std::uint64_t{0};
}

/// So many at once means that this host is slow.
job::NodeSet credible(const job::NodeSet& silent, const job::NodeSet& usable) {
  return 4 * silent.count() > usable.count() ? job::NodeSet{} : silent;
}

}  // namespace

Preparation::Preparation(const Site& site, Timeout call_timeout, Duration patience)
    : site_(site),
      call_timeout_(call_timeout),
      patience_(patience),
      longest_survey_(std::clamp(std::chrono::ceil<Timeout>(patience / 8), call_timeout,
                                 longest_survey * call_timeout)) {}

Tried<std::string> Preparation::hosts_to_wait_for(Connection& connection, const JobRecord& record) const {
  auto silent = job::yet_to_answer(connection, job::Roll::arrived, job::launchers_of(record),
                                   job::arrival(record.run), call_timeout_)
                    .map(job::set_of);
  JOB_TRY(silent);
  // A few hosts that come after the job has finished must not run it again by themselves.
  const std::vector<NodeId> hosts = working_hosts(site_.config);
  if (2 * record.launchers.count() <= hosts.size()) *silent |= job::set_of(hosts) & ~record.launchers;
  return some_of(job::members(*silent), [&](NodeId host) { return address_of(site_.config, host); });
}

Tried<> Preparation::complete_findings(Connection& connection, JobRecord& record, Order& order) const {
  if (!order.archive.folder.empty() && !order.archived.newest) {
    JOB_TRY(others_see_a_copy(connection, record, call_timeout_).map([&](bool so) {
      order.archived.others_see_more = so;
    }));
  }
  order.block_is_written = order.block_is_as_given_up = false;
  const auto choice = choose_start(record, order, Look::last);
  if (!choice || order.fresh) return {};
  const auto note = [&](bool written) { order.block_is_written = written; };
  if (*choice == nullptr) return look_for_later_writes(connection, record, order);
  if (record.has_checkpoint || record.filling != 0 || record.erasing()) return {};
  // The first look spares a program that is at work here, which a reservation would end.
  JOB_TRY(is_written(connection, longest_survey_).map(note));
  if (order.block_is_written) return {};
  JOB_TRY(reserve_block(connection, record));
  return is_written(connection, longest_survey_).map(note);
}

Tried<> Preparation::look_for_later_writes(Connection& connection, JobRecord& record, Order& order) const {
  if (!must_look_for_later_writes(record, order)) return {};
  JOB_TRY(job::finish_restore(connection, record, longest_survey_).map([&](const JobRecord& now) {
    if (now.run == record.run) record = now;
  }));
  JOB_TRY(reserve_block(connection, record));
  const auto written = dump::has_later_writes({connection, longest_survey_}, record.checkpoint);
  if (!written) return tl::unexpected{Outcome::unavailable};
  order.block_is_written = *written;
  order.block_is_as_given_up = !*written;
  return {};
}

Tried<> Preparation::reserve_block(Connection& connection, JobRecord& record) const {
  const auto reserved =
      job::change_record(connection, record, job::ReserveBlock{record.revision}, call_timeout_);
  JOB_TRY(reserved);
  if (reserved->run != record.run || !reserved->reserved()) return tl::unexpected{Outcome::unavailable};
  record = *reserved;
  JOB_TRY(job::ask(connection, call::Flush{}, longest_survey_));
  return {};
}

void Preparation::call_roll(const JobRecord& record) {
  const Duration lease = site_.config.lease;
  if (roll_.silent.valid() && roll_.attempt == record.attempt && boot_time() - roll_.called < lease) return;
  roll_ = {record.attempt, boot_time(), record.usable,
           std::async(std::launch::async,
                      [this, lease, usable = record.usable] { return silent_nodes(usable, lease / 3); })};
}

// A lost host's lock passes on a lease after its ranks were missed, and an attempt that counted on it would
// wait that long for nothing. A host that is wrongly left out asks for its ranks back.
job::NodeSet Preparation::suspects(const JobRecord& record) {
  if (!record.after_loss) return {};
  if (!roll_.silent.valid() || roll_.attempt != record.attempt) call_roll(record);
  const Duration lease = site_.config.lease;
  const bool is_over = roll_.silent.wait_for(Duration{}) == std::future_status::ready;
  // If the lost host has left the record meanwhile, the others answer sooner than it would be given up on.
  if (record.usable != roll_.usable && !is_over)
    return credible(silent_nodes(record.usable, lease / 3), record.usable);
  const job::NodeSet silent = credible(roll_.silent.get() & record.usable, record.usable);
  // Some may have been started again since, or only have been slow.
  return is_over ? silent_nodes(silent, lease / 12) : silent;
}

job::NodeSet Preparation::silent_nodes(const job::NodeSet& usable, Duration patience) const {
  const job::NodeSet remote = usable & ~job::set_of(site_.nodes);
  const auto key = load_key(site_.folder.key());
  if (remote.none() || !key) return {};
  const auto reports =
      observe(site_.config, *key, {}, patience, [&](NodeId node) { return remote[raw(node)]; });
  job::NodeSet silent;
  for (std::size_t node = 0; reports && node < reports->size(); ++node)
    silent[node] = remote[node] && !(*reports)[node];
  return silent;
}

// Every shard must serve before an attempt begins, because a reset that came later could end it.
Tried<> Preparation::prepare_block(Connection& connection, const JobRecord& record) {
  if (record.after_loss) call_roll(record);
  const auto serving = job::ask(connection, call::Restore{record.rewind_due()}, survey_timeout_);
  survey_timeout_ = serving ? call_timeout_ : std::min(2 * survey_timeout_, longest_survey_);
  JOB_TRY(serving);
  if (record.attempts == 0 && !record.begun) {
    const Succession succession{site_.notes, site_.config};
    succession.release_origins();
    spread_by_ = std::min(spread_by_, spreading_deadline(patience_));
    if (boot_time() < spread_by_ && (keepers_are_spreading(connection, {}, call_timeout_) ||
                                     !succession.has_ended(connection, call_timeout_)))
      return tl::unexpected{Outcome::unavailable};
  }
  if (!record.erasing()) return {};
  const auto cleared = arrays::directory_behind(connection, call_timeout_).clear();
  if (cleared) return {};
  return tl::unexpected{
      static_cast<Outcome>(fail(static_cast<Outcome>(cleared.error().code), cleared.error().cause))};
}

}  // namespace fdsm::launch
