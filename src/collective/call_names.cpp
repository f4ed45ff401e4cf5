// Ranks' calls in words. The client library has this too, and no fmt.
#include "collective/tally.h"

namespace fdsm {

std::string call_of(const Purpose& purpose) {
  static constexpr std::array elements{"byte",    "int8",      "uint8",     "int16",  "uint16",
                                       "int32",   "uint32",    "int64",     "uint64", "float32",
                                       "float64", "complex64", "complex128"};
  static constexpr std::array reductions{"none", "sum", "min", "max"};
  const std::string argument = std::to_string(purpose.argument);
  switch (purpose.kind) {
    case Purpose::Kind::barrier:
      return "fdsm_barrier";
    case Purpose::Kind::allreduce:
      return std::string{"fdsm_allreduce("} + reductions.at(raw(purpose.reduction)) + " of " + argument +
             " " + elements.at(raw(purpose.element)) + ")";
    case Purpose::Kind::broadcast:
      return "fdsm_broadcast(" + argument + " bytes from rank " + std::to_string(purpose.root) + ")";
    case Purpose::Kind::checkpoint:
      return "fdsm_checkpoint(step " + argument + ")";
    case Purpose::Kind::checkpoint_start:
      return "fdsm_checkpoint_start(step " + argument + ")";
    case Purpose::Kind::restore:
      return "fdsm_restore";
    case Purpose::Kind::exit:
      return "exit";
    case Purpose::Kind::tile_open:
      return "fdsm_tile_open";
    case Purpose::Kind::tile_refresh:
      return "fdsm_tile_refresh";
    case Purpose::Kind::step:
      return "fdsm_step(step " + argument + ")";
  }
  return {};
}

std::string call_again(const Purpose& purpose) {
  return call_of(purpose) + " timed out; call it again to finish it";
}

}  // namespace fdsm
