// Asks for pages before programs do: on their own hints, and along strides. A wrong guess
// costs time, never a wrong answer, because what is fetched ahead is an ordinary copy or grant.
#pragma once

#include <deque>

#include "exchange/exchange.h"
#include "prefetch/early_saves.h"
#include "prefetch/streams.h"

namespace fdsm {

class Prefetcher {
 public:
  Prefetcher(Context& context, Coherence& coherence, Exchange& exchange, const Saver& saver);

  void fault(ProcessId process, PageId page, Access access, bool may_write);
  void hint(PageId first, std::uint64_t pages, Access access);
  /// A process has met others.
  void beat();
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
    ProcessId process{};
  };

  void save_contested();
  void anticipate_write(Page& page, Access access, bool may_write);
  bool follow_guesses();
  [[nodiscard]] Step judge(const Guess& guess);
  [[nodiscard]] std::size_t window() const;

  Context& context_;
  Coherence& coherence_;
  Exchange& exchange_;
  Streams streams_;
  EarlySaves early_saves_;
  std::deque<Guess> guesses_;
  std::deque<std::pair<PageId, Time>> asked_;
  std::size_t allowance_ = 64;  ///< Of pages on their way. It doubles each round trip until answers are late.
  std::size_t too_wide_ = SIZE_MAX;
  std::size_t answers_ = 0;
  Time backed_off_at_{};
  /// Pages that programs have faulted on since the last beat, because another node had used them.
  std::vector<PageId> contested_;
};

}  // namespace fdsm
