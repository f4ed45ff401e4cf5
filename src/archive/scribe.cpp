#include "archive/scribe.h"

#include "archive/aside.h"
#include "archive/claim.h"
#include "dump/stock.h"
#include "job/dead_holders.h"
#include "system/parallel.h"

namespace fdsm::archive {
namespace {

using namespace std::chrono_literals;

// For each batch of pages. It outlasts a restart of the job.
constexpr Timeout time_for_pages = 60s;
constexpr std::size_t threads_in_a_hurry = 4;

}  // namespace

/// Its threads own it, since they may outlive the scribe.
struct Scribe::Work {
  Task task;
  Path draft;
  std::vector<Path> sockets;
  std::atomic<bool> called_off = false;
  std::atomic<std::uint32_t> pages_seen = 0;
  std::atomic<std::uint32_t> pages_stored = 0;
  std::atomic<std::uint32_t> vouched = 0;
  std::atomic<bool> saw_broken_locks = false;
  Result<> result;

  void note(const Result<>& outcome) {
    if (!outcome && !called_off.exchange(true)) result = outcome;
  }

  Result<> write_piece(const dump::Cluster& cluster, const dump::Stock& stock, PageRun run, PartWriter& part,
                       std::vector<std::byte>& pages) {
    static constexpr PageBytes zeros{};
    std::vector<Call> reads;
    for (std::uint64_t page = raw(run.first); page < raw(run.first) + run.count; ++page) {
      if (!stock.blank(PageId{page})) reads.push_back(cluster.read(PageId{page}));
    }
    if (reads.empty()) return {};
    const std::vector<Answer> answers = cluster.connection.call_all(reads, cluster.timeout);
    Piece piece{.first_page = static_cast<std::uint32_t>(raw(run.first))};
    pages.clear();
    for (std::size_t index = 0; index < answers.size(); ++index) {
      const SharedBytes& bytes = answers[index].bytes;
      if (answers[index].outcome != Outcome::ok) return fail(last_error());
      if (!bytes || std::memcmp(bytes->data(), zeros.data(), page_size) == 0) continue;
      piece.present.set(raw(std::get<call::ReadPinned>(reads[index]).page) - piece.first_page);
      pages.insert(pages.end(), bytes->begin(), bytes->end());
    }
    if (!pages.empty()) FDSM_TRY(part.add(piece, pages));
    pages_stored += static_cast<std::uint32_t>(piece.present.count());
    return {};
  }

  Result<> write_shard(const dump::Cluster& cluster, std::uint64_t shard, PartWriter& part) {
    const Layout& layout = cluster.connection.layout();
    const std::uint64_t first = shard * layout.shard_pages();
    const std::uint64_t end = std::min(first + layout.shard_pages(), layout.block_pages());
    const auto stock = dump::Stock::take(cluster, {.in_block = first * page_size, .bytes = page_size});
    FDSM_TRY(stock);
    std::vector<std::byte> pages;
    for (std::uint64_t page = first; page < end && !called_off; page += Piece::most_pages) {
      const auto count = static_cast<std::uint32_t>(std::min<std::uint64_t>(Piece::most_pages, end - page));
      FDSM_TRY(write_piece(cluster, *stock, {PageId{page}, count}, part, pages));
      pages_seen += count;
    }
    const auto broken = job::broken_locks_in(cluster.connection, shard, task.pin,
                                             static_cast<std::uint32_t>(task.changes), cluster.timeout);
    if (!broken) return fail(last_error());
    if (!broken->empty()) saw_broken_locks = true;
    return {};
  }

  Result<> write_part(std::size_t index) {
    const auto connection = attach_patiently(sockets[index % sockets.size()], time_for_pages);
    if (!connection) return fail(last_error());
    const dump::Cluster cluster{*connection, time_for_pages, task.pin};
    PartWriter part;
    FDSM_TRY(part.create(draft / name_of_part(index)));
    in_parallel((connection->layout().shards() + task.parts() - 1 - index) / task.parts(),
                [&](std::size_t turn) {
                  if (!called_off) note(write_shard(cluster, index + turn * task.parts(), part));
                },
                task.kind == Task::Kind::hurry ? threads_in_a_hurry : 1);
    if (called_off) return {};
    return part.finish().map([&](const Seal& seal) { vouched += voucher_for(index, seal); });
  }

  Result<> write_parts(std::size_t place) {
    if (sockets.empty()) return fail("none of its nodes is up");
    in_parallel(task.parts_a_scribe,
                [&](std::size_t own) { note(write_part(place * task.parts_a_scribe + own)); });
    return called_off && result ? fail("it was called off") : result;
  }
};

Scribe::Scribe(const Post& post) : post_(post) {
  thread_ = std::async(std::launch::async, [this] {
    while (!dismissed_) {
      Connection* connection = line_.get();
      if (connection == nullptr || !attend(*connection)) std::this_thread::sleep_for(50ms);
    }
  });
}

Scribe::~Scribe() {
  dismissed_ = true;
  do {
    line_.interrupt();
  } while (!ends_within(thread_, 5ms));
  call_off();
  if (writing_.valid()) writing_.wait_for(between_reports);
}

job::Tried<> Scribe::attend(Connection& connection) {
  const auto task = read_task(connection, post_.call_timeout);
  JOB_TRY(task);
  if (std::exchange(task_, task->number) != task->number) take_up(*task);
  if (!work_) {
    // Not for ever, since its node may be paused.
    await_task(connection, task_, 3 * post_.call_timeout);
    return {};
  }
  JOB_TRY(post_report(connection, place_, look_at_work(), post_.call_timeout));
  if (report_.state != Report::State::writing) work_.reset();
  return {};
}

void Scribe::take_up(const Task& task) {
  call_off();
  place_ = static_cast<std::size_t>(std::ranges::find(task.scribes(), post_.host) - task.scribes().begin());
  if (task.run != post_.run || place_ == task.scribe_count) return;
  report_ = {.task = static_cast<std::uint32_t>(task.number)};
  work_ = std::make_shared<Work>();
  work_->task = task;
  work_->draft = Claim::draft(post_.archive, task.claim, task.draft);
  work_->sockets = post_.sockets();
  writing_ = run_aside([work = work_, place = place_] { return work->write_parts(place); });
}

Report Scribe::look_at_work() {
  const Duration pause = std::min<Duration>(200ms + 4ms * work_->task.scribe_count, between_reports);
  if (writing_.valid() && ends_within(writing_, pause)) {
    const Result<> written = writing_.get();
    report_.state = written ? Report::State::done : Report::State::failed;
    if (!written && written.error().code == 0)
      post_.say("this host cannot read its share of a copy: " + written.error().message);
    if (!written) report_.error = static_cast<std::uint8_t>(written.error().code);
  }
  ++report_.beat;
  report_.pages_seen = work_->pages_seen;
  report_.pages_stored = work_->pages_stored;
  report_.vouched = work_->vouched;
  report_.saw_broken_locks = work_->saw_broken_locks;
  return report_;
}

void Scribe::call_off() {
  if (work_) std::exchange(work_, nullptr)->called_off = true;
}

}  // namespace fdsm::archive
