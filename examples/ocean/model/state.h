// Everything that ranks carry from step to step, and where it lies.
#pragma once

#include <cstdint>
#include <vector>

#include "array.h"
#include "grid.h"

namespace ocean {

constexpr std::size_t page_size = 4096;
constexpr std::size_t whole_pages(std::size_t bytes) {
  return (bytes + page_size - 1) / page_size * page_size;
}

// The 3-D fields. Every step rewrites the first five, and one tracer.
enum Field : int { eastward, northward, upward, temperature, salinity, first_tracer };

struct Surface {
  double pressure;     // Over the water's density: m2/s2.
  double ice;          // Mean thickness, in metres.
  float ice_u, ice_v;  // At the cell's north-east corner.
  float u, v;          // The top level's current and temperature again, so that a map reads few pages.
  double temperature;
};

// Sums along one row of the grid, in fixed point: integers add up to the same bits in any order.
struct RowSums {
  static constexpr double unit = 1e-6;
  std::int64_t heat_flux;    // Into the sea, W/m2.
  std::int64_t salt;         // Salinity above 35, times metres of depth.
  std::int64_t temperature;  // At the surface.
  std::int64_t ice;          // Metres.
};

enum class Layout : int {
  packed,  // Each rank has its tile of every field in whole pages that no other rank writes.
  global,  // Each field is one array of the whole world.
};

// What a run was started with. A checkpoint is of no use to another.
struct Setup {
  Shape shape;
  int fields = 0, ranks = 0;
  Layout layout = Layout::packed;
  bool operator==(const Setup&) const = default;
};

struct Header {
  Setup setup;
  std::uint64_t step;
  double first_step_began;  // Unix time, kept across restarts.
  double initial_salt;      // Rank 0 only.
};

// Offsets within a rank's state: the header and the row sums, the surface, then each field. In the global
// layout all ranks have the same memory, with a header each, and four planes of working space at its end.
struct StateLayout {
  StateLayout(const Setup& setup, int rank, const Box& tile) : extent(tile) {
    const bool global = setup.layout == Layout::global;
    surface = sizeof(Header) + setup.shape.ny * sizeof(RowSums);
    if (global) {
      extent = {0, setup.shape.nx, 0, setup.shape.ny};
      header = rank * whole_pages(surface);
      surface = setup.ranks * whole_pages(surface);
      plane_bytes = extent.grown(1).columns() * sizeof(double);
    }
    fields = whole_pages(surface + extent.columns() * sizeof(Surface));
    field_bytes = whole_pages(extent.columns() * setup.shape.nz * sizeof(double));
    planes = field(setup.fields);
    bytes = plane(4);
  }

  std::size_t field(int index) const { return fields + index * field_bytes; }
  std::size_t plane(int index) const { return planes + index * plane_bytes; }

  Box extent;  // Of the surface and the fields.
  std::size_t header = 0, surface = 0, fields = 0, field_bytes = 0, planes = 0, plane_bytes = 0, bytes = 0;
};

// A view of a rank's state. Cells on land or under the sea floor are never touched.
struct State {
  State(const Setup& setup, int rank, const Box& box, std::byte* memory)
      : tile(box),
        layout(setup, rank, box),
        memory(memory),
        header(*reinterpret_cast<Header*>(memory + layout.header)),
        last_sums(reinterpret_cast<RowSums*>(memory + layout.header + sizeof(Header))),
        surface(layout.extent, 1, memory + layout.surface) {
    for (int index = 0; index < setup.fields; index++) {
      fields.emplace_back(layout.extent, setup.shape.nz, memory + layout.field(index));
    }
  }

  Box tile;
  StateLayout layout;
  std::byte* memory;
  Header& header;
  RowSums* last_sums;  // Rank 0 only: the last step's totals for every row of the world.
  Array<Surface> surface;
  std::vector<Array<double>> fields;
};

}  // namespace ocean
