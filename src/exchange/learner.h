// Watches one process's loads and the invalidations of its copies, and proposes a plan for each of its beats.
//
// A page that is loaded after a wait for a word of the same writer's belongs to that word's mailbox. It keeps
// time by the waits for that word alone, and comes when the word has been raised, whatever the two processes
// do between. Other pages keep time by all the process's beats.
#pragma once

#include <map>
#include <set>

#include "core/calls.h"
#include "core/fallback.h"
#include "exchange/beats.h"
#include "exchange/plan.h"
#include "exchange/timetable.h"

namespace fdsm {

class Learner {
 public:
  struct Writer {
    NodeId node{};
    std::uint32_t rank = 0;  ///< As in msg::Invalidate.
    auto operator<=>(const Writer&) const = default;
  };

  /// That a process uses a page.
  enum class Evidence : std::uint8_t {
    guess,   ///< A stream has asked for it, and may have run on into the next strip.
    likely,  ///< A script has brought it.
    certain,
    awaited,  ///< As certain, but it has only waited for a word there.
  };

  [[nodiscard]] const Beats& beats() const { return beats_; }

  /// These three are beats. Each returns the plan for the next.
  const Plan& barrier(std::uint64_t number, std::uint32_t site);
  const Plan& board(std::uint32_t site, std::uint64_t meetings = 1);
  const Plan& round(const call::Wait& first);
  /// A later wait of the round.
  void wait(const call::Wait& wait);
  /// It has ended, with a page from that node.
  void waited(const call::Wait& wait, NodeId writer);
  void declare(const call::Declare& declared);

  void load(PageId page, Evidence evidence = Evidence::certain);
  /// It is neither here nor on its way, whatever has been asked for.
  void missing(PageId page);
  /// A copy that is about to be dropped has bytes with that digest.
  void sample(PageId page, std::uint64_t digest);
  /// The page was last used when the other, of a process on the same node, used it, and will be planned
  /// alike. False if that is not known, or this one has yet to come so far.
  bool imitate(const Learner& other, PageId page);
  /// Another process of the node has had the page mapped for this one too.
  void vouch(PageId page);
  /// That node has the page now, whichever last invalidated it.
  void locate(PageId page, NodeId owner);
  /// A process of this node writes the page, for `certain` or by another guess.
  void store(PageId page, bool certain);
  /// For a write after the beat with that name. True if the page had best come, on trial, at the beat after.
  bool invalidated(PageId page, Writer writer, std::uint64_t beat);
  /// Another process takes this one's place, and runs the same program from its start.
  void rewind();

  /// For a page that it has just proposed to fetch, unless that may have ceased to change.
  [[nodiscard]] std::optional<Lesson> lesson(PageId page);
  /// Plans the page as the learner that gave the lesson at this beat will.
  void adopt(PageId page, const Lesson& lesson);
  /// For pages with one lesson. Its process fetches them by itself, and they cost nothing here.
  void retire(PageRun run);
  /// It plans them again, after a trial if they are `in_doubt`. If they are in use now, says what they were
  /// to wait for.
  std::optional<Gate> resume(PageRun run, bool in_doubt);
  void forget(PageId page);
  /// Some page that the process loads has been rewritten, or declared.
  [[nodiscard]] bool exchanges() const { return exchanges_; }

