// All that the simulation needs from the ranks around it. SharedTeam does it with fdsm, SoloTeam with one
// process, and the twins with messages.
#pragma once

#include <cstdint>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "model/atmosphere.h"
#include "model/halo.h"
#include "model/plan.h"

namespace ocean {

// Every rank makes the same calls in the same order. Failures are thrown.
class Team {
 public:
  // Words that ranks can add to: enough for the sums of every row.
  static std::size_t sum_words(const Plan& plan) {
    return plan.grid.ny * sizeof(RowSums) / sizeof(std::uint64_t);
  }

  virtual ~Team() = default;

  // This rank's state as of the last checkpoint, or zeros.
  virtual std::byte* restore() = 0;
  // Keeps the state. Of the 3-D fields, only `changed` differ from the last checkpoint.
  virtual void checkpoint(std::uint64_t step, std::span<const int> changed) = 0;
  // The same, but it may be saved while the next step runs, and is sure to be only after await_checkpoint.
  virtual void start_checkpoint(std::uint64_t step, std::span<const int> changed) {
    checkpoint(step, changed);
  }
  virtual void await_checkpoint() {}
  // May start one.
  virtual void offer_checkpoint(std::uint64_t /*step*/) {
    throw std::runtime_error("--checkpoint-every auto needs fdsm");
  }

  // After restore. Cuts an appended file back to the checkpoint, and makes it a part of later ones.
  virtual void keep_file(const std::string& /*path*/) { throw std::runtime_error("--log needs fdsm"); }

  // Ranks write their strips, and rank 0 the forcing. The exchange makes them readable.
  virtual Forcing& forcing() = 0;
  virtual std::byte* ocean_strip() = 0;
  virtual Inbox exchange_ocean() = 0;

  // Subcycles are numbered from 1 over the whole run.
  virtual std::byte* ice_strip(std::uint64_t subcycle) = 0;
  virtual Inbox exchange_ice(std::uint64_t subcycle) = 0;

  // Adds `words` to the sums from `first` on. Rank 0 gets all the totals, and the sums start again from zero.
  // A barrier or an ocean exchange must come between two calls.
  virtual std::vector<std::uint64_t> add_up(std::size_t first, std::span<const std::uint64_t> words) = 0;
  // Rank 0 gets each tile's surface.
  virtual std::vector<Array<Surface>> gather_surfaces() = 0;
  virtual void barrier() = 0;
};

}  // namespace ocean
