// Watches one process's loads and the invalidations of its copies, and proposes a plan for each of its beats.
//
// A page that is loaded after a wait for a word of the same writer's belongs to that word's mailbox. It keeps
// time by the waits for that word alone, and comes when the word has been raised, whatever the two processes
// do between. Other pages keep time by all the process's beats.
#pragma once

#include <map>

#include "core/calls.h"
#include "exchange/beats.h"
#include "exchange/plan.h"
#include "exchange/timetable.h"

namespace fdsm {

class Learner {
 public:
  [[nodiscard]] const Beats& beats() const { return beats_; }

  /// These three are beats. Each returns the plan for the next.
  const Plan& barrier(std::uint64_t number, std::uint32_t site);
  const Plan& board(std::uint32_t site);
  const Plan& round(const call::Wait& first);
  /// A later wait of the round.
  void wait(const call::Wait& wait);
  /// It has ended, with a page from that node.
  void waited(const call::Wait& wait, NodeId writer);
  void declare(const call::Declare& declared);

  /// The process needs a copy, for `certain` or by another guess.
  void load(PageId page, bool certain);
  /// It is neither here nor on its way, whatever has been asked for.
  void missing(PageId page);
  /// A copy that is about to be dropped has bytes with that digest.
  void sample(PageId page, std::uint64_t digest);
  /// Another process of the node has had the page mapped for this one too.
  void vouch(PageId page);
  /// A process of this node writes the page, for `certain` or by another guess.
  void store(PageId page, bool certain);
  /// For a write after the beat with that name. True if the page had best come, on trial, at the beat after.
  bool invalidated(PageId page, NodeId writer, std::uint64_t beat);
  /// Another process takes this one's place, and runs the same program from its start.
  void rewind();

  /// For a page that it has just proposed to fetch, unless that may have ceased to change.
  [[nodiscard]] std::optional<Lesson> lesson(PageId page);
  /// Plans the page as the learner that gave the lesson at this beat will.
  void adopt(PageId page, const Lesson& lesson);
  /// Its process fetches it by itself. It is planned no more, until it is doubted and then loaded.
  void retire(PageId page);
  /// It has been fetched with no trials, and must pass them again.
  void doubt(PageId page);
  void forget(PageId page);
  /// Some page that the process loads has been rewritten, or declared.
  [[nodiscard]] bool exchanges() const { return exchanges_; }

  [[nodiscard]] bool has_loaded(PageId page) const { return copies_.contains(page); }
  /// Only for a page that it has loaded.
  [[nodiscard]] bool has_tried(PageId page) const { return copies_.at(page).tried; }
  /// Likewise.
  [[nodiscard]] std::uint32_t period(PageId page) { return timetable_of(copies_.at(page)).period(page); }
  [[nodiscard]] bool plans_for(PageId page) const;
  [[nodiscard]] bool is_declared(PageId page) const;
  [[nodiscard]] const Plan& plan() const { return proposed_; }
  /// What the mailboxes of the present round are expected to bring.
  [[nodiscard]] std::span<const PageRun> mail() const { return mail_; }

 private:
  /// A word's offset in the block.
  using Word = std::uint64_t;

  struct Mailbox {
    Word word = 0;
    std::optional<NodeId> writer;
    std::uint64_t value = 0;  ///< The last that was waited for.
    std::uint64_t stride = 0;
    std::uint64_t waited_at = 0;
    std::uint32_t life = 1;  ///< For how many beats its pages are read.
    bool open = false;       ///< Those beats have yet to pass.
    /// A wait that finds its word ready does not reach the node, unless it is the first of its round.
    Mailbox* leader = nullptr;
    std::vector<Mailbox*> followers;
    std::optional<PageRun> declared;
    bool siteless = false;  ///< All waits for it count as made at one site.
    Timetable timetable;
    std::vector<Timetable::Forecast> put_off;  ///< Until it closes, since their last copies are in use.

    [[nodiscard]] Gate next_value() const {
      return {Gate::Kind::word, static_cast<std::uint16_t>(word % page_size), PageId{word / page_size},
              value + std::max<std::uint64_t>(stride, 1)};
    }
  };
  struct Copy {
    enum class State : std::uint8_t {
      faulted,
      asked,
      spoilt,   ///< It was asked for, and has been invalidated or has failed to come.
      proved,   ///< It was kept, and has been rewritten.
      kept,     ///< Its bytes have ceased to change, so it stays until it is seen to be rewritten.
      overdue,  ///< That should have happened by now.
    };
    State state = State::faulted;
    bool retired = false;
    bool tried = false;
    bool certain = false;          ///< Some load of it was.
    bool hasty = false;            ///< It was asked for at its first invalidation.
    std::optional<NodeId> writer;  ///< Once it has been rewritten.
    std::uint32_t life = 0;  ///< Beats from its use to its rewriting. Zero if there are none, or unknown.
    /// A store of the same bytes leaves no trace, so a copy is kept after so many samples in a row were
    /// alike.
    std::uint16_t alike = 0;
    std::uint16_t most_alike = 3;
    std::uint64_t digest = 0;
    std::uint64_t used_at = 0;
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
  [[nodiscard]] Mailbox* mailbox_for(PageId page, const Copy& copy);
  [[nodiscard]] Timetable& timetable_of(const Copy& copy) {
    return copy.mailbox != nullptr ? copy.mailbox->timetable : timetable_;
  }
  void forget_some();
  [[nodiscard]] bool left_to_replay(std::uint64_t count) const;
  /// With the neighbours that were last used with it.
  void forget_strip(PageId page);
  [[nodiscard]] bool used_at(std::uint64_t page, std::uint64_t count) const;
  void note_use(PageId page, Copy& copy);
  void presume(std::span<const PageId> pages);
  void ask(std::vector<Timetable::Forecast>& pages, const Mailbox* box);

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
  Calendar<PageId> drops_;
  std::vector<Timetable::Forecast> forecasts_;
  std::vector<PageRun> mail_;
  Plan next_;  ///< It grows until the next beat.
  Plan proposed_;
};

}  // namespace fdsm
