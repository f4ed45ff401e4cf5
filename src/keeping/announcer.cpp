#include "keeping/announcer.h"

#include "core/planted.h"

namespace fdsm {

std::size_t Announcer::columns() const {
  return context_.hosts.size() > context_.settings.direct_peers ? context_.group_width() : 1;
}

void Announcer::add(News& news, ShardId shard, bool urgent, Duration wait) const {
  news.shards.insert(shard);
  news.urgent = news.urgent || urgent;
  news.due = std::min(news.due, context_.now + (urgent ? Duration{} : wait));
}

void Announcer::announce(ShardId shard, bool urgent) {
  add(columns() > 1 ? for_row_ : for_column_, shard, urgent, 2 * context_.timing.lease);
}

void Announcer::on(const msg::Announce& news) {
  directory_.learn(news.shard, news.view);
  add(for_column_, news.shard, news.urgent, context_.lease_over(2));
}

std::vector<NodeId> Announcer::heralds() const {
  const std::size_t width = columns();
  std::vector<NodeId> nodes;
  for (std::size_t column = 0; column < width; ++column) {
    const std::size_t rows = (context_.hosts.size() - column + width - 1) / width;
    for (std::size_t step = 0; step < rows; ++step) {
      const auto node = static_cast<NodeId>((raw(context_.self.node) / width + step) % rows * width + column);
      if (context_.host(node).lost || (!planted("dead-herald-is-told") && links_.silent(links_.peer(node))))
        continue;
      nodes.push_back(node);
      if (!context_.host(node).retired) break;  // One that is may have been turned off.
    }
  }
  return nodes;
}

void Announcer::advance() {
  if (context_.now >= for_row_.due) {
    const News news = std::exchange(for_row_, {});
    for (const NodeId node : heralds()) {
      for (const ShardId shard : news.shards)
        links_.post(node, msg::Announce{shard, directory_.view(shard), news.urgent});
    }
  }
  if (context_.now < for_column_.due) return;
  const News news = std::exchange(for_column_, {});
  const std::size_t self = raw(context_.self.node);
  for (std::size_t node = self % columns(); node < context_.hosts.size(); node += columns()) {
    if (node == self) continue;
    for (const ShardId shard : news.shards)
      links_.post(static_cast<NodeId>(node), msg::Opened{shard, directory_.view(shard)});
  }
}

}  // namespace fdsm
