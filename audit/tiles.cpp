// A job on tiled arrays, with reductions and broadcasts. Each attempt cuts the arrays anew, so faults also
// strike while they are rearranged. What each cell and each result must be is a formula.
#include <array>
#include <bit>
#include <cmath>
#include <filesystem>
#include <thread>
#include <vector>

#include "rank.h"
#include "workloads.h"

namespace audit {
namespace {

constexpr std::uint64_t rounds_a_step = 6;
constexpr std::int64_t rows = 211, columns = 307;

// The first cell tells the round.
std::uint64_t cell(std::uint64_t round, std::int64_t y, std::int64_t x) {
  const std::uint64_t index = (y + rows) % rows * columns + (x + columns) % columns;
  return round == 0 || index == 0 ? round : mix(round, index);
}

class Field {
 public:
  Field(const Rank& self, const char* name, bool periodic, bool corners)
      : self_(self), periodic_(periodic), corners_(corners) {
    const std::uint64_t cut = mix(self.attempt(), corners ? 0 : 1);
    const int ranks = static_cast<int>(self.ranks), across = std::array{1, 2, 3, 6}.at(cut % 4);
    halo_ = {1 + static_cast<int>(cut / 4 % 3), 1 + static_cast<int>(cut / 12 % 3)};
    const fdsm_tiling_t tiling{.type = FDSM_UINT64,
                               .dimensions = 2,
                               .shape = {rows, columns},
                               .halo = {halo_[0], halo_[1]},
                               .parts = {FDSM_SPLIT, ranks % across == 0 ? across : 1},
                               .periodic = {periodic ? 1 : 0, 1},
                               .flags = corners ? 0 : FDSM_NO_CORNERS};
    self.require(Kind::write, fdsm_tile_open(self.dsm, name, &tiling, &tile_));
  }

  void refresh() const { self_.require(Kind::read, fdsm_tile_refresh(self_.dsm, &tile_)); }

  std::uint64_t wrong(std::uint64_t round, bool with_halos) const {
    std::uint64_t count = 0;
    visit([&](std::uint64_t& word, std::int64_t y, std::int64_t x, int axes_outside) {
      if (axes_outside > (!with_halos ? 0 : corners_ ? 2 : 1)) return;
      count += word != (periodic_ || (y >= 0 && y < rows) ? cell(round, y, x) : 0) ? 1 : 0;
    });
    return count;
  }

  void fill(std::uint64_t round) const {
    visit([&](std::uint64_t& word, std::int64_t y, std::int64_t x, int axes_outside) {
      if (axes_outside == 0) word = cell(round, y, x);
    });
  }

 private:
  template <class Action>
  void visit(Action action) const {
    auto* word = static_cast<std::uint64_t*>(tile_.data);
    for (std::int64_t y = -halo_[0]; y < tile_.count[0] + halo_[0]; y++) {
      for (std::int64_t x = -halo_[1]; x < tile_.count[1] + halo_[1]; x++) {
        const int axes_outside =
            (y < 0 || y >= tile_.count[0] ? 1 : 0) + (x < 0 || x >= tile_.count[1] ? 1 : 0);
        action(*word++, tile_.first[0] + y, tile_.first[1] + x, axes_outside);
      }
    }
  }

  const Rank& self_;
  bool periodic_, corners_;
  std::array<int, 2> halo_{};
  fdsm_tile_t tile_{};
};

// Of such different sizes that every order of adding them gives other bits.
double term(std::uint64_t bits) {
  return std::ldexp(static_cast<double>(static_cast<std::int64_t>(bits)), static_cast<int>(bits % 20) - 70);
}

double sum_in_pairs(std::vector<double> terms) {
  for (std::size_t apart = 1; apart < terms.size(); apart *= 2) {
    for (std::size_t i = 0; i + apart < terms.size(); i += 2 * apart) terms[i] += terms[i + apart];
  }
  return terms[0];
}

class Tiler : Rank {
 public:
  using Rank::Rank;

