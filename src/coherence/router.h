// Gets a request to the page's owner. Each hop leads to a higher epoch, apart from visits to the steward,
// which hears of most handoffs, so a request cannot loop and a stale chain is never followed far.
//
// Between machines a page can move as fast as a request. One that chases it goes back to the steward, at most
// five times, and makes the writers that it passes ask there too. Then it waits at them, or they wait at it.
//
// Writers that keep coming back form a line. Each waits at one that had its turn a little earlier, and joins
// the queue only when the page gets there. So grants carry a few requests however large the crowd is, and a
// writer deals with the same few nodes in every round.
#pragma once

#include "coherence/frames.h"
#include "coherence/usher.h"
#include "keeping/keeper.h"
#include "keeping/tenancies.h"

namespace fdsm {

class Router {
 public:
  Router(Context& context, Links& links, Keeper& keeper, PageTable& table, Frames& frames)
      : context_(context), links_(links), keeper_(keeper), table_(table), frames_(frames) {}

  /// The steward owns every page that it has not given away.
  void claim_if_first_owner(Page& page, const Tenancy& tenancy);
  /// Sends one of this node's own requests on its way.
  void start(Page& page, const Tenancy& tenancy, msg::Request request);
  /// The same for any request that has not been routed yet.
  void launch(Page& page, const Tenancy& tenancy, msg::Request request);
  /// For a request that has reached a node which is not the owner.
  void forward(Page& page, const Tenancy& tenancy, msg::Request request);
  void learn(Page& page, Peer owner, std::uint64_t epoch);
  /// The page is about to leave with its queue, in answer to `first`. Returns the grant's `before`.
  [[nodiscard]] std::vector<Peer> note_handoff(Page& page, const msg::Request& first);
  /// Whether a parked request came to wait behind this node, rather than overtook its grant for that epoch.
  [[nodiscard]] static bool waited_at_tail(const msg::Request& request, std::uint64_t epoch);
  /// An epoch no later than the one in which the request began to wait where it is.
  [[nodiscard]] static std::uint64_t waits_since(const msg::Request& request);
  /// One of this node's requests was answered by that owner.
  void answered(Page& page, Peer owner, std::uint64_t epoch, std::uint8_t hops);
  /// The same for a grant, which may have come unasked.
  void granted(Page& page, Peer grantor, const msg::Grant& grant);
  /// Whether the steward can do without news of the handoff that answers this request.
  [[nodiscard]] bool spares_steward(const Page& page, const msg::Request& request) const;
  /// As Context::distance(), for the nodes that use that shard.
  [[nodiscard]] Duration distance(const Tenancy& tenancy) const;
  [[nodiscard]] std::uint64_t next_serial() { return ++last_serial_; }

 private:
  void send(const Page& page, const Tenancy& tenancy, msg::Request request, bool to_steward);
  /// True if this node handed the page on with writers in its queue, and has sent the request to the last.
  bool send_to_tail(const Page& page, msg::Request& request);
  /// True if a crowd is taking turns, and the request has gone to wait at a writer that is a little ahead.
  bool send_into_line(const Page& page, msg::Request& request);
  /// At the steward. True if the request has gone to wait at a writer that asked earlier.
  bool line_up(Page& page, msg::Request& request);
  [[nodiscard]] Usher::Place place_for(Page& page, const msg::Request& request);
  [[nodiscard]] bool left_lately(const Page& page) const;
  /// For a request that is bound for the steward. True if it has gone to a node of this machine instead.
  bool gather(const Tenancy& tenancy, msg::Request& request);
  void pass(Peer to, msg::Request request);
  /// Who is likely to have the page, by its neighbours. No peer if nobody is.
  [[nodiscard]] Peer guess_owner(Page& page, const msg::Request& request);
  void note_answer(Page& page, Peer owner, std::uint64_t epoch, std::uint8_t hops);
  [[nodiscard]] static bool may_wait_here(Page& page, const msg::Request& request);

  struct Tail {
    Generation generation{};
    std::uint64_t epoch = 0;
    std::uint64_t meeting = 0;  ///< After the next, that queue is long gone.
    Peer writer;                ///< The last in the queue then, so it owns the page in a later epoch.
    Peer ahead;                 ///< In a crowd: the owner `line_lead` turns before this node.
  };
  /// Null unless this node handed the page on with writers in its queue, and knows of no later epoch.
  [[nodiscard]] const Tail* tail_for(const Page& page, const msg::Request& request) const;

  Context& context_;
  Links& links_;
  Keeper& keeper_;
  PageTable& table_;
  Frames& frames_;
  boost::unordered_flat_map<PageId, Tail> tails_;
  Usher usher_{context_};
  std::uint64_t last_serial_ = 0;
};

}  // namespace fdsm
