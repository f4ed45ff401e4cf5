#include "message_team.h"

#include <CLI/CLI.hpp>
#include <optional>

#include "copies.h"
#include "simulation.h"
#include "solo_team.h"

namespace ocean {
namespace {

constexpr int fan_out = 4;  // Of the tree that sums and broadcasts travel through.

// The messages of one kind of halo exchange, which are the same every time.
class Exchange {
 public:
  Exchange(const Halo& halo, std::byte* strip) : received_(halo.in.size()) {
    for (std::size_t n = 0; n < halo.in.size(); n++) {
      received_[n].resize(halo.in[n].bytes);
      inbox_.push_back(received_[n].data());
      receives_.push_back({halo.in[n].from, received_[n]});
      sends_.push_back({halo.out[n].to, {strip + halo.out[n].offset, halo.out[n].bytes}});
    }
  }

  Inbox run(Network& network) const {
    network.transfer(sends_, receives_);
    return inbox_;
  }

 private:
  std::vector<std::vector<std::byte>> received_;
  std::vector<const std::byte*> inbox_;
  std::vector<Message> sends_, receives_;
};

class MessageTeam final : public SoloTeam {
 public:
  MessageTeam(const Plan& plan, Network& network, const std::string& protect, bool in_memory)
      : SoloTeam(plan, network.rank()),
        network_(network),
        ocean_(plan.tiles[rank_].ocean, strip_.data()),
        ice_(plan.tiles[rank_].ice, strip_.data()) {
    for (int child = fan_out * rank_ + 1; child <= fan_out * (rank_ + 1) && child < network.ranks();
         child++) {
      children_.push_back(child);
    }
    if (!protect.empty() || in_memory) copies_.emplace(plan, network, protect);
  }

  void checkpoint(std::uint64_t step, std::span<const int> changed) override {
    if (copies_) copies_->save(state_.data(), changed);
    if (copies_ || step == 0) barrier();  // At step 0, so that the clock starts with every rank ready.
  }

  Inbox exchange_ocean() override {
    const Inbox inbox = ocean_.run(network_);
    broadcast(std::as_writable_bytes(std::span(forcing_.get(), 1)));
    return inbox;
  }

  Inbox exchange_ice(std::uint64_t) override { return ice_.run(network_); }

  std::vector<std::uint64_t> add_up(std::size_t first, std::span<const std::uint64_t> words) override {
    std::vector<std::uint64_t> totals = SoloTeam::add_up(first, words);
    reduce(totals);
    return totals;
  }

  std::vector<Array<Surface>> gather_surfaces() override {
    std::vector<Array<Surface>> surfaces = SoloTeam::gather_surfaces();
    const auto message = [&](int peer, int owner) {
      const Box& box = plan_.tiles[owner].box;
      const std::span cells(surfaces.back().column(box.west, box.south), box.columns());
      return std::array{Message{peer, std::as_writable_bytes(cells)}};
    };
    if (rank_ != 0) network_.transfer(message(0, rank_), {});
    for (int rank = 1; rank_ == 0 && rank < network_.ranks(); rank++) {
      surfaces.emplace_back(plan_.tiles[rank].box);
      network_.transfer({}, message(rank, rank));
    }
    return surfaces;
  }

  void barrier() override {
    std::array<std::uint64_t, 1> token{};
    reduce(token);
    broadcast(std::as_writable_bytes(std::span(token)));
  }

 private:
  int parent() const { return (rank_ - 1) / fan_out; }

  void broadcast(std::span<std::byte> bytes) {
    if (rank_ != 0) network_.transfer({}, std::array{Message{parent(), bytes}});
    std::vector<Message> sends;
    sends.reserve(children_.size());
    for (const int child : children_) sends.push_back({child, bytes});
    network_.transfer(sends, {});
  }

  void reduce(std::span<std::uint64_t> words) {
    std::vector<std::uint64_t> parts(children_.size() * words.size());
    std::vector<Message> receives;
    for (const int child : children_) {
      const auto part = std::span(parts).subspan(receives.size() * words.size(), words.size());
      receives.push_back({child, std::as_writable_bytes(part)});
    }
    network_.transfer({}, receives);
    for (std::size_t first = 0; first < parts.size(); first += words.size()) {
      std::transform(words.begin(), words.end(), &parts[first], words.begin(), std::plus{});
    }
    if (rank_ != 0) network_.transfer(std::array{Message{parent(), std::as_writable_bytes(words)}}, {});
  }

  Network& network_;
  Exchange ocean_, ice_;
  std::vector<int> children_;
  std::optional<Copies> copies_;
};

}  // namespace

int run_twin(CLI::App& app, int argc, char** argv, const std::function<std::unique_ptr<Network>()>& connect) {
  std::string protect;
  app.add_option("--protect", protect,
                 "At each checkpoint, sync what changed to this folder on three ranks' disks. "
                 "Without it, nothing is saved");
  bool in_memory = false;
  app.add_flag("--protect-in-memory", in_memory,
               "At each checkpoint, copy what changed to three ranks' memory")
      ->excludes("--protect");
  return run_command(app, argc, argv, [&](const Options& options) {
    const std::unique_ptr<Network> network = connect();
    const Grid grid(options.shape, read_relief(options.data));
    const Plan plan(grid, options.fields, network->ranks());
    MessageTeam team(plan, *network, protect, in_memory);
    simulate(options, plan, network->rank(), team);
  });
}

}  // namespace ocean
