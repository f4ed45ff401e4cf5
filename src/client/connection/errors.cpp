#include <array>

#include "client/connection/connection.h"

namespace fdsm {
namespace {

thread_local std::array<char, 512> cause_text{};

}  // namespace

int fail(Outcome outcome, std::string_view cause) {
  if (cause.data() != cause_text.data())
    cause_text[cause.copy(cause_text.data(), cause_text.size() - 1)] = '\0';
  return raw(outcome);
}

const char* last_error() { return cause_text.data(); }

}  // namespace fdsm
