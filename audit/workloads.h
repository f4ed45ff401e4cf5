// What the recorder can run. Each returns its exit status.
#pragma once

#include "history.h"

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
// Compares a dump of that stencil with a serial run.
int check_image(History& history, const std::string& path);

}  // namespace audit
