// A job on plain arrays, and on tiled ones of one, three and four dimensions. No cell depends on the number
// of ranks. Its calls are cut short and made again, and some attempts use the block before they restore.
#include <array>
#include <cstdio>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <utility>
#include <vector>

#include "rank.h"
#include "sidelines.h"
#include "workloads.h"

namespace audit {
namespace {

using Axes = std::array<std::int64_t, 4>;

// The upper half tells the step, and the lower the place.
std::uint64_t cell(std::uint64_t step, std::uint64_t index) {
  return step == 0 ? 0 : step << 32 | mix(step, index) >> 32;
}

struct Grid {
  const char* name;
  int type;
  std::size_t cell_bytes;
  int dimensions;
  Axes shape, periodic;

  std::int64_t cells() const { return shape[0] * shape[1] * shape[2] * shape[3]; }
};
constexpr Grid line{"line", FDSM_UINT32, 4, 1, {9001, 1, 1, 1}, {1}};
constexpr Grid cube{"cube", FDSM_UINT64, 8, 3, {23, 29, 31, 1}, {1, 0, 1}};
constexpr Grid hyper{"hyper", FDSM_UINT16, 2, 4, {19, 18, 3, 21}, {0, 1, 1, 1}};

template <class Action>
void for_each_in(const Axes& extent, Action action) {
  for (std::int64_t i = 0; i < extent[0] * extent[1] * extent[2] * extent[3]; i++) {
    action(i, Axes{i / extent[3] / extent[2] / extent[1], i / extent[3] / extent[2] % extent[1],
                   i / extent[3] % extent[2], i % extent[3]});
  }
}

// One rank's tile. Its axes are in C's order, also when the library is given them in Fortran's.
class Piece {
 public:
  Piece(const Grid& grid, std::uint64_t cut)
      : grid_(grid), reversed_(mix(cut, 0) % 2 == 0), corners_(mix(cut, 1) % 2 == 0) {
    tiling.type = grid.type;
    tiling.dimensions = grid.dimensions;
    tiling.flags = (reversed_ ? FDSM_FORTRAN_ORDER : 0) | (corners_ ? 0 : FDSM_NO_CORNERS);
    const auto surely_split = static_cast<int>(mix(cut, 2) % std::min(grid.dimensions, 2));
    for (int axis = 0; axis < grid.dimensions; axis++) {
      const bool split = axis == surely_split || (grid.shape.at(axis) > 3 && mix(cut, 3 + axis) % 2 == 0);
      tiling.shape[given(axis)] = grid.shape.at(axis);
      tiling.halo[given(axis)] = static_cast<int>(mix(cut, 10 + axis) % 3);
      tiling.parts[given(axis)] = split ? FDSM_SPLIT : 0;
      tiling.periodic[given(axis)] = static_cast<int>(grid.periodic.at(axis));
    }
  }

  const char* name() const { return grid_.name; }
  const Grid& grid() const { return grid_; }
  bool has_halos_of(const Piece& other) const {
    for (int axis = 0; axis < grid_.dimensions; axis++) {
      if (tiling.halo[given(axis)] != other.tiling.halo[other.given(axis)]) return false;
    }
    return true;
  }

  std::uint64_t wrong(std::uint64_t step, bool with_halos) const {
    std::uint64_t count = 0;
    visit(step, [&](void* place, std::uint64_t value, int axes_outside) {
      if (axes_outside > (!with_halos ? 0 : corners_ ? 4 : 1)) return;
      count += std::memcmp(place, &value, grid_.cell_bytes) != 0 ? 1 : 0;
    });
    return count;
  }

  void fill(std::uint64_t step) const {
    visit(step, [&](void* place, std::uint64_t value, int axes_outside) {
      if (axes_outside == 0) std::memcpy(place, &value, grid_.cell_bytes);
    });
  }

  fdsm_tiling_t tiling{};
  fdsm_tile_t tile{};

 private:
  int given(int axis) const { return reversed_ ? grid_.dimensions - 1 - axis : axis; }

  template <class Action>
  void visit(std::uint64_t step, Action action) const {
    Axes extent{1, 1, 1, 1};
    for (int axis = 0; axis < grid_.dimensions; axis++) extent.at(axis) = tile.extent[given(axis)];
    for_each_in(extent, [&](std::int64_t i, const Axes& at) {
      std::int64_t index = 0;
      int axes_outside = 0;
      bool beyond = false;
      for (int axis = 0; axis < grid_.dimensions; axis++) {
        const std::int64_t own = at.at(axis) - tiling.halo[given(axis)], size = grid_.shape.at(axis);
        const std::int64_t whole = tile.first[given(axis)] + own;
        axes_outside += own < 0 || own >= tile.count[given(axis)] ? 1 : 0;
        beyond = beyond || (grid_.periodic.at(axis) == 0 && (whole < 0 || whole >= size));
        index = index * size + (whole + size) % size;
      }
      action(static_cast<char*>(tile.data) + i * grid_.cell_bytes, beyond ? 0 : cell(step, index),
             axes_outside);
    });
  }

