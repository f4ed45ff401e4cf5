// What the recorder can run. Each returns its exit status.
#pragma once

#include <span>

#include "cells.h"

namespace audit {

// Mixed calls, loads, stores and locks on a new block, from several processes that are restarted as they end.
// It is `thinning` times lighter than what suits a cluster of seven.
int load(History& history, const char* socket, unsigned id, unsigned seconds, unsigned seed,
         unsigned thinning);
// Reads everything that `load` may have written.
int sweep(History& history, const char* socket);
// One rank of a job that restores, until the file `stop` exists.
int job(History& history, const std::string& stop);
// Tries to write into that job's state from outside it, over and over until the file `stop` exists.
int intrude(History& history, const char* socket, const std::string& stop);
// One rank of a stencil that restores, until the file `stop` exists. It needs a block of 16M.
int stencil(History& history, const std::string& stop);
// How many words of a block differ from that stencil's serial run at that step.
std::uint64_t wrong_in_stencil(std::span<const std::uint64_t> block, std::uint64_t step);
// One rank of a job on tiled arrays, with reductions and broadcasts, until the file `stop` exists.
int tiles(History& history, const std::string& stop);
struct Finding {
  std::uint64_t step, wrong;
};
// Of which step a raw dump of that job's array "torus" is, and how many of its cells are not.
Finding check_torus(std::span<const std::uint64_t> torus);
// One rank, of any number, of a job on plain and tiled arrays, until FOLDER/stop exists. It needs 64M.
int arrays(History& history, const std::string& folder);
// The same as `check_torus`, for that job's array "cube".
Finding check_cube(std::span<const std::uint64_t> cells);
// Gets boxes of the cube from outside the job, until `stop` exists.
int peek(History& history, const char* socket, const std::string& stop);
// One rank of a job that tries its steps in ever new ways, until FOLDER/stop exists. It needs 256M.
int rewinder(History& history, const std::string& folder);
// One rank of a job with `fdsm_step`, protected variables and kept files, until FOLDER/stop exists.
int steps(History& history, const std::string& folder);
// How many words of a block are not that job's at that step.
std::uint64_t wrong_in_steps(std::span<const std::uint64_t> block, std::uint64_t step);
// A word that this rank of it passes to a neighbour.
std::uint64_t strip_in_steps(unsigned rank);
// Loads and reads such words from outside now and then, until `stop` exists.
int glance(History& history, const char* socket, const std::string& stop);
// One of five ranks that race, until FOLDER/stop exists. If FOLDER/fail does, one exits with 3.
int race(History& history, const std::string& folder);
// The same, on three or more ranks that seldom touch a cell. They do not restore while FOLDER/dawdle exists.
int rumour(History& history, const std::string& folder);
// Reads such a job's cells from outside, by loads, reads and waits, until `stop` exists.
int onlook(History& history, const Cells& cells, const char* socket, const std::string& stop);
// Reads each cell once in each way.
int inspect(History& history, const Cells& cells, const char* socket);
// Tries a checkpoint, which a job that has failed forbids.
int meddle(History& history, const char* socket);
// Maps the block, and tries to attach to another node, as does its child.
int stray(History& history, const char* socket, const char* other);

}  // namespace audit
