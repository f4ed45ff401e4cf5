// A job that leaves its checkpoints to fdsm, and keeps state in private memory and in logs. Its habits last
// long enough for the ranks to pass strips and meet without their nodes. Every value names the attempt that
// made it, so bytes that wrongly outlast a restore show. With FDSM_AUDIT_PLAIN it gives no function and never
// asks what is due, so most of its checkpoints are in memory.
#include <algorithm>
#include <array>
#include <cstdio>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "rank.h"
#include "workloads.h"

namespace audit {
namespace stepping {
namespace {

constexpr std::uint64_t rounds = 16, phase_steps = 48, part_words = 6 * page_words;
// The block's first page, in words. Each rank's flag has a page, and then come two parts for each rank.
constexpr std::uint64_t author_word = 0, ranks_word = 1, first_part = 128 * page_words;

std::uint64_t flag_of(unsigned rank) { return (1 + rank) * page_words; }

std::uint64_t part_of(std::uint64_t rank, std::uint64_t round) {
  return first_part + (2 * rank + round % 2) * part_words;
}

// steps.py takes these apart.
std::uint64_t value_of(std::uint64_t author, std::uint64_t round, std::uint64_t word) {
  return round == 0 ? 0 : author << 48 | round << 20 | mix(round, word) >> 44;
}

struct Line {
  std::uint32_t step;
  std::uint16_t rank, author;
};

enum class Meeting : std::uint8_t { barrier, flags, sum };
enum class Style : std::uint8_t { step, ask_and_step, ask_and_checkpoint };

class Stepper : Rank {
 public:
  Stepper(History& history, const std::string& folder) : Rank(history), folder_(folder) {
    if (std::getenv("FDSM_AUDIT_UNSHARED") != nullptr) return;
    logs_ = {{.path = folder + "/all.kept", .writers = ranks},
             {.path = folder + "/" + std::to_string(number) + ".kept", .writers = 1}};
  }

  int run() {
    const bool early = attempt() % 2 == 0;
    if (early) declare();
    step_ = restore();
    if (!early) declare();
    author_ = words[author_word];
    survey();
    for (Log& log : logs_) {
      log.file = std::fopen(log.path.c_str(), "ae");
      if (log.file == nullptr) throw std::system_error(errno, std::generic_category(), log.path);
    }
    while (step_ % 8 != 0 || !agree_to_end()) {
      advance();
      offer_step();
      // Ranks drift apart, and the history stays small.
      std::this_thread::sleep_for(std::chrono::microseconds(mix(step_, number) % 8000));
    }
    checkpoint(step_);
    survey();
    return fdsm_detach(dsm);
  }

 private:
  struct Log {
    std::string path;
    unsigned writers;
    std::FILE* file = nullptr;
  };

  void declare() {
    require(Kind::declare, fdsm_protect(dsm, "diary", diary_.data(), diary_.size() * sizeof(Line)));
    require(Kind::declare, fdsm_protect(dsm, "packed", &packed_, sizeof(packed_)));
    protect_buffer();
    for (const Log& log : logs_) require(Kind::declare, fdsm_keep_file(dsm, log.path.c_str()));
    const auto pack = [](void* self) { return static_cast<Stepper*>(self)->pack(); };
    if (!is_plain_) require(Kind::declare, fdsm_before_checkpoint(dsm, pack, this));
  }

  void protect_buffer() {
    require(Kind::declare, fdsm_protect(dsm, "buffer", buffer_.data(), buffer_.size() * 8));
  }

  int pack() {
    packed_ = step_;
    call(Kind::chosen, step_, [](Record&) { return FDSM_OK; });
    if (number == 0) std::ofstream(folder_ + "/pulse").flush();
    return 0;
  }

  void note(Kind kind, std::uint64_t wrong) {
    History::end(history.begin(kind, number, wrong, static_cast<std::uint32_t>(step_)), FDSM_OK);
  }

  void survey() {
    note(Kind::survey, wrong_in_steps({words, fdsm_size(dsm) / 8}, step_));
    note(Kind::variables, wrong_in_variables());
    for (const Log& log : logs_) note(Kind::kept_file, wrong_in(log));
    require(Kind::barrier, fdsm_barrier(dsm));
  }

  Line& entry(std::uint64_t step) { return diary_[step % diary_.size()]; }

  std::uint64_t wrong_in_variables() {
    std::uint64_t wrong = packed_ == step_ && entry(step_).author == author_ ? 0 : 1;
    for (std::uint64_t age = 0; age < diary_.size(); age++) {
      if (entry(step_ + diary_.size() - age).step != step_ - std::min(age, step_)) wrong++;
    }
    for (std::uint64_t i = 0; i < buffer_.size(); i++) {
      if (buffer_[i] != value_of(author_, step_, i + number)) wrong++;
    }
    return wrong;
  }

  std::uint64_t wrong_in(const Log& log) {
    std::ifstream file(log.path, std::ios::binary);
    std::vector<std::uint64_t> reached(ranks);
    std::uint64_t wrong = 0, lines = 0;
    for (Line line{}; file.read(reinterpret_cast<char*>(&line), sizeof(line)); lines++) {
      const Line& own = entry(line.step);
      if (line.rank >= ranks || line.step != ++reached[line.rank]) wrong++;
      if (own.step == line.step && own.author != line.author) wrong++;
    }
    return wrong + (lines == step_ * log.writers && file.gcount() == 0 ? 0 : 1);
  }

