// Between machines a request is no quicker than the page that it chases. So a page's steward lines up the
// writers that ask it: each waits at one that asked earlier, and is there when the page comes. The first of a
// machine leads, and waits at the last leader. The others of that machine follow, and wait at their leader.
//
// Writers of one machine that have met at the page gather before they ask the steward: the lowest is their
// door, which sends the first to the steward, and the others to wait at that one.
//
// While a line lasts the page never rests, so nothing catches it from behind. A load therefore waits at the
// last leader, and so does any request that comes back from a long chase.
//
// A request passes a door only before it goes to the steward, the steward sends nobody to wait at a follower,
// and a leader joins no line twice. So each wait leads to an earlier place or a later line, and there is no
// cycle. A door or a whole line may be forgotten at any time. spec/turns.pml is the model.
#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "coherence/page.h"
#include "core/context.h"

namespace fdsm {

class Usher {
 public:
  struct Leader {
    Peer writer;
    std::uint64_t serial = 0;  ///< Of its request,
    std::uint64_t epoch = 0;   ///< which is answered in a later epoch than this.
  };
  struct Place {
    std::optional<Leader> behind;  ///< Without one, the request goes to the owner.
    bool follows = false;
  };

  explicit Usher(const Context& context) : context_(context) {}

  /// Whether a request that is addressed to the steward is one to line up.
  [[nodiscard]] bool takes(const msg::Request& request) const;
  /// For such a request, at a steward that has given the page away.
  [[nodiscard]] Place place(Page& page, const msg::Request& request);
  /// For any other there. Nobody will be sent to wait for it.
  [[nodiscard]] std::optional<Leader> last_leader(Page& page, Subject subject);
  /// That node has the page in that epoch, or has had it.
  void note_turn(PageId page, Peer owner, std::uint64_t epoch);

  /// That node has asked for the page or had it, in the subject's generation.
  void note_writer(Subject subject, Peer writer);
  /// The door for this node's requests, if it has met others of its machine at the page. It may be itself.
  [[nodiscard]] std::optional<Peer> door(Subject subject) const;
  /// At a door, for a request of its machine. Without a leader, the request goes to the steward.
  [[nodiscard]] std::optional<Leader> gather(const msg::Request& request);

 private:
  struct Door {
    Generation generation{};
    Peer lowest;
    Leader leader;
    std::uint64_t meeting = 0;                      ///< After which it asked.
    boost::container::small_vector<Peer, 4> party;  ///< Who has passed since the leader, and the leader.
  };
  struct Line {
    Generation generation{};
    Time moved{};  ///< When somebody last joined it or was heard to have left.
    boost::container::small_vector<Leader, 1> leaders;

    /// Those ahead of a leader that has had its turn hold up nobody behind it.
    bool drop_through(auto served);
  };

  Door& door_of(Subject subject);
  [[nodiscard]] bool together(Peer one, Peer other) const;
  void bring_up_to_date(Line& line, Page& page, Subject subject) const;

  const Context& context_;
  boost::unordered_flat_map<PageId, Line> lines_;
  boost::unordered_flat_map<PageId, Door> doors_;
};

}  // namespace fdsm
