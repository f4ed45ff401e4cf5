#include "drawn_job.h"

namespace fdsm::sim {
namespace {

constexpr Duration poll = 30us;
/// As the library, which has no board before that.
constexpr std::uint64_t visits_at_nodes = 3;

Address word_at(PageRun buffer, std::uint64_t word) {
  return {PageId{raw(buffer.first) + word / page_words}, static_cast<std::uint16_t>(word % page_words)};
}

Graph::Slice draw_slice(Random& random, std::uint64_t pages) {
  const std::uint64_t words = pages * page_words;
  const std::uint64_t first = random.below(words);
  return random.one_of<Graph::Slice>({{},
                                      {0, words},
                                      {first, random.between(1, words - first)},
                                      {first, words - first, random.between(1, 3)}});
}

}  // namespace

Graph::Graph(std::uint64_t seed) {
  Random random{seed};
  nodes = static_cast<std::uint32_t>(random.between(2, 5));
  waits = random.percent(50);
  same_bytes = random.percent(15);
  loads_first = random.percent(30);
  threads = random.one_of<std::uint32_t>({1, 1, 3});
  rounds = random.one_of<std::uint64_t>({0, 2, 4, 10, 20, 20});
  const std::uint64_t most_ranks = random.one_of({1, 1, 2, 3});
  const std::uint64_t most_pages = random.one_of({1, 3, 24});
  const std::uint64_t most_gap = random.one_of({0, 3});
  const bool flags_apart = random.percent(50);
  const bool flag_each = random.percent(30);
  const auto place = [&](std::uint64_t count) {
    pages += random.between(0, most_gap) + count;
    return PageRun{PageId{pages - count}, count};
  };
  std::vector<std::uint64_t> data_pages;
  for (std::uint32_t node = 0; node < nodes; ++node) {
    for (std::uint64_t left = random.between(1, most_ranks); left > 0; --left) {
      const std::uint64_t strip =
          data_pages.emplace_back(random.between(1, most_pages)) + (flags_apart ? 1 : 0);
      ranks.push_back(
          {node, random.scaled(2ms), place(random.between(1, most_pages)), {place(strip), place(strip)}});
    }
  }
  const auto join = [&](std::uint32_t from, std::uint32_t to) {
    Rank& writer = ranks[from];
    if (flag_each || writer.flags.empty())
      writer.flags.push_back(writer.strips[0].count * page_words - 1 - writer.flags.size());
    ranks[to].in.push_back({from, draw_slice(random, writer.halo.count), draw_slice(random, data_pages[from]),
                            writer.flags.back()});
  };
  const std::uint64_t density = random.one_of({10, 40, 100});
  for (std::uint32_t one = 1; one < ranks.size(); ++one) {
    const std::uint64_t anchor = random.below(one);
    for (std::uint32_t other = 0; other < one; ++other) {
      if (other == anchor || random.percent(density)) join(one, other), join(other, one);
    }
  }
}

std::string Graph::describe() const {
  std::string text =
      fmt::format("{} rounds by {}, {} threads{}{}\n", rounds, waits ? "waits" : "barriers", threads,
                  same_bytes ? ", same bytes" : "", loads_first ? ", loads first" : "");
  const auto pages_of = [](PageRun buffer, const Slice& slice) {
    if (slice.count == 0) return std::string{"none"};
    return fmt::format("p{}-{}/{}", raw(word_at(buffer, slice.first).page),
                       raw(word_at(buffer, slice.first + slice.count - 1).page), slice.page_stride);
  };
  for (const Rank& rank : ranks) {
    text += fmt::format("rank {} on node {} writes p{}+{}, and p{} or p{} +{}; loads", &rank - ranks.data(),
                        rank.node, raw(rank.halo.first), rank.halo.count, raw(rank.strips[0].first),
                        raw(rank.strips[1].first), rank.strips[0].count);
    for (const Edge& edge : rank.in) {
      text += fmt::format(" [{}: {}, {}]", edge.from, pages_of(ranks[edge.from].halo, edge.halo),
                          pages_of(ranks[edge.from].strips[0], edge.strip));
    }
    text += '\n';
  }
  return text;
}

DrawnJob::DrawnJob(const Graph& graph, std::uint64_t seed)
    : graph_(graph), story_(7, seed, graph.pages / 16 + 1) {
  for (const Graph::Rank& rank : graph.ranks) nodes_.push_back(static_cast<NodeId>(rank.node));
}

void DrawnJob::start() {
  const std::vector<Process*> processes = story_.start_job(nodes_);
  ranks_.clear();
  meetings_.clear();
  visits_.clear();
  steps_ = saved_step_;
  for (Process* process : processes) {
    ranks_.push_back(&all_ranks_.emplace_back(*process, story_.cluster().world(), lanes_, steps_));
    ranks_.back()->direct.latency = story_.fabric().conditions.latency;
  }
  ASSERT_TRUE(story_.all_call(processes, restore(), 20s));
  for (std::uint32_t index = 0; index < ranks_.size(); ++index) processes[index]->start_thread(run(index));
}

void DrawnJob::kill() {
  for (Rank* rank : ranks_) rank->process.kill();
}

bool DrawnJob::run_step(bool checkpoint) {
  if (++steps_; checkpoint) saved_step_ = steps_;
  story_.host(nodes_[0]).trace("step {} begins", steps_);
  const auto is_over = [&](const Rank* rank) { return rank->steps == steps_; };
  return story_.wait_until([&] { return std::ranges::all_of(ranks_, is_over); }, 20s);
}

Counters DrawnJob::counters() {
  Counters sum;
  for (const NodeId node : std::set(nodes_.begin(), nodes_.end())) {
#define FDSM_ADD(name, help) sum.name += story_.host(node).engine().counters().name;
    FDSM_COUNTERS(FDSM_ADD)
#undef FDSM_ADD
  }
  return sum;
}

std::uint64_t DrawnJob::pages_imported() const {
  std::uint64_t pages = 0;
  for (const Rank* rank : ranks_) pages += rank->process.roster()->pages_taken;
  return pages;
}

std::vector<SlowEdge> DrawnJob::slow_edges() {
  std::vector<SlowEdge> edges;
  for (const NodeId node : std::set(nodes_.begin(), nodes_.end()))
    std::ranges::copy(story_.host(node).engine().slow_edges(), std::back_inserter(edges));
  return edges;
}

Task DrawnJob::run(std::uint32_t index) {
  Rank& rank = *ranks_[index];
  const Graph::Rank& own = graph_.ranks[index];
  for (const PageRun buffer : {own.halo, own.strips[0], own.strips[1]}) {
    for (std::uint64_t page = 0; graph_.loads_first && rank.steps == 0 && page < buffer.count; ++page) {
      co_await rank.process.touch(word_at(buffer, page * page_words).page, Access::read);
      co_await rank.process.touch(word_at(buffer, page * page_words).page, Access::write);
    }
  }
  for (co_await barrier(rank, 9);; ++rank.steps) {
    while (rank.steps == steps_) co_await rank.process.sleep(poll);
    if (raced_ && index + 1 == ranks_.size()) co_await rank.process.touch(*raced_, Access::read);
    if (raced_ && index == 0) {
      co_await rank.process.sleep(5ms);
      co_await rank.process.touch(*raced_, Access::write);
      rank.process.store({*raced_, 0}, rank.steps);
    }
    co_await step(index, rank.steps + 1);
    const Call save = checkpoint(rank.steps + 1);
    if (saved_step_ == rank.steps + 1) co_await rank.process.call(save);
  }
}

Task DrawnJob::step(std::uint32_t index, std::uint64_t step) {
  Rank& rank = *ranks_[index];
  const Graph::Rank& own = graph_.ranks[index];
  std::vector<Touch> touches;
  // A page's first word stands for all of it.
  const auto add = [&](PageRun buffer, Graph::Slice slice, Access access, std::uint64_t value) {
    for (std::uint64_t page = slice.first / page_words;
         slice.count != 0 && page * page_words < slice.first + slice.count; page += slice.page_stride)
      touches.push_back({word_at(buffer, page * page_words), access, graph_.same_bytes ? 7 : value});
  };
  co_await rank.process.sleep(own.work);
  add(own.halo, {0, own.halo.count * page_words}, Access::write, step);
  co_await touch_all(rank, std::exchange(touches, {}));
  co_await barrier(rank, 1);
  for (const Graph::Edge& edge : own.in) add(graph_.ranks[edge.from].halo, edge.halo, Access::read, step);
  co_await touch_all(rank, std::exchange(touches, {}));

  for (std::uint64_t round = (step - 1) * graph_.rounds + 1; round <= step * graph_.rounds; ++round) {
    const PageRun strip = own.strips[round % 2];
    co_await rank.process.sleep(own.work);
    add(strip, {0, strip.count * page_words}, Access::write, round);
    co_await touch_all(rank, std::exchange(touches, {}));
    if (graph_.waits) {
      for (const std::uint64_t flag : own.flags)
        touches.push_back({word_at(strip, flag), Access::write, round});
      ++rank.busy_threads;
      co_await touch_some(rank, std::exchange(touches, {}));
    } else {
      co_await barrier(rank, 2);
    }
    for (const Graph::Edge& edge : own.in) {
      const PageRun theirs = graph_.ranks[edge.from].strips[round % 2];
      if (graph_.waits) co_await wait(rank, word_at(theirs, edge.flag), round);
      add(theirs, edge.strip, Access::read, round);
    }
    co_await touch_all(rank, std::exchange(touches, {}));
  }
  co_await barrier(rank, 3);
}

Task DrawnJob::touch_all(Rank& rank, std::vector<Touch> touches) {
  const auto share = [&](std::size_t thread) {
    return touches.data() + touches.size() * thread / graph_.threads;
  };
  rank.busy_threads = graph_.threads;
  for (std::size_t thread = 1; thread < graph_.threads; ++thread)
    rank.process.start_thread(touch_some(rank, std::vector(share(thread), share(thread + 1))));
  co_await touch_some(rank, std::vector(share(0), share(1)));
  while (rank.busy_threads != 0) co_await rank.process.sleep(poll);
}

Task DrawnJob::touch_some(Rank& rank, std::vector<Touch> touches) {
  for (const auto& [address, access, value] : touches) {
    const Mapped page = co_await rank.process.touch(address.page, access);
    if (access == Access::write) rank.process.store(address, value);
    if (access == Access::read && word_of(page.bytes, address.word) != value) ++wrong_loads_;
  }
  --rank.busy_threads;
}

Task DrawnJob::barrier(Rank& rank, std::uint32_t site) {
  bool for_node = false;
  co_await rank.direct.arrive(site, for_node);
  Meeting& meeting = meetings_[++rank.barriers];
  meeting.at_nodes |= for_node;
  if (++meeting.arrived == ranks_.size()) {
    meeting.at_nodes |= ++visits_[site] <= visits_at_nodes;
    meeting.over_at = story_.now() + rank.direct.latency / 2;
  }
  while (story_.now() < meeting.over_at) {
    co_await rank.process.sleep(poll);
    co_await rank.direct.pump();
  }
  const Call call = call::Barrier{.site = site};
  const Roster::Beat beat{.wait = {.site = site}};
  if (meeting.at_nodes) {
    co_await rank.process.call(call);
  } else {
    co_await rank.direct.log(beat);
  }
  co_await rank.direct.leave();
}

// As fdsm_wait_at_least.
Task DrawnJob::wait(Rank& rank, Address flag, std::uint64_t value) {
  const call::Wait wait{flag.page, flag.offset(), value, 2};
  const std::optional<std::uint64_t> now = rank.direct.peek(wait);
  bool over = now >= value && (now != value || rank.last_awaited == value);
  if (!over) {
    rank.last_awaited = value;
    co_await rank.direct.wait(wait, over);
  }
  const Call call = wait;
  if (!over) co_await rank.process.call(call);
  co_await rank.direct.leave();
}

}  // namespace fdsm::sim
