// The ranks of an fdsm job. They share everything through plain loads and stores on the block.
#pragma once

#include <fdsm.h>

#include <array>

#include "options.h"
#include "team.h"

namespace ocean {

// Offsets in the block. Each region starts a page, and all but the sums have one writer.
struct BlockLayout {
  explicit BlockLayout(const Plan& plan);
  // As `fdsm run --size` takes it.
  std::string size_option(bool with_log = false) const;

  struct Rank {
    std::size_t state, ocean_strip;
    // Subcycles use the two strips in turn, so that a rank can write one while neighbours still read the
    // other. The word after a strip holds the number of its subcycle, so that one page brings both news and
    // data.
    std::array<std::size_t, 2> ice_strip, ice_subcycle;
  };
  std::vector<Rank> ranks;
  std::size_t forcing = 0, sums = 0, bytes = 0;
};

// Throws unless an fdsm call succeeded.
void check(int code, const char* call);

class SharedTeam final : public Team {
 public:
  SharedTeam(fdsm_t* dsm, const Plan& plan, Sync sync);

  std::byte* restore() override;
  void checkpoint(std::uint64_t step, std::span<const int> changed) override;
  void start_checkpoint(std::uint64_t step, std::span<const int> changed) override;
  void await_checkpoint() override;
  void keep_file(const std::string& path) override;
  void offer_checkpoint(std::uint64_t step) override;
  Forcing& forcing() override { return at<Forcing>(layout_.forcing); }
  std::byte* ocean_strip() override { return block_ + mine_.ocean_strip; }
  Inbox exchange_ocean() override;
  std::byte* ice_strip(std::uint64_t subcycle) override { return block_ + mine_.ice_strip[subcycle % 2]; }
  Inbox exchange_ice(std::uint64_t subcycle) override;
  std::vector<std::uint64_t> add_up(std::size_t first, std::span<const std::uint64_t> words) override;
  std::vector<Array<Surface>> gather_surfaces() override;
  void barrier() override { check(fdsm_barrier(dsm_), "fdsm_barrier"); }

 private:
  template <class T>
  T& at(std::size_t offset) {
    return *reinterpret_cast<T*>(block_ + offset);
  }

  fdsm_t* dsm_;
  const Plan& plan_;
  Sync sync_;
  int rank_;
  BlockLayout layout_;
  BlockLayout::Rank mine_;
  std::byte* block_ = nullptr;
  std::vector<const std::byte*> inbox_;
};

}  // namespace ocean
