// Carries out, in a rank's own process, the part of its plans that its node has put in its roster.
//
// Only two records move rights. A writer sends `data` once it has shut the pages, and opens them again when
// every reader that it has sent them to is `done`. The rest only says when to try.
#pragma once

#include <memory>

#include "core/roster.h"
#include "core/task.h"
#include "core/trust.h"
#include "direct/lanes.h"
#include "direct/own_pages.h"
#include "exchange/beats.h"
#include "exchange/plan.h"

namespace fdsm {

class Learner;

/// One thread at a time calls it, and nothing in it waits.
class RankExecutor {
 public:
  RankExecutor(Roster& roster, OwnPages& pages);
  ~RankExecutor();
  /// Until then it only counts beats.
  void connect(Lanes& lanes);
  [[nodiscard]] bool connected() const { return lanes_ != nullptr; }
  /// It has imports or exports.
  [[nodiscard]] bool busy() const { return !imports_.empty() || !exports_.empty(); }
  [[nodiscard]] bool has_imports() const { return !imports_.empty(); }

  void barrier(std::uint32_t site);
  [[nodiscard]] bool begins_round(std::uint64_t value) const { return round_ != value; }
  void wait(const call::Wait& wait);
  /// The node wants to be called for this beat. Ask it once for each.
  [[nodiscard]] bool calls_node(const Roster::Beat& beat);
  /// This barrier must be held by the nodes.
  [[nodiscard]] bool meets_at_node() const;
  /// For a beat that it is not called for. True if it needs a call after all.
  [[nodiscard]] bool log(const Roster::Beat& beat);

  enum class Receives : bool { nothing, all };
  /// These two take turns, for as long as the rank is at its beat. Others wait for the first. One that
  /// receives nothing sends only what was wanted before, and needs no take().
  Task give(Receives receives = Receives::all);
  Task take();

  [[nodiscard]] bool imports(PageId page) { return import_of(page) != nullptr; }
  /// An import shows the word at that value or above. If not, it is asked for again, to come when the word
  /// is.
  [[nodiscard]] bool reached(const call::Wait& wait);
  /// How many pages that are due after the last barrier or wait have yet to come, or to come back.
  [[nodiscard]] std::uint64_t pages_due() const;
  /// The rank goes on without those, and is slower to wait for them again.
  void go_on();

 private:
  struct When {
    std::uint64_t beat = 0;
    Gate gate{};
    [[nodiscard]] bool same(const When& other) const {
      return gate == other.gate && (gate != Gate{} || beat == other.beat);
    }
  };
  struct Import {
    enum class State : std::uint8_t {
      idle,
      asked,
      mapped,
      spent,     ///< It is to be unmapped.
      returned,  ///< Its writer is to be told.
    };
    std::size_t slot = 0;
    std::uint64_t serial = 0;
    PageRun run;
    std::optional<When> wanted;  ///< Until that has come.
    State state = State::asked;
    std::optional<Lanes::Lane> lane{};
    std::uint64_t used_at = 0;  ///< The beat that it was last wanted for.
    bool reached = false;
    bool to_drop = false;  ///< At the next beat.
    Trust punctual{};
  };
  struct Export {
    enum class State : std::uint8_t { returned, shutting, lent };
    std::size_t slot = 0;
    std::uint64_t number = 0;
    PageRun run;
    std::uint64_t serial = 0;
    std::optional<When> wanted;
    std::uint32_t life = 0;  ///< As in msg::Import.
    Lanes::Lane lane{};
    State state = State::returned;
    std::uint64_t lent_at = 0;  ///< A count of beats.
    Trust punctual{};
  };
  struct Step : std::suspend_always {
    OwnPages& pages;
    [[nodiscard]] bool await_suspend(std::coroutine_handle<> rest) const { return pages.stops(rest); }
  };

  [[nodiscard]] Step step() { return {{}, pages_}; }
  void follow_roster();
  void adopt_import(std::size_t slot);
  void adopt_export(std::size_t slot);
  [[nodiscard]] bool stands(const Import& one) const {
    return roster_.imports[one.slot].serial == one.serial;
  }
  [[nodiscard]] bool stands(const Export& one) const {
    return roster_.exports[one.slot].number == one.number;
  }
  [[nodiscard]] Import* import_of(PageId page);
  [[nodiscard]] bool due(const Import& import) const;
  [[nodiscard]] bool due(const Export& one) const;
  [[nodiscard]] bool due(const When& when);
  [[nodiscard]] bool node_needs(const Roster::Beat& beat) const;

  void carry_out(const Plan& next);
  static void want(Import& import, const When& when);
  void tell_writers();
  void receive();
  void note_data(Import& import, const Lanes::Arrival& arrival);
  Task send_due();
  Task map_arrived();
  Task open_returned();

  Roster& roster_;
  OwnPages& pages_;
  Lanes* lanes_ = nullptr;
  std::uint64_t edition_ = 0;    ///< Of the roster.
  std::vector<Import> imports_;  ///< By their first pages, which stand for them in the learner.
  std::vector<Export> exports_;  ///< Likewise.
  std::unique_ptr<Learner> learner_;
  Beats beats_;
  std::uint64_t barriers_ = 0;
  std::uint64_t last_beat_ = 0;         ///< That had a plan.
  std::optional<std::uint64_t> round_;  ///< The value that it waits for, unless the last beat was a barrier.
  Gate awaited_{};
  std::uint64_t sendings_ = 0;

  std::vector<Lanes::Arrival> arrivals_;
  std::vector<std::pair<Import*, std::span<const std::byte>>> arrived_;
  std::vector<const Export*> to_open_;
  std::vector<OwnPages::Filling> fillings_;
  std::vector<PageRun> runs_;
};

}  // namespace fdsm
