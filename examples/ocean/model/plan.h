// Who computes which tile, and which edges they swap. Every rank works out the same plan.
#pragma once

#include <vector>

#include "grid.h"
#include "state.h"

namespace ocean {

constexpr int ocean_halo_fields = 5;  // Two currents, temperature, salinity and the step's tracer.

// Part of a rank's strip: the wet cells that one neighbour needs.
struct Edge {
  int from = 0, to = 0;
  std::size_t offset = 0, bytes = 0;  // Within the sender's strip.
  struct Patch {
    Box box;    // In the sender's indices.
    int shift;  // Add to i for the receiver's: not 0 where the world wraps.
  };
  std::vector<Patch> patches;
};

// One rank's part in one kind of halo exchange. Its strip is its outgoing edges, end to end.
// A rank hears from just those that it sends to, and out[n] and in[n] name the same neighbour.
struct Halo {
  std::vector<Edge> out, in;
  std::vector<Edge::Patch> own;  // A tile that spans the world is its own neighbour.
  std::size_t strip_bytes = 0;
};

struct Tile {
  Box box;
  Halo ocean, ice;
};

struct Plan {
  // Throws if the grid is too small for that many ranks.
  Plan(const Grid& grid, int fields, int ranks, Layout layout = Layout::packed);

  StateLayout layout(int rank) const { return {setup, rank, tiles[rank].box}; }

  const Grid& grid;
  Setup setup;
  std::vector<Tile> tiles;
};

}  // namespace ocean
