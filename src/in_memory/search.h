// At a restore, the job's lowest node asks all hosts what they hold, and chooses the newest memory checkpoint
// that is whole.
#pragma once

#include <map>
#include <set>

#include "link/links.h"

namespace fdsm {

/// Where one portion is. It has no pieces if that rank was not the lowest of its node.
struct Source {
  static constexpr std::size_t most_holders = 5;
  std::uint32_t pieces = 0;
  std::uint16_t count = 0;
  std::array<NodeId, most_holders> holders{};
};

struct Find {
  MemoryCheckpoint checkpoint;
  std::vector<Source> sources;  ///< By rank.

  /// For a meeting, in which all nodes must name the same length.
  [[nodiscard]] static std::size_t size_for(std::size_t ranks) {
    return sizeof(MemoryCheckpoint) + ranks * sizeof(Source);
  }
  [[nodiscard]] std::vector<std::byte> bytes() const;
  [[nodiscard]] static Find from(std::span<const std::byte> bytes);
};

class Search {
 public:
  Search(Context& context, Links& links) : context_(context), links_(links) {}

  /// Among those that are `wanted`, of a job with so many ranks.
  void start(std::function<bool(const MemoryCheckpoint&)> wanted, std::size_t ranks);
  void stop();
  /// It has heard enough, or waited for long enough.
  [[nodiscard]] bool done();
  /// Gives each only once, so that the next try has an older one.
  [[nodiscard]] std::optional<Find> take_newest();

  void on(Peer from, const msg::Holding& holding);
  void tick();

 private:
  void ask();

  Context& context_;
  Links& links_;
  std::function<bool(const MemoryCheckpoint&)> wanted_;
  std::size_t ranks_ = 0;
  std::uint64_t nonce_ = 0;
  Time began_{};
  Time asked_at_{};
  std::set<NodeId> silent_;
  std::map<MemoryId, Find> seen_;
};

}  // namespace fdsm
