#include "workload.h"

#include <algorithm>
#include <array>
#include <functional>
#include <iostream>
#include <map>
#include <random>
#include <thread>

namespace fdsm::faults {
namespace {

constexpr std::uint64_t words = 4;
constexpr std::uint32_t locks = 3;
constexpr unsigned most_failures_in_a_row = 20;

class Places {
 public:
  Places(const Client& client, const Workload& workload)
      : stride_(fdsm_size(client.handle()) / FDSM_PAGE_SIZE / workload.pages * FDSM_PAGE_SIZE) {
    if (stride_ == 0) throw std::invalid_argument{"the block has fewer pages than --pages"};
  }
  [[nodiscard]] static bool is_whole(std::uint64_t page) { return page % 8 == 7; }
  [[nodiscard]] Object whole(std::uint64_t page) const { return {Family::page, page * stride_}; }
  [[nodiscard]] Object word(std::uint64_t page, std::uint64_t index) const {
    return {Family::word, page * stride_ + 8 * index};
  }
  [[nodiscard]] Object counter(std::uint64_t page) const {
    return {Family::counter, word(page, words).place};
  }
  [[nodiscard]] Object guarded(std::uint32_t lock) const { return word(lock, words + 1); }

 private:
  std::uint64_t stride_;
};

bool holds(Reply locking) { return locking.code == FDSM_OK || locking.code == FDSM_HOLDER_DIED; }

class Worker {
 public:
  Worker(Client& client, const Workload& workload, const Places& places, unsigned thread)
      : client_(client),
        workload_(workload),
        places_(places),
        thread_(thread),
        random_(workload.seed * 1000 + thread) {}

  Reply step() {
    if (workload_.rest_us != 0)
      std::this_thread::sleep_for(std::chrono::microseconds{below(2 * std::uint64_t{workload_.rest_us})});
    // A lock belongs to a process, so each thread has one of its own.
    if (thread_ < locks && below(25) == 0) return section(thread_);
    const double share = std::uniform_real_distribution{}(random_);
    const auto page =
        static_cast<std::uint64_t>(share * share * share * share * static_cast<double>(workload_.pages));
    if (below(50) == 0)
      fdsm_prefetch(client_.handle(), places_.whole(page).place, FDSM_PAGE_SIZE, static_cast<int>(below(2)));
    if (Places::is_whole(page))
      return below(2) == 0 ? client_.read(places_.whole(page)) : client_.write(places_.whole(page));
    return client_.mapped() && below(4) != 0 ? access(page) : call(page);
  }

 private:
  std::uint64_t below(std::uint64_t limit) { return random_() % limit; }

  Reply call(std::uint64_t page) {
    const Object word = places_.word(page, below(words));
    const std::uint64_t choice = below(100);
    if (choice < 40) return client_.read(word);
    if (choice < 50) return client_.read(places_.counter(page));
    if (choice < 65) return client_.write(word);
    if (choice < 85) return client_.add(places_.counter(page));
    if (choice < 90) return client_.sync();
    return client_.compare_swap(word, client_.read(word).value);
  }

  Reply access(std::uint64_t page) {
    const Object word = places_.word(page, below(words));
    const std::uint64_t choice = below(100);
    if (choice < 55) return client_.load(word);
    if (choice < 65) return client_.load(places_.counter(page));
    return choice < 85 ? client_.store(word) : client_.exchange(word);
  }

  Reply section(std::uint32_t lock) {
    Reply reply = client_.lock(lock);
    if (!holds(reply)) return reply;
    client_.update(places_.guarded(lock), client_.mapped() && below(4) != 0);
    for (unsigned tries = 0; tries < most_failures_in_a_row; ++tries) {
      reply = client_.unlock(lock);
      if (reply.code != FDSM_UNAVAILABLE) return reply;
    }
    return {FDSM_FENCED};  // It may still hold the lock, so it cannot go on.
  }

