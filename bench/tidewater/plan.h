// Which pages a Tidewater rank touches in each step.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>
#include <vector>

#include "harness/block.h"
#include "harness/options.h"

namespace fdsm::bench::tidewater {

enum class Kind : std::uint8_t { halo_write, boundary_write, hot_write, halo_read, hot_read, zipf_read };

constexpr bool is_write(Kind kind) { return kind <= Kind::hot_write; }

/// Consecutive pages that a step treats alike.
struct Run {
  Kind kind;
  std::uint64_t first;
  std::uint64_t pages;
  /// With all ranks in step: what a read finds or a write replaces, and whether that needs another node.
  std::uint64_t version;
  bool faults;
};

/// The block holds the hot pages, then a slice of boundary pages for each rank, then a tile for each. With
/// `spread_boundary`, each tile is followed by an equal share of the boundary pages instead.
/// Steps count from 1, and a page's version is the step that last wrote it.
class Plan {
 public:
  static constexpr std::uint64_t most_turns = 36;
  static constexpr std::uint64_t default_rank_bytes = std::uint64_t{160} << 20;

  /// How many pages to give a block, beyond the reserved ones, for tiles of the size in `options`.
  static std::uint64_t pages_needed(const Options& options);

  /// Uses the pages from `first_page` up to `end_page`. Gives up if they are too few.
  Plan(const Options& options, std::uint64_t rank, std::uint64_t ranks, std::uint64_t first_page,
       std::uint64_t end_page);

  /// Writes version 0 of this rank's share of all the pages.
  void populate(const Block& block, const Pattern& pattern) const;

  [[nodiscard]] std::vector<Run> writes(std::uint64_t step) const;
  /// Without the Zipf pages.
  [[nodiscard]] std::vector<Run> reads(std::uint64_t step) const;

  /// Whose turn it is at a boundary page: 0 for the first of its writers.
  [[nodiscard]] std::uint64_t turn(std::uint64_t step) const { return step % std::min(most_turns, ranks_); }
  [[nodiscard]] std::uint64_t zipf_faults_a_step() const { return mix_.zipf; }
  [[nodiscard]] std::uint64_t tile_pages() const { return tile_pages_; }
  [[nodiscard]] std::uint64_t end_page() const { return tile(ranks_); }

 private:
  friend class ZipfReads;

  /// Faults of one rank in one step. It has as many on its own halo as on its neighbours'.
  struct Mix {
    explicit Mix(const Options& options);
    std::uint64_t halo;
    std::uint64_t boundary;
    std::uint64_t zipf;
  };

  [[nodiscard]] std::uint64_t tile(std::uint64_t rank) const {
    return tiles_ + rank * (tile_pages_ + tile_edge_);
  }
  [[nodiscard]] std::uint64_t hot_writer(std::uint64_t run) const { return run * ranks_ / hot_runs_; }
  [[nodiscard]] Run hot_run(Kind kind, std::uint64_t run, std::uint64_t step, bool faults) const;
  [[nodiscard]] Run halo_run(Kind kind, std::uint64_t rank, std::uint64_t run, std::uint64_t step) const;
  [[nodiscard]] std::uint64_t boundary_page(std::uint64_t slice, std::uint64_t run) const;

  Mix mix_;
  std::uint64_t rank_;
  std::uint64_t ranks_;
  std::uint64_t hot_runs_;
  std::uint64_t halo_runs_;
  std::uint64_t hot_;
  std::uint64_t boundary_;
  std::uint64_t tile_edge_;  ///< Boundary pages after each tile.
  std::uint64_t tiles_;
  std::uint64_t tile_pages_ = 0;
  std::uint64_t halo_spacing_ = 0;
};

/// Draws from the insides of all the tiles, which keep version 0. Every step has another order of
/// popularity, the same for all ranks. Only a rank's first read of another rank's page is a fault.
/// Any thread may draw.
class ZipfReads {
 public:
  ZipfReads(const Plan& plan, std::uint64_t seed);

  /// Draws until `faults` of the reads are faults, or it is plain that the rank has nearly every page.
  void draw(std::uint64_t step, std::uint64_t faults, Random& random, std::vector<Run>& runs);

 private:
  const Plan& plan_;
  std::uint64_t seed_;
  std::uint64_t items_;
  Zipf zipf_;
  std::vector<std::atomic<std::uint64_t>> seen_;  ///< A bit a page.
};

}  // namespace fdsm::bench::tidewater
