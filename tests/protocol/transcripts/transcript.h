// What the nodes of a story send and sync, in order, as text that a person can read and compare.
#pragma once

#include "story.h"

namespace fdsm::sim {

/// Records from its making on, through the fabric's tap. Heartbeats and acknowledgements are left out.
class Transcript {
 public:
  /// Every host needs a name.
  Transcript(Story& story, std::map<NodeId, std::string> names);
  Transcript(const Transcript&) = delete;
  ~Transcript() { story_.lose_nothing(); }

  /// Adds a line of the story's own.
  void remark(std::string text);
  /// All so far, with the totals last.
  [[nodiscard]] std::string text();

 private:
  /// Each of `from` does `what`, to each of `to`. Like events in a row share a line.
  struct Line {
    std::string what;
    std::vector<std::string> from;
    std::vector<std::string> to;
    auto operator<=>(const Line&) const = default;
  };
  using Meeting = std::tuple<std::uint32_t, Lane, std::uint64_t>;

  void note(NodeId from, NodeId to, const Message& message);
  /// Chance may order the messages of one instant, so they are sorted.
  void end_instant();

  Story& story_;
  std::map<NodeId, std::string> names_;
  std::vector<Line> lines_;
  std::vector<Line> sent_;  ///< At `instant_`.
  Time instant_{};
  std::vector<Meeting> meetings_;
  std::map<NodeId, std::uint64_t> synced_;
  std::size_t messages_ = 0;
  std::size_t syncs_ = 0;
};

/// Expects each telling to be the text of NAME.txt, in the current folder. FDSM_RENEW puts the first there.
void expect_pinned(const std::string& name, const std::vector<std::string>& tellings);

}  // namespace fdsm::sim