  Client& client_;
  const Workload& workload_;
  const Places& places_;
  unsigned thread_;
  std::mt19937_64 random_;
};

}  // namespace

Ending run_load(Client& client, const Workload& workload, const History& history,
                const std::atomic<bool>& stop) {
  const Places places{client, workload};
  std::atomic<bool> cut_off{false};
  const auto work = [&](unsigned thread) {
    Worker worker{client, workload, places, thread};
    unsigned failures = 0;
    while (!stop && !cut_off && !history.nearly_full()) {
      const int code = worker.step().code;
      failures = code == FDSM_OK ? 0 : failures + 1;
      if (code != FDSM_FENCED && failures < most_failures_in_a_row) continue;
      // A fenced process must have nothing more accepted.
      client.write(places.word(0, 0));
      client.add(places.counter(0));
      cut_off = true;
    }
  };
  std::vector<std::thread> threads;
  threads.reserve(workload.threads);
  for (unsigned thread = 0; thread < workload.threads; ++thread) threads.emplace_back(work, thread);
  for (std::thread& thread : threads) thread.join();
  return cut_off || client.sync().code != FDSM_OK ? Ending::cut_off : Ending::finished;
}

Ending drift(fdsm_t* dsm, void* block, const Workload& workload, std::uint32_t client,
             const std::atomic<bool>& stop) {
  constexpr std::uint64_t most_runs = 32;
  constexpr std::uint64_t page_words = FDSM_PAGE_SIZE / 8;
  const std::uint64_t stride = fdsm_size(dsm) / FDSM_PAGE_SIZE / workload.pages;
  if (block == nullptr || stride < 2) throw std::invalid_argument{"drift needs --mapped, and fewer --pages"};
  std::mt19937_64 random{workload.seed};
  std::map<std::uint64_t, std::uint64_t> stored;
  while (!stop) {
    const std::uint64_t first = random() % most_runs * workload.pages / most_runs * stride + 1;
    fdsm_prefetch(dsm, first * FDSM_PAGE_SIZE, (stride - 1) * FDSM_PAGE_SIZE, 1);
    for (std::uint64_t page = first; page < first + stride - 1; ++page) {
      const std::atomic_ref word{static_cast<std::uint64_t*>(block)[page * page_words + client % page_words]};
      const std::uint64_t found = word.fetch_add(1);
      if (stored.try_emplace(page, found).first->second++ != found)
        throw std::runtime_error{"page " + std::to_string(page) +
                                 " has lost a store of a process that lives"};
    }
    std::this_thread::sleep_for(std::chrono::microseconds{workload.rest_us});
  }
  return fdsm_sync(dsm) == FDSM_OK ? Ending::finished : Ending::cut_off;
}

Ending sweep(Client& client, const Workload& workload) {
  const Places places{client, workload};
  std::vector<Object> objects;
  for (std::uint64_t page = 0; page < workload.pages; ++page) {
    objects.push_back(Places::is_whole(page) ? places.whole(page) : places.counter(page));
    for (std::uint64_t i = 0; i < words && !Places::is_whole(page); ++i)
      objects.push_back(places.word(page, i));
  }
  for (std::uint32_t lock = 0; lock < locks; ++lock) {
    if (!holds(client.lock(lock)) || client.unlock(lock).code != FDSM_OK) return Ending::cut_off;
    objects.push_back(places.guarded(lock));
  }
  const auto answers = [&](Object object) { return client.read(object).code == FDSM_OK; };
  return std::ranges::all_of(objects, answers) ? Ending::finished : Ending::cut_off;
}

Ending clear(Client& client, const Workload& workload) {
  const Places places{client, workload};
  const std::array<char, FDSM_PAGE_SIZE> zeros{};
  for (std::uint64_t page = 0; page < workload.pages; ++page) {
    if (fdsm_write(client.handle(), places.whole(page).place, zeros.data(), zeros.size()) != FDSM_OK)
      return Ending::cut_off;
  }
  return Ending::finished;
}

Ending obey(Client& client) {
  std::string argument;
  const auto word = [&] { return Object{Family::word, std::stoull(argument)}; };
  const auto number = [&] { return static_cast<std::uint32_t>(std::stoul(argument)); };
  const auto count = [&] {
    Reply reply;
    reply.code = fdsm_counter(client.handle(), argument.c_str(), &reply.value);
    return reply;
  };
  const std::map<std::string, std::function<Reply()>> verbs{
      {"read", [&] { return client.read(word()); }},
      {"write", [&] { return client.write(word()); }},
      {"load", [&] { return client.load(word()); }},
      {"store", [&] { return client.store(word()); }},
      {"update", [&] { return client.update(word(), client.mapped()); }},
      {"sync", [&] { return client.sync(); }},
      {"lock", [&] { return client.lock(number()); }},
      {"unlock", [&] { return client.unlock(number()); }},
      {"timeout", [&] { return Reply{fdsm_set_timeout(client.handle(), number())}; }},
      {"counter", count}};
  for (std::string verb; std::cin >> verb >> argument;) {
    if (!verbs.contains(verb)) throw std::invalid_argument{"there is no command " + verb};
    const Reply reply = verbs.at(verb)();
    std::cout << reply.code << ' ' << reply.value << '\n' << std::flush;
  }
  return Ending::finished;
}

}  // namespace fdsm::faults