  Grid grid_;
  bool reversed_, corners_;
};

// The plain array "strips" is rewritten at each step. Its strips share pages.
constexpr std::int64_t strips = 24, strip_cells = 300;
// Every so many steps, the ranks make a few more arrays at once, and write each of them once.
constexpr std::uint64_t steps_a_litter = 8, litter = 3, most_young = 150;
constexpr std::uint64_t entries_a_step = 10;

class Arranger : Rank {
 public:
  Arranger(History& history, std::filesystem::path folder) : Rank(history), folder_(std::move(folder)) {
    for (const Grid& grid : {line, cube, hyper}) pieces_.emplace_back(grid, mix(attempt(), grid.type));
  }

  int run() {
    // Before the first checkpoint, such stores would be the job's initial state.
    if (mix(attempt(), 0) % 3 == 0 && std::filesystem::exists(folder_ / "begun")) scribble();
    if (mix(attempt(), 1) % 4 == 0) open();
    go_back();
    for (std::int32_t last = 0; last == 0;) {
      advance();
      if (whim(0) % 16 == 0) {
        go_back();
        continue;
      }
      if (whim(1) % 8 == 0) cut_anew(pieces_.at(whim(2) % pieces_.size()));
      last = std::filesystem::exists(folder_ / "stop") ? 1 : 0;
      require(Kind::barrier, insist([&] { return fdsm_allreduce(dsm, &last, 1, FDSM_INT32, FDSM_MAX); }));
      const bool overlaps = step_ / 5 % 2 == 1;
      call(overlaps ? Kind::checkpoint_start : Kind::checkpoint, step_, [&](Record&) {
        return insist([&] { return (overlaps ? fdsm_checkpoint_start : fdsm_checkpoint)(dsm, step_); });
      });
      if (number == 0 && !overlaps) {
        for (const char* name : {"begun", "pulse"}) std::ofstream(folder_ / name).put('.');
      }
    }
    return fdsm_detach(dsm);
  }

 private:
  // Every rank has the same, and another when the step is tried again.
  std::uint64_t whim(unsigned question) const {
    return mix(mix(attempt() << 32 | restores_, step_), question);
  }

  void note(Kind kind, std::uint64_t wrong) {
    History::end(history.begin(kind, number, wrong, static_cast<std::uint32_t>(step_)), FDSM_OK);
  }

  // Makes the call until it is no longer cut short, by a timeout or an interrupt.
  template <class Call>
  int insist(Call call) {
    const unsigned hasty_tries = std::array{0, 1, 4, 300}.at(random_() % 4);  // The most outlast a fault.
    for (unsigned tries = 0;; tries++) {
      const std::uint64_t way = tries < hasty_tries ? 1 + random_() % 2 : 0;
      fdsm_set_timeout(dsm, way == 1 ? 1 + random_() % (2 + tries % 30) : 0);
      interrupter_.arm(way == 2);
      const int code = call();
      interrupter_.arm(false);
      fdsm_set_timeout(dsm, 0);
      if (way == 0 || (code != FDSM_UNAVAILABLE && code != FDSM_UNKNOWN)) return code;
      was_cut_short_ = true;
    }
  }

  void meet() {
    call(Kind::barrier, ++meetings_, [&](Record&) { return insist([&] { return fdsm_barrier(dsm); }); });
  }

  std::uint64_t* plain(const std::string& name, std::uint64_t cells) {
    fdsm_array_t array{};
    require(Kind::write,
            insist([&] { return fdsm_array_create(dsm, name.c_str(), FDSM_UINT64, 1, &cells, &array); }));
    return words + array.offset / 8;
  }

  static std::string young_name(std::uint64_t young) { return "young-" + std::to_string(young); }
  static std::uint64_t young_cells(std::uint64_t young) { return 1 + mix(young, 0) % 1200; }
  static std::uint64_t birth(std::uint64_t young) { return (young / litter + 1) * steps_a_litter; }

  void scribble() {
    std::uint64_t* cells = plain("strips", strips * strip_cells);
    for (std::int64_t i = number; i < strips * strip_cells; i += 97) cells[i] = ~cells[i];
  }

