#include "job_story.h"

#include "programs/job_record.h"
#include "record/encoding.h"

namespace fdsm::sim {
namespace {

// A checkpoint that is under way may change the record first.
Task edit_record(Process& process, std::function<void(JobRecord&)> edit) {
  JobRecord record;
  for (bool swapped = false; !swapped;) {
    co_await read_record(process, record);
    const std::uint64_t revision = record.revision;
    edit(record);
    record.revision = revision + 1;
    const Call swap = job::swap_in(record, process.machine().cluster().layout());
    const Answer answer = co_await process.call(swap);
    if (answer.outcome != Outcome::ok) co_await exit_now(process);
    swapped = answer.value == revision;
  }
  process.machine().input().raise_era(record.era());
}

}  // namespace

JobStory::JobStory(std::size_t hosts, std::uint64_t resident_limit, std::uint64_t shards)
    : Story(hosts, 1, shards, 1, resident_limit) {
  cluster().on_start = nullptr;
}

std::optional<std::uint64_t> JobStory::resume(std::vector<NodeId> nodes) {
  if (nodes.empty()) nodes = {bystanders()[0], bystanders()[1]};
  ranks = start_job(nodes);
  return all_call(ranks, restore(), 10s);
}

void JobStory::lend(std::uint64_t value) {
  ASSERT_TRUE(store(*ranks[0], value));
  ASSERT_EQ(load(*ranks[1]), value);
  ASSERT_EQ(disks_with(value), 0U);
}

bool JobStory::store_at(Process& process, Address address, std::uint64_t value) {
  const auto stored = std::make_shared<bool>(false);
  process.touch(address.page, Access::write).then([&process, address, value, stored](const Mapped&) {
    process.store(address, value);
    *stored = true;
  });
  return wait_until([&stored] { return *stored; }, bound);
}

void JobStory::change_record(const std::function<void(JobRecord&)>& edit) {
  Process& process = attach(outside());
  process.start_thread(edit_record(process, edit));
  ASSERT_TRUE(wait_until([&process] { return process.exited(); }, 10s));
}

void JobStory::submit(const job::Event& event) {
  change_record([&event](JobRecord& record) { record = job::apply(record, event).value(); });
}

void JobStory::end_job(job::State state) {
  change_record([state](JobRecord& record) {
    const job::Event end = state == job::State::abandoned
                               ? job::Event{job::Abandon{record.run, record.attempt}}
                               : job::EndRun{record.run, state == job::State::finished ? 0 : 1};
    // With no job, this only tells the outside host the era.
    if (record.active()) record = job::apply(record, end).value();
  });
}

std::optional<Answer> JobStory::call_from_outside(const Call& call) {
  return finish(begin(attach(outside()).call(call)), 10s);
}

std::size_t JobStory::disks_with(std::uint64_t value) {
  return cluster().witness().disks_with(word, [value](std::uint64_t found) { return found == value; });
}

void JobStory::rejoin_a_keeper() {
  const View before = view();
  Machine& keeper = host(keepers()[keepers()[0] == before.steward.node ? 1 : 0]);
  keeper.crash();
  keeper.start();
  ASSERT_TRUE(wait_until([&] { return view().generation > before.generation; }, 10s));
  ASSERT_TRUE(becomes_whole(outside()));
}

void JobStory::cut_power() {
  for (Machine& machine : cluster().machines()) machine.crash();
  lose_nothing();
  for (Machine& machine : cluster().machines()) machine.start();
  ASSERT_TRUE(becomes_whole(outside()));
}

}  // namespace fdsm::sim