  bool agree_to_end() {
    std::uint64_t ends = std::filesystem::exists(folder_ + "/stop") ? 1 : 0;
    require(Kind::barrier, fdsm_allreduce(dsm, &ends, 1, FDSM_UINT64, FDSM_MAX));
    return ends != 0;
  }

  void advance() {
    const std::uint64_t phase = step_ / phase_steps;
    for (std::uint64_t round = step_ * rounds; round < (step_ + 1) * rounds; round++) {
      exchange(round, (1 + mix(phase, 0) % 2) * page_words);
      meet(static_cast<Meeting>(phase % 3), round + 1);
    }
    note(Kind::strips, 0);
    step_++;
    if (number == 0) {
      words[author_word] = author_;
      words[ranks_word] = ranks;
    }
    for (std::uint64_t i = 0; i < spare_.size(); i++) spare_[i] = value_of(author_, step_, i + number);
    buffer_.swap(spare_);
    protect_buffer();
    entry(step_) = {.step = static_cast<std::uint32_t>(step_),
                    .rank = static_cast<std::uint16_t>(number),
                    .author = history.process()};
    for (const Log& log : logs_) {
      std::fwrite(&entry(step_), sizeof(Line), 1, log.file);
      if (mix(step_, number) % 5 == 0) std::fflush(log.file);  // Checkpoints must flush the rest.
    }
  }

  std::array<unsigned, 2> neighbours() const { return {(number + 1) % ranks, (number + ranks - 1) % ranks}; }

  void exchange(std::uint64_t round, std::uint64_t halo) {
    const auto [next, previous] = neighbours();
    std::uint64_t wrong = 0;
    for (const std::uint64_t first : {part_of(next, round), part_of(previous, round) + part_words - halo}) {
      for (auto word = first; word < first + halo; word++) {
        if (words[word] != value_of(author_, round, word)) wrong++;
      }
    }
    if (wrong != 0) note(Kind::strips, wrong);
    author_ = attempt();
    const std::uint64_t own = part_of(number, round + 1);
    for (auto word = own; word < own + part_words; word++) words[word] = value_of(author_, round + 1, word);
  }

  void meet(Meeting meeting, std::uint64_t round) {
    if (meeting == Meeting::barrier) return require(Kind::barrier, fdsm_barrier(dsm));
    if (meeting == Meeting::flags) {
      std::atomic_ref(words[flag_of(number)]).store(round, std::memory_order_release);
      for (const unsigned other : neighbours()) {
        require(Kind::read, fdsm_wait_at_least(dsm, flag_of(other) * 8, round));
      }
      return;
    }
    std::uint64_t sum = value_of(author_, round, number);
    require(Kind::barrier, fdsm_allreduce(dsm, &sum, 1, FDSM_UINT64, FDSM_SUM));
    for (unsigned rank = 0; rank < ranks; rank++) sum -= value_of(author_, round, rank);
    if (sum != 0 || round % rounds == 0) note(Kind::collective, sum != 0 ? 1 : 0);
  }

  void offer_step() {
    const auto style = is_plain_ ? Style::step : static_cast<Style>(mix(step_ / phase_steps, 1) % 3);
    if (is_plain_) pack();  // Any step may be a checkpoint.
    int due = 0;
    if (style != Style::step) {
      Record& asking = history.begin(Kind::due, number, step_);
      const int code = fdsm_checkpoint_due(dsm, step_, &due);
      asking.extra = due;
      require(Kind::due, History::end(asking, code));
    }
    if (style == Style::ask_and_checkpoint) {
      if (due != 0) checkpoint(step_);
      return;
    }
    Record& stepping = history.begin(Kind::step, number, step_);
    const int code = fdsm_step(dsm, step_);
    stepping.extra = !is_plain_ && packed_ == step_ ? 1 : 0;
    require(Kind::step, History::end(stepping, code));
    if (!is_plain_ && mix(step_, number + 100) % 200 == 0) await_checkpoint(packed_);
  }

  const bool is_plain_ = std::getenv("FDSM_AUDIT_PLAIN") != nullptr;
  std::string folder_;
  std::vector<Log> logs_;
  std::uint64_t step_ = 0, author_ = 0;
  // Protected: one that only the function before a checkpoint sets, one of which a step changes a little,
  // and one that moves.
  std::uint64_t packed_ = 0;
  std::vector<Line> diary_ = std::vector<Line>(1500 + number);
  std::vector<std::uint64_t> buffer_ = std::vector<std::uint64_t>(700 + 300 * (number % 5)), spare_ = buffer_;
};

}  // namespace
}  // namespace stepping

int steps(History& history, const std::string& folder) { return stepping::Stepper(history, folder).run(); }

std::uint64_t strip_in_steps(unsigned rank) { return stepping::part_of(rank, 0); }

std::uint64_t wrong_in_steps(std::span<const std::uint64_t> block, std::uint64_t step) {
  const std::uint64_t author = block[stepping::author_word], ranks = block[stepping::ranks_word];
  if ((step == 0) != (ranks == 0) || ranks >= stepping::first_part / page_words) return garbage;
  std::uint64_t wrong = 0;
  for (std::uint64_t part = 0; part < 2 * ranks; part++) {
    const std::uint64_t round = step * stepping::rounds - part % 2,
                        first = stepping::part_of(part / 2, round);
    for (auto word = first; word < first + stepping::part_words; word++) {
      if (block[word] != stepping::value_of(author, round, word)) wrong++;
    }
  }
  return wrong;
}

}  // namespace audit
