// Asks for pages before programs do: on their own hints, along strides, and by their habits. A wrong guess
// costs time, never a wrong answer, because what is fetched ahead is an ordinary copy or grant.
#pragma once

#include <deque>

#include "prefetch/early_saves.h"
#include "prefetch/habits.h"
#include "prefetch/streams.h"

namespace fdsm {

class Prefetcher {
 public:
  Prefetcher(Context& context, Coherence& coherence, const Saver& saver);

  void fault(PageId page, Access access, bool may_write);
  void hint(PageId first, std::uint64_t pages, Access access);
  void wait(const call::Wait& wait);
  void waited(PageId page);
  void reach_barrier(std::uint64_t barrier, bool in_checkpoint);
  /// The barrier is over, but ranks would only fault on copies that are about to come.
  [[nodiscard]] bool worth_waiting();
  void checkpointed();
  /// Another job has begun.
  void forget();
  /// True if it asked for anything.
  bool advance();

 private:
  /// The pages that a guess may take. It goes by the page whose fault set it off.
  enum class Reach : std::uint8_t {
    unshared,  ///< This node's own, up to the first that others have copies of.
    own,
    cautious,  ///< Any, up to one that was once fetched for nothing.
    anywhere,  ///< The program has just passed such a page.
    hinted,
  };
  enum class Step : std::uint8_t { take, skip, stop };
  struct Guess {
    Stretch stretch;
    Reach reach = Reach::cautious;
  };

  void beat(std::uint64_t beat);
  [[nodiscard]] bool only_flags(PageId page);
  void foresee_round(const call::Wait& first);
  void note_pace();
  void save_contested();
  [[nodiscard]] Time drops_begin() const;
  void anticipate_write(Page& page, Access access, bool may_write);
  bool follow_guesses();
  [[nodiscard]] Step judge(const Guess& guess);
  [[nodiscard]] std::size_t window() const;

  Context& context_;
  Coherence& coherence_;
  const Saver& saver_;
  Streams streams_;
  Habits habits_;
  EarlySaves early_saves_;
  std::deque<Guess> guesses_;
  std::deque<std::pair<PageId, Time>> asked_;
  std::size_t allowance_ = 64;  ///< Of pages on their way. It doubles each round trip until answers are late.
  std::size_t too_wide_ = SIZE_MAX;
  std::size_t answers_ = 0;
  Time backed_off_at_{};
  std::vector<call::Wait> round_;
  /// Pages that programs have faulted on since the last beat, because another node had used them.
  std::vector<PageId> contested_;

  std::uint64_t quick_beats_ = 0;
  std::uint64_t sent_by_beat_ = 0;
  bool beaten_ = false;      ///< There has been a beat since the last checkpoint.
  bool publishing_ = false;  ///< The last beat's pages have yet to be looked at.
  bool save_early_ = false;  ///< The last beat has yet to look for pages to save early.
  Time dropped_at_{};
  Time wait_until_ = never;
};

}  // namespace fdsm
