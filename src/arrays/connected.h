// The directory of arrays, reached through a connection to a node.
#pragma once

#include "arrays/directory.h"
#include "client/connection/connection.h"

namespace fdsm::arrays {

/// Leaves the cause for fdsm_last_error(), and returns the code.
inline int report(const Refusal& refusal) {
  fail(Outcome::invalid, refusal.cause);
  return refusal.code;
}

[[nodiscard]] inline Checked<Answer> ask(Connection& connection, const Call& call, Timeout timeout) {
  Answer answer = connection.call(call, timeout);
  if (answer.outcome != Outcome::ok) return refuse(last_error(), raw(answer.outcome));
  return answer;
}

/// Fails if any of them does.
[[nodiscard]] inline Checked<std::vector<Answer>> ask_all(Connection& connection, std::span<const Call> calls,
                                                          Timeout timeout) {
  std::vector<Answer> answers = connection.call_all(calls, timeout);
  for (const Answer& answer : answers) {
    if (answer.outcome != Outcome::ok) return refuse(last_error(), raw(answer.outcome));
  }
  return answers;
}

/// `connection` must outlive the result. The timeout is for each page.
[[nodiscard]] inline ControlPages pages_behind(Connection& connection, Timeout timeout,
                                               Arrangement arrangement = {}) {
  const auto ask = [&connection, timeout](const Call& call) {
    return arrays::ask(connection, call, timeout);
  };
  const Layout layout = connection.layout();
  return {
      .read =
          [ask, layout](std::uint64_t index) {
            return ask(call::Read{layout.control_page(index)}).map([](const Answer& answer) {
              return answer.bytes ? *answer.bytes : PageBytes{};
            });
          },
      .modify =
          [ask, layout, arrangement](std::uint64_t index, Operation operation) {
            return ask(call::Modify{layout.control_page(index), std::move(operation), arrangement})
                .map([](const Answer& answer) { return answer.value; });
          },
  };
}

[[nodiscard]] inline Directory directory_behind(Connection& connection, Timeout timeout = {}) {
  return Directory{pages_behind(connection, timeout)};
}

}  // namespace fdsm::arrays
