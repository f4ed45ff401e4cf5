// Tells every host of seats that have moved. That only spares them a search, so nothing is repeated. In a
// large cluster the news goes along the steward's row, and from there down each column.
#pragma once

#include <boost/container/flat_set.hpp>

#include "keeping/directory.h"
#include "link/links.h"

namespace fdsm {

class Announcer {
 public:
  Announcer(Context& context, Links& links, Directory& directory)
      : context_(context), links_(links), directory_(directory) {}

  /// Ranks fill their shards all at once, so news that is not `urgent` waits for more.
  void announce(ShardId shard, bool urgent);
  void on(const msg::Announce& news);
  void advance();

 private:
  struct News {
    boost::container::flat_set<ShardId> shards;
    Time due = never;
    bool urgent = false;
  };

  void add(News& news, ShardId shard, bool urgent, Duration wait) const;
  /// Those that pass this node's news on, one for each column.
  [[nodiscard]] std::vector<NodeId> heralds() const;
  [[nodiscard]] std::size_t columns() const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  News for_row_;
  News for_column_;
};

}  // namespace fdsm
