#include "client/mapped_range.h"

#include <cerrno>

#include "client/connection/process.h"

namespace fdsm {
namespace {

constexpr unsigned most_refusals_told = 10;

}  // namespace

bool refuse(int code, std::string_view what, std::string_view why) {
  static std::atomic<std::uint64_t> refusals{0};
  if (refusals++ < most_refusals_told) say("refusing ", what, why);
  errno = code;
  return false;
}

}  // namespace fdsm