  // When one rank's opening is cut short, so may all the others' be.
  int try_to_open(Piece& piece) {
    int code = FDSM_UNAVAILABLE;
    while (code == FDSM_UNAVAILABLE) {
      code = insist([&] { return fdsm_tile_open(dsm, piece.name(), &piece.tiling, &piece.tile); });
    }
    return code;
  }

  void open() {
    for (Piece& piece : pieces_) require(Kind::write, try_to_open(piece));
    is_open_ = true;
  }

  // The new cut is refused while the last rank still has the old one.
  void cut_anew(Piece& piece) {
    Piece next(piece.grid(), whim(3));
    if (next.has_halos_of(piece)) return;
    if (number + 1 < ranks) require(Kind::write, fdsm_array_release(dsm, piece.name()));
    note(Kind::unreleased, try_to_open(next) != FDSM_INVALID ? 1 : 0);
    require(Kind::write, fdsm_array_release(dsm, piece.name()));
    require(Kind::write, try_to_open(next));
    piece = next;
    note(Kind::recut, piece.wrong(step_, false));
  }

  void go_back() {
    step_ = call(Kind::restore, 0,
                 [&](Record& record) { return insist([&] { return fdsm_restore(dsm, &record.value); }); });
    restores_++;
    if (!is_open_) open();
    strips_ = plain("strips", strips * strip_cells);
    entries_ = plain("entries", 1);
    for (const Piece& piece : pieces_) note(Kind::recut, piece.wrong(step_, false));
    note(Kind::survey, wrong_in_strips());
    note(Kind::named, wrong_in_young());
    meet();
  }

  void advance() {
    for (const Piece& piece : pieces_) {
      was_cut_short_ = false;
      require(Kind::read, insist([&] { return fdsm_tile_refresh(dsm, &piece.tile); }));
      note(was_cut_short_ ? Kind::repeated : Kind::halo, piece.wrong(step_, true));
      piece.fill(step_ + 1);
    }
    step_++;
    rewrite_strips();
    make_entries();
    bear();
    reduce();
    note(Kind::named, wrong_in_strips());
    meet();
  }

  // By stores, by a call, by file calls or from a timer's thread.
  template <class Call>
  void copy(std::uint64_t* to, const std::uint64_t* from, Call by_call) {
    const auto by_stores = [&] { std::copy_n(from, strip_cells, to); };
    const std::uint64_t way = random_() % 8;
    if (way == 0) {
      by_call();
    } else if (way == 1) {
      copy_through_file(to, from, strip_cells * 8);
    } else if (way == 2) {
      on_timer_thread(by_stores);
    } else {
      by_stores();
    }
  }

  // A put that has timed out may land later, so these are given all the time they need.
  void rewrite_strips() {
    for (std::int64_t first = 0; first < strips * strip_cells; first += strip_cells) {
      if ((first / strip_cells + step_ / 4) % ranks != number) continue;
      std::array<std::uint64_t, strip_cells> cells{};
      for (std::int64_t i = 0; i < strip_cells; i++) cells.at(i) = cell(step_, first + i);
      copy(strips_ + first, cells.data(), [&] {
        require(Kind::write,
                fdsm_array_put(dsm, "strips", FDSM_UINT64, 1, &first, &strip_cells, cells.data()));
      });
    }
  }

  std::uint64_t wrong_in_strips() {
    std::uint64_t wrong = *entries_ != step_ * entries_a_step ? 1 : 0;
    for (std::int64_t first = 0; first < strips * strip_cells; first += strip_cells) {
      std::array<std::uint64_t, strip_cells> cells{};
      copy(cells.data(), strips_ + first, [&] {
        require(Kind::read, insist([&] {
                  return fdsm_array_get(dsm, "strips", FDSM_UINT64, 1, &first, &strip_cells, cells.data());
                }));
      });
      for (std::int64_t i = 0; i < strip_cells; i++) wrong += cells.at(i) != cell(step_, first + i) ? 1 : 0;
    }
    return wrong;
  }

  void make_entries() {
    for (std::uint64_t entry = number; entry < entries_a_step; entry += ranks) {
      require(Kind::lock, insist([&] { return fdsm_lock(dsm, 3); }));
      ++*entries_;
      require(Kind::unlock, fdsm_unlock(dsm, 3));
    }
  }

  void bear() {
    for (std::uint64_t turn = 0; step_ % steps_a_litter == 0 && turn < litter; turn++) {
      const std::uint64_t young = (step_ / steps_a_litter - 1) * litter + (turn + number) % litter;
      if (young >= most_young) return;
      std::uint64_t* cells = plain(young_name(young), young_cells(young));
      for (auto i = std::uint64_t{number}; i < young_cells(young); i += ranks) cells[i] = cell(young + 1, i);
    }
  }

