#include "coherence/imports.h"

#include <ranges>

#include "core/planted.h"

namespace fdsm {
namespace {

/// A reader takes in one while its writer copies the next.
constexpr std::uint64_t longest_import = 256;
/// Their frames may take this fraction of the memory limit.
constexpr std::uint64_t imports_share = 8;

}  // namespace

Imports::Import* Imports::find(ProcessId process, PageRun run) {
  const auto own = imports_.find(process);
  if (own == imports_.end()) return nullptr;
  const auto found = own->second.lower_bound(run.first);
  return found != own->second.end() && found->second.run.overlaps(run) ? &found->second : nullptr;
}

Imports::Import* Imports::overlapping(PageRun run) {
  for (const ProcessId process : imports_ | std::views::keys) {
    if (Import* const import = find(process, run)) return import;
  }
  return nullptr;
}

Peer Imports::source_of(ProcessId process, PageId id) {
  const Page* const page = table_.find(id);
  const bool wanted = page != nullptr && page->activity && page->activity->demand.uses_page();
  return wanted || find(process, {id}) != nullptr ? Peer{} : puller_.source_of(id);
}

void Imports::ask(ProcessId process, PageRun run, const Puller::When& when, const Lesson& lesson,
                  std::uint64_t expires_at) {
  const Layout& layout = context_.layout;
  if (!context_.lending() || context_.era.block.now != Block::held) return;
  const PageId end = std::min(run.end(), PageId{layout.block_pages()});
  for (PageRun part{run.first}; part.first < end; part = {part.end()}) {
    const Peer owner = source_of(process, part.first);
    while (part.count < longest_import && part.end() < end &&
           layout.shard_of(part.end()) == layout.shard_of(part.first) &&
           source_of(process, part.end()) == owner)
      ++part.count;
    if (owner != Peer{} && owner != context_.self)
      begin({.process = process, .run = part, .owner = owner, .expires_at = expires_at}, when, lesson);
  }
}

void Imports::begin(Import import, const Puller::When& when, const Lesson& lesson) {
  Memory& memory = context_.ports.memory;
  const PageRun run = import.run;
  const ShardId shard = context_.layout.shard_of(run.first);
  const Tenancy* const tenancy = tenancies_.obtain(shard, false);
  if (tenancy == nullptr || !tenancies_.leased(shard) ||
      !memory.may_entrust(import.process, run, Access::read) ||
      pages_ + run.count > std::max<std::uint64_t>(context_.settings.resident_limit / imports_share, 2))
    return;
  Roster& roster = *memory.roster(import.process);
  const std::span used = roster.used_imports();
  import.slot = static_cast<std::size_t>(
      std::ranges::find_if(used, [](const Roster::Import& one) { return one.serial == 0; }) - used.begin());
  if (import.slot == Roster::capacity || !memory.reserve(run)) return;
  import.serial = router_.next_serial();
  import.generation = tenancy->view.generation;

  Roster::Import& entry = roster.imports[import.slot];
  entry.run = run;
  entry.beat = when.beat;
  entry.gate = when.gate;
  entry.lesson = lesson;
  entry.serial = import.serial;
  roster.imports_used = std::max(used.size(), import.slot + 1);
  ++roster.edition;
  links_.send(import.owner, msg::Import{{run.first, import.generation},
                                        run.count,
                                        tenancy->number,
                                        import.serial,
                                        when.beat,
                                        when.gate,
                                        roster.address});
  imports_[import.process][PageId{raw(run.end()) - 1}] = import;
  ++shards_[shard];
  pages_ += run.count;
  ++context_.counters.imports;
}

void Imports::on(Peer from, const msg::Exported& answer) {
  for (const ProcessId process : imports_ | std::views::keys) {
    const Import* const import = find(process, {answer.subject.page});
    if (import == nullptr || import->serial != answer.serial || import->owner != from) continue;
    Roster* const roster = context_.ports.memory.roster(process);
    if (roster == nullptr || answer.writer.name == 0) return end(import->run);
    roster->imports[import->slot].writer = answer.writer;
    roster->imports[import->slot].granted = answer.serial;
    return void(++roster->edition);
  }
}

// A page's copy set has one entry for this node, so imports that share a page end together.
void Imports::end(PageRun run) {
  while (const Import* const found = overlapping(run)) {
    const Import import = *found;
    auto& own = imports_.at(import.process);
    own.erase(own.lower_bound(import.run.first));
    if (own.empty()) imports_.erase(import.process);
    const ShardId shard = context_.layout.shard_of(import.run.first);
    if (--shards_[shard] == 0) shards_.erase(shard);
    pages_ -= import.run.count;
    if (Roster* const roster = context_.ports.memory.roster(import.process)) {
      roster->imports[import.slot].serial = 0;
      ++roster->edition;
    }
    if (!planted("import-ends-alone")) end(import.run);
    context_.ports.memory.revoke(import.process, import.run);
    if (!planted("ended-import-not-borrowed")) note_borrowed(import);
    links_.send(import.owner,
                msg::ImportEnded{{import.run.first, import.generation}, import.run.count, import.serial});
    ended_.push_back(import);
    if (planted("import-ends-alone")) return;
  }
}

void Imports::end(ShardId shard) {
  const std::uint64_t pages = context_.layout.shard_pages();
  if (!planted("import-outlasts-tenancy")) end(PageRun{PageId{raw(shard) * pages}, pages});
}

void Imports::leave(ProcessId process) {
  while (imports_.contains(process)) end(imports_.at(process).begin()->second.run);
}

// The writer may have begun an interval of which this node has yet to hear.
void Imports::note_borrowed(const Import& import) {
  const std::uint32_t interval = std::max(context_.era.checkpoint, context_.begun.checkpoint) + 1;
  for (const PageId page : import.run.pages()) borrowed_.note(page, interval);
}

void Imports::note_borrowed() {
  for (const auto& own : imports_ | std::views::values) {
    for (const Import& import : own | std::views::values) note_borrowed(import);
  }
}

}  // namespace fdsm