  int run(const std::string& stop) {
    step_ = restore();
    const Field torus(*this, "torus", true, true), channel(*this, "channel", false, false);
    note(Kind::survey,
         torus.wrong(step_ * rounds_a_step, false) + channel.wrong(step_ * rounds_a_step, false));
    for (std::int32_t last = 0; last == 0;) {
      for (auto round = step_ * rounds_a_step; round < (step_ + 1) * rounds_a_step; round++) {
        for (const Field* field : {&torus, &channel}) {
          field->refresh();
          std::this_thread::sleep_for(std::chrono::microseconds(mix(round, number) % 8 == 0 ? 5000 : 0));
          note(Kind::halo, field->wrong(round, true));
          field->fill(round + 1);
        }
      }
      step_++;
      reduce();
      get_box();
      last = std::filesystem::exists(stop) ? 1 : 0;
      require(Kind::barrier, fdsm_allreduce(dsm, &last, 1, FDSM_INT32, FDSM_MAX));
      if (step_ / 5 % 2 == 0) {
        checkpoint(step_);
      } else {
        start_checkpoint(step_);
      }
    }
    return fdsm_detach(dsm);
  }

 private:
  void note(Kind kind, std::uint64_t wrong) {
    History::end(history.begin(kind, number, wrong, static_cast<std::uint32_t>(step_)), FDSM_OK);
  }

  void reduce() {
    const std::size_t count = std::array{1, 3, 1000, 20'000}.at(step_ % 4);
    const auto bits = [&](unsigned rank, std::size_t i) { return mix(step_ * ranks + rank, i); };
    const unsigned root = step_ % ranks;
    std::vector<double> sums(count);
    std::vector<std::uint64_t> least(count);
    for (std::size_t i = 0; i < count; i++) sums[i] = term(least[i] = bits(number, i));
    std::vector<std::uint64_t> told = least;
    // Each is a barrier too.
    call(Kind::barrier, 3 * step_,
         [&](Record&) { return fdsm_allreduce(dsm, sums.data(), count, FDSM_FLOAT64, FDSM_SUM); });
    call(Kind::barrier, 3 * step_ + 1,
         [&](Record&) { return fdsm_allreduce(dsm, least.data(), count, FDSM_UINT64, FDSM_MIN); });
    call(Kind::barrier, 3 * step_ + 2,
         [&](Record&) { return fdsm_broadcast(dsm, told.data(), count * 8, static_cast<int>(root)); });

    std::uint64_t wrong = 0;
    for (std::size_t i = 0; i < count; i++) {
      std::vector<double> terms;
      std::uint64_t lowest = UINT64_MAX;
      for (unsigned rank = 0; rank < ranks; rank++) {
        terms.push_back(term(bits(rank, i)));
        lowest = std::min(lowest, bits(rank, i));
      }
      const bool same =
          std::bit_cast<std::uint64_t>(sums[i]) == std::bit_cast<std::uint64_t>(sum_in_pairs(terms));
      wrong += same && least[i] == lowest && told[i] == bits(root, i) ? 0 : 1;
    }
    note(Kind::collective, wrong);
  }

  void get_box() {
    constexpr std::array<std::int64_t, 2> count{5, 120};
    const std::array first{static_cast<std::int64_t>(mix(step_, number) % (rows - count[0])),
                           static_cast<std::int64_t>(mix(number, step_) % (columns - count[1]))};
    std::array<std::uint64_t, count[0] * count[1]> box{};
    require(Kind::read, fdsm_array_get(dsm, "torus", FDSM_UINT64, 2, first.data(), count.data(), box.data()));
    std::uint64_t wrong = 0;
    for (std::int64_t i = 0; i < std::ssize(box); i++) {
      wrong +=
          box.at(i) != cell(step_ * rounds_a_step, first[0] + i / count[1], first[1] + i % count[1]) ? 1 : 0;
    }
    note(Kind::halo, wrong);
  }

  std::uint64_t step_ = 0;
};

}  // namespace

int tiles(History& history, const std::string& stop) { return Tiler(history).run(stop); }

Finding check_torus(std::span<const std::uint64_t> torus) {
  if (torus.size() != rows * columns) return {.step = 0, .wrong = garbage};
  Finding finding{.step = torus[0] / rounds_a_step, .wrong = 0};
  for (std::int64_t i = 0; i < rows * columns; i++) {
    finding.wrong += torus[i] != cell(finding.step * rounds_a_step, i / columns, i % columns) ? 1 : 0;
  }
  return finding;
}

}  // namespace audit
