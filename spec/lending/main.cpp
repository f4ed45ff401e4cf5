// A model of lending: an attempt's ranks see each other's unsaved stores, and nobody else does.
// Usage: lending-model-RANKS-PAGES [NAME=NUMBER | NAME]...   with the names of options.h.
#include <cstdlib>
#include <type_traits>

#include "search.h"
#include "steps.h"

struct Model {
  static const char* last_violation() { return violation; }
  static State first_state();
  static const char* stuck(const State& state);
  template <class Visit>
  static void successors(const State& s, Visit&& visit);
};

inline void check_state(const State& s) {
  for (int p = 0; p < PAGES; ++p) {
    const Page& page = s.pages[p];
    require(before(page, s.checkpoint).bytes == page.checkpointed, "a restore would not give the checkpoint");
    if (!HISTORY) require(has(page.shelf[0].bytes, page.firm), "the keepers have gone back");
  }
}

/// Merges states that behave alike.
inline void simplify(State& s) {
  FirmRead& read = s.read;
  if (read.stage != FirmRead::idle && read.asker != outsider && !active(s.nodes[read.asker])) read = {};
  if (read.stage == FirmRead::asked) read.bytes = read.heard = 0;
  const bool acknowledges = SYNCS || CALLS || LOCKS;
  for (int n = 0; n < RANKS; ++n) {
    Node& node = s.nodes[n];
    if (s.job != live && node.phase != running) node.phase = off;
    if (s.job != live || (node.phase == off && !s.pending && !s.arrived)) node.lost_stores = 0;
    for (int p = 0; p < PAGES; ++p) {
      Holding& holding = node.of[p];
      if (!active(node) || !acknowledges) holding.used = holding.borrowed = 0;
      if (!HISTORY) holding.used &= u8(~s.pages[p].shelf[0].bytes);
      if (!CUTS) holding.copy.interval = 0, holding.borrowed = holding.borrowed != 0;
      if (read.stage != FirmRead::waiting) holding.debts[0].awaited = holding.debts[1].awaited = 0;
    }
  }
  for (int p = 0; p < PAGES; ++p) {
    Page& page = s.pages[p];
    if (!HISTORY) page.firm = page.shelf[0].bytes;
    // Only the order of a page's versions matters.
    const auto each_version = [&](auto visit) {
      visit(page.version);
      for (Version& version : page.shelf) visit(version);
      for (int n = 0; n < RANKS; ++n)
        for (Debt& debt : s.nodes[n].of[p].debts) visit(debt.version);
    };
    unsigned used = 0;
    each_version([&](const Version& version) { used |= 1U << version.serial; });
    each_version([&](Version& version) {
      version.serial = u8(__builtin_popcount(used & ((2U << version.serial) - 2)));
    });
  }
}

template <class Visit>
void Model::successors(const State& s, Visit&& visit) {
  const auto step = [&](const Step& taken, auto&& change) {
    State t = s;
    violation = nullptr;
    if constexpr (std::is_void_v<decltype(change(t))>) {
      change(t);
    } else if (!change(t)) {
      return;
    }
    if (std::memcmp(&s, &t, sizeof s) != 0) check_state(t), simplify(t);
    visit(taken, t);
  };
  for (int n = 0; n < RANKS; ++n) ranks_steps(s, n, step);
  for (int p = 0; p < PAGES; ++p) {
    outsiders_steps(s, p, step);
    for (int n = 0; n < RANKS; ++n)
      ranks_page_steps(s, n, p, step), transfer_steps(s, n, p, step), saving_steps(s, n, p, step);
    shard_steps(s, p, step);
  }
  if (s.read.stage == FirmRead::asked)
    step(Step{"the owner takes the firm read", 0, 0, true}, [&](State& t) { return take_firm_read(t); });
  if (s.read.stage == FirmRead::answered)
    step(Step{"the firm read returns", 0, 0, true}, [&](State& t) { end_firm_read(t); });
  lock_steps(s, step);
  job_steps(s, step);
}

/// Does only duties, with no further failure and no help from programs, until there are none.
const char* Model::stuck(const State& state) {
  if (!LIVE) return nullptr;
  State s = state;
  for (bool moved = true; moved;) {
    moved = false;
    successors(State{s}, [&](const Step& step, const State& next) {
      if (step.duty && !std::exchange(moved, true)) s = next;
    });
  }
  for (int p = 0; p < PAGES; ++p)
    if (!served(s, p) || s.pages[p].recalling) return "a page is never served again";
  return s.read.stage != FirmRead::idle ? "a firm read never returns" : nullptr;
}

/// The first attempt has restored.
State Model::first_state() {
  State s{};
  s.attempt = s.lender = s.checkpoint = 1;
  s.lock.holder = nobody;
  for (int n = 0; n < RANKS; ++n) s.nodes[n].phase = running, s.nodes[n].attempt = s.nodes[n].interval = 1;
  for (int p = 0; p < PAGES; ++p) {
    Page& page = s.pages[p];
    page.version = page.shelf[0] = {1, 0, 0};
    page.owner = steward;
  }
  simplify(s);
  return s;
}

int main(int count, char** arguments) {
  std::map<std::string, int*> options;
#define NAME_OPTION(name, value) options[#name] = &(name);
  OPTIONS(NAME_OPTION)
  for (int i = 1; i < count; ++i) {
    const std::string word = arguments[i];
    const auto equals = word.find('=');
    const auto option = options.find(word.substr(0, equals));
    if (option == options.end()) return std::printf("unknown option %s\n", arguments[i]), bad_usage;
    *option->second = equals == word.npos ? 1 : std::atoi(word.c_str() + equals + 1);
  }
  if (WRITES > 3) return std::puts("three writes at most"), bad_usage;
  return Search<Model>{TABLE_BITS}.run();
}