  [[nodiscard]] bool has_loaded(PageId page) const { return copies_.contains(page); }
  /// Only for a page that it has loaded.
  [[nodiscard]] bool has_tried(PageId page) const { return copies_.at(page).tried; }
  [[nodiscard]] bool has_proved(PageId page) const {
    return has_loaded(page) && (copies_.at(page).proved || is_declared(page));
  }
  /// Only for a page that it has loaded. In beats.
  [[nodiscard]] std::uint64_t period(PageId page) const { return std::max(copies_.at(page).period, 2U); }
  /// It has seen the page rewritten, and its last use was no guess.
  [[nodiscard]] bool knows(PageId page) const;
  /// None unless it has been rewritten.
  [[nodiscard]] std::optional<Writer> writer_of(PageId page) const;
  /// It has been rewritten, and has only ever been waited on.
  [[nodiscard]] bool only_flags(PageId page) const;
  [[nodiscard]] bool plans_for(PageId page) const;
  /// It has surely loaded the page, and not in an array that ranks share.
  [[nodiscard]] bool reads(PageId page) const;
  /// It has yet to see the page rewritten, and would plan it if it did.
  [[nodiscard]] bool watches(PageId page) const;
  /// It has been asked for, to be used about now.
  [[nodiscard]] bool expects(PageId page) const;
  /// One rank has last rewritten both, between the same two beats.
  [[nodiscard]] bool in_one_strip(PageId one, PageId other) const;
  /// Why a load of it would be no part of any plan.
  [[nodiscard]] Fallback obstacle(PageId page) const;
  [[nodiscard]] const Plan& plan() const { return proposed_; }
  /// What it has added to that since.
  [[nodiscard]] Plan take_amendment();
  /// The sites of beats at which it will have something new to propose.
  [[nodiscard]] std::vector<std::uint32_t> take_sites() { return std::exchange(sites_, {}); }
  /// What the mailboxes of the present round are expected to bring.
  [[nodiscard]] std::span<const PageRun> mail() const { return mail_; }

 private:
  /// A word's offset in the block.
  using Word = std::uint64_t;

  struct Mailbox {
    Word word = 0;
    std::optional<Writer> writer;
    std::uint64_t value = 0;  ///< The last that was waited for.
    std::uint64_t stride = 0;
    std::uint64_t waited_at = 0;
    std::uint64_t waited_before = 0;
    std::uint32_t life = 1;  ///< For how many beats its pages are read.
    bool open = false;       ///< Those beats have yet to pass.
    /// A wait that finds its word ready does not reach the node, unless it is the first of its round.
    Mailbox* leader = nullptr;
    std::vector<Mailbox*> followers;
    std::optional<PageRun> declared;
    bool siteless = false;  ///< All waits for it count as made at one site.
    Timetable timetable;
    std::vector<Timetable::Forecast> put_off;  ///< Until it closes, since their last copies are in use.

    [[nodiscard]] Gate gate(std::uint64_t least) const {
      return {Gate::Kind::word, static_cast<std::uint16_t>(word % page_size), PageId{word / page_size},
              least};
    }
    [[nodiscard]] Gate next_value() const { return gate(value + std::max<std::uint64_t>(stride, 1)); }
  };
  struct Copy {
    enum class State : std::uint8_t {
      faulted,
      asked,
      spoilt,   ///< It was asked for, and has been invalidated or has failed to come.
      changed,  ///< It was kept, and has been rewritten.
      retired,
      kept,     ///< Its bytes have ceased to change, so it stays until it is seen to be rewritten.
      overdue,  ///< That should have happened by now.
    };
    State state = State::faulted;
    bool tried = false;
    bool certain = false;  ///< Some load of it was.
    bool hasty = false;    ///< It was asked for at its first invalidation.
    bool proved = false;   ///< It has been needed for certain since it was rewritten, or resumed.
    bool loaded = false;   ///< And not only waited on.
    bool doubted = false;  ///< An import of it has been ended to see whether it is still of use.
    bool missed = false;   ///< It did not come when it was last asked for.
    bool guessed = false;  ///< Its last use was, and nothing has borne that out.
    bool rewritten = false;
    std::optional<Writer> writer;  ///< Once it has been rewritten, by a program that meets others.
    std::uint64_t written = 0;     ///< The name of that one's beat, as the last invalidation said.
    std::uint8_t ignored = 0;      ///< Guesses.
    std::uint32_t period = 0;
    std::uint32_t life = 0;  ///< Beats from its use to its rewriting. Zero if there are none, or unknown.
    /// A store of the same bytes leaves no trace, so a copy is kept after so many samples in a row were
    /// alike.
    std::uint16_t alike = 0;
    std::uint16_t most_alike = 3;
    std::uint64_t digest = 0;
    std::uint64_t used_at = 0;
    std::uint64_t used_after = 0;  ///< That beat's name.
    std::uint64_t dropped_at = 0;
    Mailbox* mailbox = nullptr;

