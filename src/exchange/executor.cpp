#include "exchange/executor.h"

#include <ranges>

namespace fdsm {
namespace {

void merge_groups(std::vector<PageGroup>& groups) {
  std::ranges::sort(groups, {}, &PageGroup::first);
  std::size_t kept = 0;
  for (const PageGroup group : groups) {
    if (kept > 0 && groups[kept - 1].first == group.first) {
      groups[kept - 1].pages |= group.pages;
    } else {
      groups[kept++] = group;
    }
  }
  groups.resize(kept);
}

PageGroup::Mask mask_in(const std::vector<PageGroup>& groups, PageId first) {
  const auto found = std::ranges::lower_bound(groups, first, {}, &PageGroup::first);
  return found != groups.end() && found->first == first ? found->pages : 0;
}

}  // namespace

void Executor::take(Member& member, const Plan& plan) const {
  const std::uint64_t limit = context_.layout.block_pages();
  for (const PageRun run : plan.drop)
    for_each_group(run, limit, [&](PageGroup group) { member.next_dropped.push_back(group); });
  for (const Plan::Fetch& fetch : plan.fetch) {
    member.fetches_by_beat |= fetch.when == Gate{};
    for_each_group(fetch.run, limit, [&](PageGroup group) {
      member.next_fetched.push_back(group);
      std::vector<Fetch>& fetches = member.to_fetch;
      if (fetches.empty() || fetches.back().group.first != group.first || fetches.back().when != fetch.when)
        fetches.push_back({{group.first}, fetch.when});
      fetches.back().group.pages |= group.pages;
      if (fetch.mapped) fetches.back().mapped |= group.pages;
    });
  }
}

void Executor::beat(ProcessId process, std::uint64_t name, const Plan& next) {
  coherence_.pusher().beat(process, name);
  Member& member = members_[process];
  member.beat = name;
  member.to_drop.insert(member.to_drop.end(), member.next_dropped.begin(), member.next_dropped.end());
  // What waits for a word may have come, and been used, since it was asked for.
  for (PageGroup& group : member.next_fetched) group.remove(mask_in(member.next_dropped, group.first));
  member.awaited = member.fetched = member.next_fetched;
  member.next_fetched.clear();
  member.next_dropped.clear();
  member.to_fetch.clear();
  member.fetches_by_beat = false;
  take(member, next);
  if (const Plan* advised = coherence_.advisor().plan(process)) take(member, *advised);
  merge_groups(member.next_fetched);
  merge_groups(member.next_dropped);
  behind_ |= !member.to_drop.empty() || !member.to_fetch.empty();
  expect_drops(process, member.next_dropped);
}

void Executor::expect_drops(ProcessId process, const Groups& groups) {
  to_unmap_.clear();
  for (const PageGroup group : groups) group.for_each([&](PageId id) { to_unmap_.push_back(id); });
  if (!to_unmap_.empty()) context_.ports.memory.expect_discard(process, to_unmap_);
}

void Executor::amend(ProcessId process, const Plan& more) {
  const auto member = members_.find(process);
  if (member == members_.end() || (more.fetch.empty() && more.drop.empty())) return;
  Groups& dropped = member->second.next_dropped;
  const Groups before = std::exchange(dropped, {});
  take(member->second, more);
  merge_groups(dropped);
  expect_drops(process, dropped);
  dropped.insert(dropped.end(), before.begin(), before.end());
  merge_groups(dropped);
  merge_groups(member->second.next_fetched);
  behind_ |= !more.fetch.empty();
}

bool Executor::awaits_beat(ProcessId process, bool barrier) const {
  const auto found = members_.find(process);
  if (found == members_.end()) return false;
  const Member& member = found->second;
  return !member.next_dropped.empty() || (barrier ? member.fetches_by_beat : !member.next_fetched.empty());
}

void Executor::leave(ProcessId process) {
  members_.erase(process);
  coherence_.pusher().leave(process);
  coherence_.imports().leave(process);
}

// Of the processes that share a copy, the last to come to the beat gives it up.
PageGroup Executor::unneeded(PageGroup group, const Member& asking) const {
  for (const Member& member : members_ | std::views::values) {
    if (member.beat > asking.beat) continue;
    group.remove(mask_in(member.fetched, group.first));
    if (&member != &asking) group.remove(mask_in(member.next_dropped, group.first));
    if (member.beat < asking.beat) group.remove(mask_in(member.next_fetched, group.first));
  }
  return group;
}

bool Executor::being_unmapped() {
  const bool any = std::ranges::any_of(members_ | std::views::keys, [&](ProcessId process) {
    return context_.ports.memory.letting_go(process);
  });
  unmapping_since_ = any ? std::min(unmapping_since_, context_.now) : never;
  return any && context_.now - unmapping_since_ < Memory::longest_unmapping;
}

void Executor::carry_out(ProcessId process, Member& member) {
  for (const Fetch& fetch : member.to_fetch) member.to_drop.push_back(fetch.group);
  if (member.to_drop.empty()) return;
  merge_groups(member.to_drop);
  for (PageGroup& group : member.to_drop) group = unneeded(group, member);
  given_up_ = member.to_drop;
  coherence_.puller().drop(member.to_drop);
  std::erase_if(member.to_drop, [](PageGroup group) { return group.pages == 0; });
  std::erase_if(member.to_fetch, [&](Fetch& fetch) {
    fetch.group.pages &= mask_in(given_up_, fetch.group.first);
    fetch.group.for_each([&](PageId id) {
      if (coherence_.imports().find(process, {id}) != nullptr) fetch.group.remove(id);
    });
    coherence_.puller().pull(fetch.group, {member.beat + 1, fetch.when}, fetch.mapped);
    fetch.group.pages &= mask_in(member.to_drop, fetch.group.first);
    return fetch.group.pages == 0;
  });
  lingering_ |= !member.to_drop.empty();
}

bool Executor::advance() {
  if (!behind_ && !lingering_) return false;
  if (being_unmapped()) return context_.wake_at(context_.now + Memory::unmapping_look), false;
  lingering_ = false;
  unmapping_since_ = never;
  for (auto& [process, member] : members_) carry_out(process, member);
  return std::exchange(behind_, false);
}

bool Executor::expecting(ProcessId process) {
  const auto member = members_.find(process);
  if (member == members_.end()) return false;
  Groups& awaited = member->second.awaited;
  while (!awaited.empty() && !coherence_.puller().expects(awaited.back())) awaited.pop_back();
  return !awaited.empty();
}

bool Executor::expecting(PageRun run) {
  bool any = false;
  for_each_group(run, context_.layout.block_pages(),
                 [&](PageGroup group) { any = any || coherence_.puller().expects(group); });
  return any;
}

}  // namespace fdsm
