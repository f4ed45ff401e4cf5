// The core's calls and answers, as they lie in a slot. The node trusts nothing that it decodes.
#pragma once

#include <span>

#include "channel/channel.h"
#include "system/result.h"

namespace fdsm {

[[nodiscard]] Request encode_call(const Call& call, Channel::Payload& payload);
/// Checks pages, offsets and lengths, as the core expects of its callers.
[[nodiscard]] Result<Call> decode_call(const Request& request, const Channel::Payload& payload,
                                       const Layout& layout);

[[nodiscard]] Reply encode_answer(const Request& request, const Answer& answer, Channel::Payload& payload);
/// For a request made by encode_call().
[[nodiscard]] Answer decode_answer(Request::Kind kind, const Reply& reply, const Channel::Payload& payload);

[[nodiscard]] Request encode_join(const Membership& membership, Channel::Payload& payload);
[[nodiscard]] Result<Membership> decode_join(const Request& request, const Channel::Payload& payload);

/// These return the payload's length.
std::uint32_t encode_era(Era era, Channel::Payload& payload);
std::uint32_t encode_report(const RankReport& report, Channel::Payload& payload);
std::uint32_t encode_text(std::string_view text, Channel::Payload& payload);
[[nodiscard]] Era decode_era(const Channel::Payload& payload);
[[nodiscard]] RankReport decode_report(const Channel::Payload& payload);
[[nodiscard]] std::string decode_text(std::uint32_t length, const Channel::Payload& payload);

}  // namespace fdsm