  // A name that an undone step has made stays, and its cells are zeros again.
  std::uint64_t wrong_in_young() {
    std::uint64_t wrong = 0;
    for (std::uint64_t young = number; young < most_young && birth(young) <= step_ + 2; young += ranks) {
      fdsm_array_t array{};
      const int code = insist([&] { return fdsm_array_find(dsm, young_name(young).c_str(), &array); });
      const bool is_born = birth(young) <= step_;
      if (code == FDSM_NOT_FOUND && !is_born) continue;
      require(Kind::read, code);
      for (std::uint64_t i = 0; i < young_cells(young); i++) {
        wrong += words[array.offset / 8 + i] != (is_born ? cell(young + 1, i) : 0) ? 1 : 0;
      }
    }
    return wrong;
  }

  void reduce() {
    constexpr std::array sum_lengths{1, 700, 40'000};
    std::vector<std::uint64_t> sums(sum_lengths.at(step_ % 3));
    for (std::size_t i = 0; i < sums.size(); i++) sums[i] = (number + 1) * cell(step_, i);
    std::vector<std::uint64_t> told = sums;
    const unsigned root = step_ % ranks;
    was_cut_short_ = false;
    require(Kind::barrier,
            insist([&] { return fdsm_allreduce(dsm, sums.data(), sums.size(), FDSM_UINT64, FDSM_SUM); }));
    require(Kind::barrier, insist([&] {
              return fdsm_broadcast(dsm, told.data(), told.size() * 8, static_cast<int>(root));
            }));
    std::uint64_t wrong = 0;
    for (std::size_t i = 0; i < sums.size(); i++) {
      const std::uint64_t unit = cell(step_, i);
      wrong += sums[i] != ranks * (ranks + 1) / 2 * unit || told[i] != (root + 1) * unit ? 1 : 0;
    }
    note(was_cut_short_ ? Kind::repeated : Kind::collective, wrong);
  }

  std::filesystem::path folder_;
  std::vector<Piece> pieces_;
  std::mt19937_64 random_{now_us()};
  Interrupter interrupter_{dsm};
  std::uint64_t *strips_ = nullptr, *entries_ = nullptr;
  std::uint64_t step_ = 0, restores_ = 0, meetings_ = 0;
  bool is_open_ = false, was_cut_short_ = false;
};

}  // namespace

int arrays(History& history, const std::string& folder) { return Arranger(history, folder).run(); }

Finding check_cube(std::span<const std::uint64_t> cells) {
  if (std::ssize(cells) != cube.cells()) return {.step = 0, .wrong = garbage};
  Finding finding{.step = cells[0] >> 32, .wrong = 0};
  for (std::size_t i = 0; i < cells.size(); i++) finding.wrong += cells[i] != cell(finding.step, i) ? 1 : 0;
  return finding;
}

int peek(History& history, const char* socket, const std::string& stop) {
  constexpr Axes count{3, 4, 9, 1};
  std::mt19937_64 random(now_us());
  const auto goes_on = [&] {
    std::this_thread::sleep_for(std::chrono::milliseconds(20));
    return !std::filesystem::exists(stop);
  };
  while (goes_on()) {
    fdsm_t* dsm = nullptr;
    if (fdsm_attach(socket, &dsm) != FDSM_OK) continue;
    fdsm_set_timeout(dsm, 3000);
    for (int code = FDSM_OK; code == FDSM_OK && goes_on();) {
      Axes first{};
      for (int axis = 0; axis < cube.dimensions; axis++) {
        first.at(axis) = static_cast<std::int64_t>(random() % (cube.shape.at(axis) - count.at(axis) + 1));
      }
      code = history.call(Kind::peek, 0, 0, [&](Record& record) {
        std::array<std::uint64_t, count[0] * count[1] * count[2]> box{};
        const int answer = fdsm_array_get(dsm, cube.name, cube.type, cube.dimensions, first.data(),
                                          count.data(), box.data());
        for_each_in(count, [&](std::int64_t i, const Axes& at) {
          const std::int64_t row = (first[0] + at[0]) * cube.shape[1] + first[1] + at[1];
          const std::uint64_t found = box.at(i), index = row * cube.shape[2] + first[2] + at[2];
          if (answer != FDSM_OK || (found != 0 && found == cell(found >> 32, index))) return;
          if (record.value++ == 0) std::fprintf(stderr, "cell %zu is %zx\n", index, found);
        });
        return answer;
      });
    }
    fdsm_detach(dsm);
  }
  return 0;
}

}  // namespace audit
