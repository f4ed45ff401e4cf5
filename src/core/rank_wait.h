#pragma once

#include <cstdint>
#include <string>

namespace fdsm {

/// A rank's call that only another process can end.
struct RankWait {
  std::uint32_t rank = 0;
  std::uint64_t number = 0;  ///< Tells it from the same call made again.
  std::string call;          ///< In words.
  bool exited = false;       ///< It is the stand-in's for a rank that has exited.
  bool operator==(const RankWait&) const = default;
};

}  // namespace fdsm
