// Real processes use one block in every way at once, and each word that they see is checked against a model
// in memory that they share outside it. FDSM_SEED chooses what they do, and FDSM_SECONDS makes the run that
// long.
#include <list>
#include <random>
#include <span>

#include "client/program.h"

namespace fdsm::test {
namespace {

constexpr std::size_t words = page / sizeof(std::uint64_t);
using Words = std::array<std::uint64_t, words>;

constexpr int nodes = 6;
/// Pages that one thread uses at a time, so that the model knows every word.
constexpr std::uint64_t guarded_pages = 160;
/// Pages that are rewritten by one call while others read them.
constexpr std::uint64_t racing_pages = 4;
/// Pages that one process rewrites for another, in steps.
constexpr std::uint64_t strip_pages = 150;
constexpr std::uint64_t first_racing = guarded_pages;
constexpr std::uint64_t first_strip = first_racing + racing_pages;
/// All threads add to the first word of this page. The two after it have the strip's flags.
constexpr std::uint64_t tally_page = first_strip + strip_pages;
constexpr std::uint64_t all_pages = tally_page + 3;
constexpr std::uint64_t steps_a_round = 24;

struct Model {
  std::array<Words, all_pages> pages;
  std::array<std::atomic<bool>, first_strip> taken;
  /// The versions of racing pages whose writes have begun, and have ended.
  std::array<std::atomic<std::uint64_t>, racing_pages> begun;
  std::array<std::atomic<std::uint64_t>, racing_pages> ended;
  /// Of the strip, over all rounds.
  std::uint64_t steps;
};

std::uint64_t setting(const char* name, std::uint64_t usual) {
  const char* const text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : usual;
}

void require_within(std::uint64_t seen, std::uint64_t least, std::uint64_t most, std::uint64_t at,
                    std::size_t word) {
  if (least <= seen && seen <= most) return;
  std::fprintf(stderr, "word %zu of page %lu is %lu, and should be from %lu to %lu\n", word, at, seen, least,
               most);
  ::_exit(1);
}

/// One thread's use of the block.
class Visitor {
 public:
  Visitor(Program& dsm, Model& model, std::uint64_t seed) : dsm_(dsm), model_(model), random_(seed) {}

  void wander(bool with_calls) {
    for (int turn = 0; turn < 40; ++turn) {
      const std::uint64_t choice = below(10);
      if (choice < 5 || !with_calls) {
        use_guarded(below(guarded_pages), with_calls);
      } else if (choice < 7) {
        race(below(racing_pages));
      } else if (choice < 9) {
        add_to_tally();
      } else {
        prefetch(below(first_strip), 1 + below(64));
      }
    }
  }

  /// The writer is rank 0.
  void pass_strip(std::uint64_t rank) {
    const auto meet = [&](std::uint64_t value) {
      dsm_.write((tally_page + 1 + rank) * page, value);
      model_.pages[tally_page + 1 + rank][0] = value;
      if (rank == 1 && below(2) == 0) prefetch(first_strip, strip_pages);
      Program::check(fdsm_wait_at_least(dsm_, (tally_page + 2 - rank) * page, value));
    };
    for (std::uint64_t step = model_.steps + 1; step <= model_.steps + steps_a_round; ++step) {
      for (std::uint64_t at = first_strip; rank == 0 && at < tally_page; ++at) store(at, below(words), step);
      meet(2 * step - 1);
      const std::uint64_t end = below(2) == 0 ? tally_page : first_strip + below(strip_pages);
      for (std::uint64_t at = first_strip; rank == 1 && at < end; ++at) check(at, false);
      meet(2 * step);
    }
  }

  void check(std::uint64_t at, bool by_call) {
    const Words seen = look(at, by_call);
    for (std::size_t i = 0; i < words; ++i)
      require_within(seen[i], model_.pages[at][i], model_.pages[at][i], at, i);
  }

