// One rank in private memory: --serial, and the base of the twins.
#pragma once

#include <memory>

#include "team.h"

namespace ocean {

// Zeroed pages, which take no memory until they are touched.
class Pages {
 public:
  explicit Pages(std::size_t bytes);
  Pages(const Pages&) = delete;
  ~Pages();
  std::byte* data() const { return data_; }

 private:
  std::size_t bytes_;
  std::byte* data_;
};

class SoloTeam : public Team {
 public:
  explicit SoloTeam(const Plan& plan, int rank = 0);

  std::byte* restore() override { return state_.data(); }
  void checkpoint(std::uint64_t, std::span<const int>) override {}
  void offer_checkpoint(std::uint64_t) override {}
  void keep_file(const std::string& /*path*/) override {}
  Forcing& forcing() override { return *forcing_; }
  std::byte* ocean_strip() override { return strip_.data(); }
  Inbox exchange_ocean() override { return {}; }
  std::byte* ice_strip(std::uint64_t) override { return strip_.data(); }
  Inbox exchange_ice(std::uint64_t) override { return {}; }
  std::vector<std::uint64_t> add_up(std::size_t first, std::span<const std::uint64_t> words) override;
  std::vector<Array<Surface>> gather_surfaces() override;
  void barrier() override {}

 protected:
  const Plan& plan_;
  int rank_;
  Pages state_, strip_;
  std::unique_ptr<Forcing> forcing_ = std::make_unique<Forcing>();
};

}  // namespace ocean