    [[nodiscard]] std::uint64_t spent_at() const {
      return used_at + (mailbox != nullptr ? mailbox->life : life);
    }
  };

  /// Pages that were loaded after a barrier at one site, and then written here. Where there are many, ranks
  /// share an array, whose pages have several writers. prefetch/replay orders those, and does worse with a
  /// part.
  struct Sharing {
    std::uint64_t used_at = 0;
    std::uint32_t pages = 0;
    std::uint32_t visits_left = 0;
    bool certain = false;  ///< Of one page's load and store. Streams run on into the next strip.
  };

  const Plan& beat(std::uint32_t site, const call::Wait* first);
  Mailbox& mailbox(PageId page, std::uint16_t offset);
  static void follow(Mailbox& leader, Mailbox& box);
  void open(Mailbox& box, std::uint64_t value, std::uint32_t site);
  void close(Mailbox& box);
  /// Of the writer of a mailbox's word to that of a page.
  enum class Strangeness : std::uint8_t { none, unknown, other_rank, other_node };
  [[nodiscard]] static Strangeness strangeness(const Mailbox& box, const Copy& copy);
  [[nodiscard]] Mailbox* mailbox_for(PageId page, const Copy& copy);
  [[nodiscard]] Timetable& timetable_of(const Copy& copy) {
    return copy.mailbox != nullptr ? copy.mailbox->timetable : timetable_;
  }
  [[nodiscard]] bool is_declared(PageId page) const;
  void forget_some();
  [[nodiscard]] bool left_to_replay(std::uint64_t count) const;
  /// With the neighbours that were last used with it.
  void forget_strip(PageId page);
  [[nodiscard]] bool used_at(std::uint64_t page, std::uint64_t count) const;
  void note_strip(std::uint64_t count, const Copy& copy);
  /// False if the guess is to be ignored.
  [[nodiscard]] bool weigh(PageId page, Copy& copy, Evidence evidence);
  void note_use(PageId page, Copy& copy);
  void note_site(std::uint64_t count);
  void presume(std::span<const PageId> pages);
  /// For a mailbox that is open.
  void forecast(Mailbox& box, Plan& plan);
  void ask(std::vector<Timetable::Forecast>& pages, const Mailbox* box, Plan& plan);
  void add_drops(Plan& plan);

  Beats beats_;
  Timetable timetable_;
  std::map<Word, Mailbox> mailboxes_;
  std::vector<Mailbox*> recent_;  ///< All that are open, and others that have been waited for lately.
  Mailbox* leader_ = nullptr;     ///< Of the present round.
  std::uint32_t round_site_ = 0;
  std::uint64_t barrier_at_ = 0;
  boost::unordered_flat_map<PageId, Copy> copies_;
  std::int64_t hasty_misses_ = 0;  ///< Hasty copies that have gone unused, less those that were used.
  boost::unordered_flat_map<std::uint32_t, Sharing> sharing_;
  bool exchanges_ = false;
  bool shares_ = false;  ///< The last beat was at such a site.
  /// A count of beats at which a strip was surely used, and a time at which it was rewritten. Pages that were
  /// guessed at the first and rewritten at the second are of that strip.
  std::set<std::tuple<std::uint64_t, Writer, std::uint64_t>> strips_;
  Calendar<PageId> drops_;
  Calendar<PageId> hasty_until_;
  std::vector<Timetable::Forecast> forecasts_;
  std::vector<PageRun> mail_;
  Plan next_;  ///< It grows until the next beat.
  Plan proposed_;
  Plan amendment_;
  std::vector<std::uint32_t> sites_;
};

}  // namespace fdsm