 private:
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }
  std::atomic_ref<std::uint64_t> word(std::uint64_t at, std::size_t index) {
    return dsm_.word(at * page + index * sizeof(std::uint64_t));
  }

  Words look(std::uint64_t at, bool by_call) {
    Words seen{};
    if (by_call) Program::check(fdsm_read(dsm_, at * page, seen.data(), page));
    for (std::size_t i = 0; !by_call && i < words; ++i) seen[i] = word(at, i);
    return seen;
  }

  void store(std::uint64_t at, std::size_t index, std::uint64_t value) {
    word(at, index) = model_.pages[at][index] = value;
  }

  void prefetch(std::uint64_t first, std::uint64_t pages) {
    Program::check(
        fdsm_prefetch(dsm_, first * page, pages * page, first < first_strip && below(2) == 0 ? 1 : 0));
  }

  void use_guarded(std::uint64_t at, bool with_calls) {
    const bool locks = with_calls && below(3) == 0;
    if (locks) Program::check(fdsm_lock(dsm_, at % 2));
    wait_until([&] { return !model_.taken[at].exchange(true); });
    if (below(3) == 0) check(at, with_calls && below(2) == 0);
    const std::size_t first = below(words);
    const std::size_t count = below(2) == 0 ? 1 : below(words - first + 1);
    const std::span part = std::span{model_.pages[at]}.subspan(first, count);
    if (with_calls && below(3) == 0) {
      std::ranges::generate(part, std::ref(random_));
      Program::check(
          fdsm_write(dsm_, at * page + first * sizeof(std::uint64_t), part.data(), part.size_bytes()));
    } else {
      for (std::size_t i = first; i < first + count; ++i) store(at, i, random_());
    }
    check(at, with_calls && below(4) == 0);
    model_.taken[at] = false;
    if (locks) Program::check(fdsm_unlock(dsm_, at % 2));
  }

  void race(std::uint64_t index) {
    const std::uint64_t at = first_racing + index;
    if (below(2) == 0 && !model_.taken[at].exchange(true)) {
      model_.pages[at].fill(++model_.begun[index]);
      Program::check(fdsm_write(dsm_, at * page, model_.pages[at].data(), page));
      ++model_.ended[index];
      model_.taken[at] = false;
    }
    for (int again = 0; again < 50; ++again) {
      std::uint64_t least = model_.ended[index];
      const Words seen = look(at, below(16) == 0);
      const std::uint64_t most = model_.begun[index];
      for (std::size_t i = 0; i < words; least = seen[i++]) require_within(seen[i], least, most, at, i);
    }
  }

  void add_to_tally() {
    const std::atomic_ref ended{model_.pages[tally_page][0]};
    const std::uint64_t least = ended;
    require_within(below(4) == 0 ? dsm_.add(tally_page * page, 1) : word(tally_page, 0)++, least, UINT64_MAX,
                   tally_page, 0);
    ++ended;
  }

  Program& dsm_;
  Model& model_;
  std::mt19937_64 random_;
};

struct Conditions {
  const char* name;
  std::vector<std::string> options;
  User user;
};

class EveryWord : public testing::TestWithParam<Conditions> {
 protected:
  /// It goes from one handle to the next, with a few threads on each.
  void live(std::uint64_t own_seed) {
    std::mt19937_64 own{own_seed};
    std::list<Program> handles;
    // Handles that live at once must be on one node, and another user could not attach later.
    const bool moves = GetParam().user == User::same && own() % 2 == 0;
    const auto home = static_cast<int>(own() % nodes);
    while (!moves && handles.size() < 3) handles.emplace_back(cluster, home);
    become(GetParam().user);
    for (int count = 0; count < 3; ++count, handles.pop_front()) {
      if (moves) handles.emplace_back(cluster, static_cast<int>(own() % nodes));
      Program& dsm = handles.front();
      static_cast<void>(dsm.word(0));
      {
        std::vector<std::jthread> threads(1 + own() % 3);
        for (std::jthread& thread : threads)
          thread = std::jthread{[&, next = own()] { Visitor{dsm, *model, next}.wander(true); }};
      }
      // Another user could not open the node's socket.
      if (GetParam().user == User::same && own() % 3 == 0) {
        Child heir{[&, next = own()] { Visitor{dsm, *model, next}.wander(false); }};
        if (heir.wait() != 0) quit(heir.errors().c_str(), __LINE__);
      }
      Program::check(fdsm_prefetch(dsm, 0, first_strip * page, 0));
    }
  }

