// Messages and calls in words, for traces. A field that has its default value is left out, unless it
// is an enumeration or an id.
#pragma once

#include <string>

#include "core/calls.h"
#include "core/messages.h"

namespace fdsm::sim {

[[nodiscard]] std::string show(const Message& message);
[[nodiscard]] std::string show(const Call& call);
[[nodiscard]] std::string show(const Answer& answer);
[[nodiscard]] std::string show(const Record& record);
[[nodiscard]] std::string show(const Version& version);
[[nodiscard]] std::string show(const Era& era);
/// Everything but its messages.
[[nodiscard]] std::string show_header(Batch batch);

/// Its kind, with the pages and shards that it names and the flags that it sets, but no other number.
[[nodiscard]] std::string outline(const Message& message);

/// The name of the alternative of Message with that index, such as "Grant".
[[nodiscard]] std::string message_name(std::size_t index);

}  // namespace fdsm::sim
