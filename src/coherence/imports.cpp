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
  if (find(process, {id}) != nullptr || (page != nullptr && page->role() == Role::owner)) return {};
  return page != nullptr && page->probable_owner != Peer{} ? page->probable_owner : puller_.source_of(id);
}

std::vector<Imports::Import*> Imports::ask(ProcessId process, PageRun run, const Puller::When& when,
                                           const Lesson& lesson) {
  const Layout& layout = context_.layout;
  std::vector<Import*> made;
  if (!context_.lending() || context_.era.block.now != Block::held) return made;
  const PageId end = std::min(run.end(), PageId{layout.block_pages()});
  for (PageRun part{run.first}; part.first < end; part = {part.end()}) {
    const Peer owner = source_of(process, part.first);
    while (part.count < longest_import && part.end() < end &&
           layout.shard_of(part.end()) == layout.shard_of(part.first) &&
           source_of(process, part.end()) == owner)
      ++part.count;
    if (owner == Peer{} || owner == context_.self) continue;
    if (Import* const import = promise({.process = process, .run = part, .owner = owner}, when, lesson))
      made.push_back(import);
  }
  return made;
}

Imports::Import* Imports::promise(Import import, const Puller::When& when, const Lesson& lesson) {
  Memory& memory = context_.ports.memory;
  const PageRun run = import.run;
  if (!memory.may_entrust(import.process, run, Access::read) ||
      pages_ + run.count > std::max<std::uint64_t>(context_.settings.resident_limit / imports_share, 2))
    return nullptr;
  Roster& roster = *memory.roster(import.process);
  const std::span used = roster.used_imports();
  import.slot = static_cast<std::size_t>(
      std::ranges::find_if(used, [](const Roster::Import& one) { return one.serial == 0; }) - used.begin());
  if (import.slot == Roster::capacity) return nullptr;
  import.serial = router_.next_serial();

  Roster::Import& entry = roster.imports[import.slot];
  entry.run = run;
  entry.beat = when.beat;
  entry.gate = when.gate;
  entry.lesson = lesson;
  entry.serial = import.serial;
  roster.imports_used = std::max(used.size(), import.slot + 1);
  ++roster.edition;
  pages_ += run.count;
  promised_.emplace_back(import.process, run.first);
  return &(imports_[import.process][PageId{raw(run.end()) - 1}] = import);
}

bool Imports::advance() {
  return 0 < std::erase_if(promised_, [&](const auto& one) {
           Import* const import = find(one.first, {one.second});
           return import == nullptr || import->begun || begin(*import);
         });
}

bool Imports::begin(Import& import) {
  const PageRun run = import.run;
  const auto is_in_use = [&](PageId id) {
    const Page* const page = table_.find(id);
    return puller_.source_of(id) == Peer{} ||
           (page != nullptr && page->activity && page->activity->demand.uses_page());
  };
  if (std::ranges::any_of(run.pages(), is_in_use)) return false;
  Memory& memory = context_.ports.memory;
  const ShardId shard = context_.layout.shard_of(run.first);
  const Tenancy* const tenancy = tenancies_.obtain(shard, false);
  if (tenancy == nullptr || !tenancies_.leased(shard) || !context_.lending() ||
      !memory.may_entrust(import.process, run, Access::read) ||
      memory.roster(import.process)->imports[import.slot].serial != import.serial || !memory.reserve(run))
    return end(run, {Fallback::disturbed}), true;
  const Roster& roster = *memory.roster(import.process);
  const Roster::Import& entry = roster.imports[import.slot];
  import.generation = tenancy->view.generation;
  import.begun = true;
  links_.send(import.owner, msg::Import{{run.first, import.generation},
                                        run.count,
                                        tenancy->number,
                                        import.serial,
                                        entry.beat,
                                        entry.gate,
                                        roster.address,
                                        entry.gate == Gate{} ? entry.lesson.life : 0});
  ++shards_[shard];
  ++context_.counters.imports;
  return true;
}

void Imports::on(Peer from, const msg::Exported& answer) {
  for (const ProcessId process : imports_ | std::views::keys) {
    const Import* const import = find(process, {answer.subject.page});
    if (import == nullptr || import->serial != answer.serial || import->owner != from) continue;
    Roster* const roster = context_.ports.memory.roster(process);
    // A writer that has gone has refused nothing.
    if (roster == nullptr ||
        (answer.writer.name == 0 && roster->imports[import->slot].granted == answer.serial))
      return end(import->run, {});
    if (answer.writer.name == 0) return end(import->run, {Fallback::refused});
    roster->imports[import->slot].writer = answer.writer;
    roster->imports[import->slot].granted = answer.serial;
    return void(++roster->edition);
  }
}

// A page's copy set has one entry for this node, so imports that share a page end together.
void Imports::end(PageRun run, const Cause& cause) {
  while (const Import* const found = overlapping(run)) {
    const Import import = *found;
    auto& own = imports_.at(import.process);
    own.erase(own.lower_bound(import.run.first));
    if (own.empty()) imports_.erase(import.process);
    pages_ -= import.run.count;
    Roster* const roster = context_.ports.memory.roster(import.process);
    // The Memory may have voided it, and the slot may be another's by now.
    if (roster != nullptr && roster->imports[import.slot].serial == import.serial) {
      roster->imports[import.slot].serial = 0;
      ++roster->edition;
    }
    if (!planted("import-ends-alone")) end(import.run, cause);
    ended_.push_back({import, cause});
    if (!import.begun) continue;
    const ShardId shard = context_.layout.shard_of(import.run.first);
    if (--shards_[shard] == 0) shards_.erase(shard);
    context_.ports.memory.revoke(import.process, import.run);
    if (!planted("ended-import-not-borrowed")) note_borrowed(import);
    links_.send(import.owner,
                msg::ImportEnded{{import.run.first, import.generation}, import.run.count, import.serial});
    if (planted("import-ends-alone")) return;
  }
}

void Imports::spoil(const msg::Invalidate& invalidate) {
  const PageRun page{invalidate.subject.page};
  const auto is_meant = [&](ProcessId process) {
    const Import* const import = find(process, page);
    return import != nullptr && import->begun &&
           import->serial + (planted("own-invalidation-spares-import") ? 1 : 0) <= invalidate.serial;
  };
  if (std::ranges::any_of(imports_ | std::views::keys, is_meant))
    end(page, {Fallback::overwritten, invalidate});
}

void Imports::end(ShardId shard) {
  const std::uint64_t pages = context_.layout.shard_pages();
  if (!planted("import-outlasts-tenancy"))
    end(PageRun{PageId{raw(shard) * pages}, pages}, {Fallback::disturbed});
}

void Imports::leave(ProcessId process) {
  while (imports_.contains(process)) end(imports_.at(process).begin()->second.run, {});
}

// The writer may have begun an interval of which this node has yet to hear.
void Imports::note_borrowed(const Import& import) {
  if (!import.begun) return;
  const std::uint32_t interval = std::max(context_.era.checkpoint, context_.begun.checkpoint) + 1;
  for (const PageId page : import.run.pages()) borrowed_.note(page, interval);
}

void Imports::note_borrowed() {
  for (const auto& own : imports_ | std::views::values) {
    for (const Import& import : own | std::views::values) note_borrowed(import);
  }
}

}  // namespace fdsm
