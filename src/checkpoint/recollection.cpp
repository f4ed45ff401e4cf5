#include "checkpoint/recollection.h"

#include <bit>

#include "checkpoint/lock_page.h"
#include "core/marked_locks.h"

namespace fdsm {
namespace {

constexpr std::string_view not_pinned = "that checkpoint is no longer kept";
/// Keepers take turns by runs of this many pages, as they do for saves.
constexpr std::uint64_t pages_per_turn = 256;

std::vector<VersionRun> newest_before(const Shelf& shelf, std::uint32_t checkpoint) {
  msg::Sealed report;
  shelf.report(report);
  std::map<PageId, Version> newest;
  for (const auto* listed : {&report.confirmed, &report.unconfirmed}) {
    for (const VersionRun& run : *listed) {
      if (run.version.interval < checkpoint)
        run.for_each([&](PageId page) { newest[page] = std::max(newest[page], run.version); });
    }
  }
  std::vector<VersionRun> runs;
  for (const auto& [page, version] : newest) append(runs, page, version);
  return runs;
}

bool is_latest(Pin pin) { return pin.checkpoint == call::ReadPinned::latest; }

/// As LockTables::free_all() would find them.
Answer marked_locks_in(const Body& table) {
  std::vector<std::pair<std::uint32_t, std::uint64_t>> held;
  const lock_page::Stamp stamp =
      lock_page::read(table, [&](std::uint32_t id, Peer, std::uint64_t, std::uint64_t flags) {
        if ((flags & lock_page::repaired_flag) == 0) held.emplace_back(id, flags);
      });
  MarkedLocks marked;
  if (held.size() > marked.locks.size()) return refusal("too many locks were held at that checkpoint");
  for (const auto& [id, flags] : held)
    marked.locks[marked.count++] = {id, flags != 0 ? 0 : stamp.block_changes + 1};
  return {.bytes = std::make_shared<PageBytes>(std::bit_cast<PageBytes>(marked))};
}

}  // namespace

void Recollection::follow_pin() {
  if (std::exchange(pin_, context_.era.pin) == context_.era.pin) return;
  std::erase_if(shards_, [this](const auto& entry) {
    if (is_latest(entry.first.second) || entry.first.second >= pin_) return false;
    for (const auto& [page, read] : entry.second.reads)
      finished_.emplace_back(read.call, refusal(std::string{not_pinned}));
    return true;
  });
}

void Recollection::start(CallId call, const call::ReadPinned& read) {
  follow_pin();
  const bool of_locks = context_.layout.holds_program_locks(read.page);
  // This node may have yet to hear of the pin. Only keepers that have will answer.
  const bool pinned =
      read.pin >= pin_ && read.pin.checkpoint != 0 && (of_locks || context_.layout.in_block(read.page));
  if (!(is_latest(read.pin) ? of_locks : pinned))
    return finished_.push_back({call, refusal(std::string{not_pinned})});
  const Subject subject{context_.layout.shard_of(read.page), read.pin};
  const auto [entry, fresh] = shards_.try_emplace(subject);
  Shard& shard = entry->second;
  const auto waiting = shard.reads.emplace(read.page, Read{call});
  if (fresh) ask_for_lists(subject, shard);
  if (shard.lists.size() >= quorum) fetch(shard, waiting);
}

void Recollection::cancel(CallId call) {
  for (auto& [id, shard] : shards_)
    std::erase_if(shard.reads, [&](const auto& entry) { return entry.second.call == call; });
}

void Recollection::ask_for_lists(Subject subject, Shard& shard) {
  const auto [id, pin] = subject;
  if (shard.lists.empty()) shard.nonce = context_.random();
  shard.asked_at = context_.now;
  const msg::Recollect question{id, directory_.view(id), shard.nonce, pin};
  for (const Seat& seat : question.view.seats) links_.post(seat.node, question);
  finder_.seek(id);
}

void Recollection::on(Peer from, const msg::Recollect& question) {
  keeper_.correct(from.node, question.shard, question.view);
  if (!keeper_.serving(question.shard) || (question.pin != context_.era.pin && !is_latest(question.pin)))
    return;
  const Shelf& shelf = keeper_.find(question.shard)->shelf;
  const View& view = directory_.view(question.shard);
  // One that has missed the record may list versions that a restore has undone.
  if (shelf.recorded().generation != view.generation) return;
  links_.post(from.node, msg::Recollected{question.shard, question.nonce, view.generation,
                                          newest_before(shelf, question.pin.checkpoint)});
}

void Recollection::on(Peer from, const msg::Recollected& answer) {
  const auto entry = std::find_if(
      shards_.lower_bound({answer.shard, {}}), shards_.end(),
      [&](const auto& one) { return one.first.first != answer.shard || one.second.nonce == answer.nonce; });
  if (entry == shards_.end() || entry->first.first != answer.shard) return;
  Shard& shard = entry->second;
  if (shard.lists.size() >= quorum || answer.generation < shard.generation) return;
  if (std::exchange(shard.generation, answer.generation) != answer.generation) shard.lists.clear();
  shard.lists[from.node] = answer.versions;
  if (shard.lists.size() < quorum) return;
  for (auto read = shard.reads.begin(); read != shard.reads.end();) {
    read->second.tries = 0;
    read = fetch(shard, read);
  }
}

NodeId Recollection::source(PageId page, const Read& read) const {
  const Seats& seats = directory_.view(context_.layout.shard_of(page)).seats;
  return seats[(raw(page) / pages_per_turn + read.tries) % keeper_count].node;
}

Recollection::Reads::iterator Recollection::fetch(Shard& shard, Reads::iterator read) {
  const PageId page = read->first;
  Version newest;
  for (const auto& [keeper, runs] : shard.lists) {
    const auto run = std::ranges::upper_bound(runs, raw(page), {}, &VersionRun::end);
    if (run != runs.end() && run->first <= page) newest = std::max(newest, run->version);
  }
  if (newest == Version{}) {
    finished_.emplace_back(read->second.call, Answer{});
    return shard.reads.erase(read);
  }
  read->second.version = newest;
  read->second.asked_at = context_.now;
  while (read->second.tries < keeper_count && !links_.can_keep(source(page, read->second)))
    ++read->second.tries;
  links_.post(source(page, read->second), msg::Fetch{page, newest});
  return std::next(read);
}

void Recollection::take(Peer from, const msg::Fetched& fetched) {
  const ShardId id = context_.layout.shard_of(fetched.page);
  for (auto entry = shards_.lower_bound({id, {}}); entry != shards_.end() && entry->first.first == id;
       ++entry)
    take(entry->second, from, fetched);
}

void Recollection::take(Shard& shard, Peer from, const msg::Fetched& fetched) {
  for (auto [read, end] = shard.reads.equal_range(fetched.page); read != end;) {
    Read& waiting = read->second;
    if (waiting.version == fetched.version && fetched.kind == msg::Fetched::Kind::found) {
      finished_.emplace_back(waiting.call, context_.layout.in_block(fetched.page)
                                               ? Answer{.bytes = fetched.body.bytes}
                                               : marked_locks_in(fetched.body));
      read = shard.reads.erase(read);
    } else if (waiting.version == fetched.version && from.node == source(fetched.page, waiting) &&
               shard.lists.size() >= quorum && ++waiting.tries < keeper_count) {
      read = fetch(shard, read);
    } else {
      ++read;
    }
  }
}

void Recollection::tick() {
  follow_pin();
  const Duration patience = context_.lease_over(6) + context_.grace;
  for (auto entry = shards_.begin(); entry != shards_.end();) {
    auto& [subject, shard] = *entry;
    for (auto read = shard.reads.begin(); read != shard.reads.end() && shard.lists.size() >= quorum;) {
      if (context_.now - read->second.asked_at < patience) {
        ++read;
      } else if (++read->second.tries < keeper_count) {
        read = fetch(shard, read);
      } else {
        // The same bytes have been saved again under a later version, or the keepers have changed.
        shard.lists.clear();
      }
    }
    const bool due = context_.now - shard.asked_at >= patience;
    if (due && !shard.reads.empty() && shard.lists.size() < quorum) ask_for_lists(subject, shard);
    const bool stale = shard.reads.empty() && context_.now - shard.asked_at > context_.settings.lease;
    entry = stale ? shards_.erase(entry) : std::next(entry);
  }
}

}  // namespace fdsm