  void run_processes() {
    std::list<Child> children;
    for (int count = 0; count < 6; ++count) children.emplace_back([&, next = random()] { live(next); });
    const std::uint64_t first_node = random();
    for (const std::uint64_t rank : {0, 1}) {
      children.emplace_back([&, rank, next = random()] {
        Program dsm{cluster, static_cast<int>((first_node % nodes + rank) % nodes)};
        become(GetParam().user);
        Visitor{dsm, *model, next}.pass_strip(rank);
      });
    }
    // The others may wait for ever for one that has failed.
    wait_until([&] {
      children.remove_if([](Child& child) {
        if (child.running()) return false;
        EXPECT_SUCCEEDS(child);
        return true;
      });
      return children.empty() || HasFailure();
    });
    model->steps += steps_a_round;
  }

  void in_child(const std::function<void(Program&)>& body) {
    Child child{[&, node = static_cast<int>(random() % nodes)] {
      Program dsm{cluster, node};
      body(dsm);
    }};
    EXPECT_SUCCEEDS(child);
  }

  void checkpoint() {
    in_child([](Program& dsm) { Program::check(fdsm_checkpoint(dsm, 1)); });
    std::memcpy(static_cast<void*>(&*kept), &*model, sizeof(Model));
  }

  void restore() {
    in_child([](Program& dsm) {
      std::uint64_t step = 0;
      Program::check(fdsm_restore(dsm, &step));
    });
    std::memcpy(static_cast<void*>(&*model), &*kept, sizeof(Model));
  }

  /// Each of these resets shards, whose pages the nodes then revive.
  void disturb(std::uint64_t round) {
    if (round % 2 == 0) checkpoint();
    if (round % 4 != 3) return restore();
    const int node = static_cast<int>(random() % nodes);
    cluster.kill(node);
    cluster.restart(node);
    cluster.await_healthy();
  }

  const std::uint64_t seed = setting("FDSM_SEED", 1);
  std::mt19937_64 random{seed};
  const LocalCluster cluster{nodes, "4M", GetParam().options};
  Shared<Model> model;
  Shared<Model> kept;
};

TEST_P(EveryWord, IsWhatOneMachinesMemoryWouldHold) {
  SCOPED_TRACE("FDSM_SEED=" + std::to_string(seed));
  const auto until = std::chrono::steady_clock::now() + std::chrono::seconds{setting("FDSM_SECONDS", 0)};
  for (std::uint64_t round = 0; round < 4 || std::chrono::steady_clock::now() < until; ++round) {
    run_processes();
    ASSERT_FALSE(HasFailure()) << "in round " << round;
    disturb(round);
  }
  in_child([&](Program& dsm) {
    for (std::uint64_t at = 0; at < all_pages; ++at) Visitor{dsm, *model, seed}.check(at, true);
  });
}

INSTANTIATE_TEST_SUITE_P(
    Clusters, EveryWord,
    testing::Values(Conditions{"disk", {}, User::same},
                    Conditions{"disk_evicting", {"--memory", "1M"}, User::ordinary},
                    Conditions{"memory", {"--durability", "memory"}, User::ordinary},
                    Conditions{"memory_evicting", {"--durability", "memory", "--memory", "1M"}, User::same}),
    [](const auto& test) { return test.param.name; });

}  // namespace
}  // namespace fdsm::test
