#include "coherence/exports.h"

#include "core/planted.h"

namespace fdsm {

const Exports::Export* Exports::behind(const Reader& entry) const {
  const auto found = std::ranges::find_if(exports_, [&](const Export& one) {
    return one.serial == entry.serial && one.reader == entry.tenant.peer;
  });
  return found != exports_.end() ? &*found : nullptr;
}

// Any other entry may stand for pages that an earlier writer has sent, and that are still mapped.
bool Exports::may_join(const Page& page, Peer reader) const {
  return std::ranges::all_of(page.copy_set, [&](const Reader& entry) {
    return planted("import-replaces-any-entry") || entry.tenant.peer != reader || behind(entry) != nullptr;
  });
}

bool Exports::begin(ProcessId writer, Peer reader, const msg::Import& import) {
  const PageRun run{import.subject.page, import.count};
  const auto rival = [&](const Export& one) {
    return !planted("two-writers-export") && one.process != writer && one.run.overlaps(run);
  };
  Memory& memory = context_.ports.memory;
  if (!memory.may_entrust(writer, run, Access::write) || std::ranges::any_of(exports_, rival)) return false;
  Roster& roster = *memory.roster(writer);
  const std::span used = roster.used_exports();
  const auto slot = static_cast<std::size_t>(
      std::ranges::find_if(used, [](const Roster::Export& one) { return one.number == 0; }) - used.begin());
  if (slot == Roster::capacity) return false;
  Roster::Export& entry = roster.exports[slot];
  entry.run = run;
  entry.serial = import.serial;
  entry.beat = import.beat;
  entry.gate = import.gate;
  entry.life = import.life;
  entry.reader = import.reader;
  entry.number = ++last_number_;
  roster.exports_used = std::max(used.size(), slot + 1);
  ++roster.edition;
  exports_.push_back({writer, reader, import.serial, import.subject, run, slot});
  links_.send(reader, msg::Exported{import.subject, import.serial, roster.address});
  return true;
}

template <class Ends>
std::vector<PageRun> Exports::end_if(Ends ends) {
  std::vector<PageRun> ended;
  std::erase_if(exports_, [&](const Export& one) {
    if (!ends(one)) return false;
    if (Roster* const roster = context_.ports.memory.roster(one.process)) {
      roster->exports[one.slot].number = 0;
      ++roster->edition;
    }
    ended.push_back(one.run);
    return true;
  });
  return ended;
}

std::vector<PageRun> Exports::end(Peer reader, std::uint64_t serial) {
  return end_if([&](const Export& one) { return one.reader == reader && one.serial == serial; });
}

std::vector<PageRun> Exports::leave(ProcessId process) {
  return end_if([&](const Export& one) {
    if (one.process == process) links_.send(one.reader, msg::Exported{one.subject, one.serial, {}});
    return one.process == process;
  });
}

std::optional<ProcessId> Exports::gatekeeper(const Page& page) const {
  const Export* any = nullptr;
  for (const Reader& entry : page.copy_set) {
    if (planted("gated-beside-copy") && behind(entry) == nullptr) continue;
    any = behind(entry);
    if (any == nullptr) return std::nullopt;
  }
  return any != nullptr && serves(page, any->process) ? std::optional{any->process} : std::nullopt;
}

bool Exports::serves(const Page& page, ProcessId process) const {
  Memory& memory = context_.ports.memory;
  if (!page.resident() || !context_.lending() || !memory.may_entrust(process, {page.id}, Access::write))
    return false;
  if (!page.activity) return true;
  bool returned = false;
  memory.roster(process)->for_each_returned({page.id}, [&](PageRun) { returned = true; });
  return std::ranges::all_of(page.activity->demand.faulters, [&](const auto& faulter) {
    return faulter.second != Access::write || (faulter.first == process && returned);
  });
}

std::vector<Reader> Exports::spare_imports(Page& page) const {
  std::vector<Reader> spared;
  if (exports_.empty()) return spared;
  std::erase_if(page.copy_set, [&](const Reader& entry) {
    const Export* const one = behind(entry);
    return one != nullptr && serves(page, one->process) && (spared.push_back(entry), true);
  });
  return spared;
}

std::vector<PageRun> Exports::runs() const {
  std::vector<PageRun> all;
  all.reserve(exports_.size());
  for (const Export& one : exports_) all.push_back(one.run);
  return all;
}

}  // namespace fdsm
