// Compresses frames' payloads for peers on other machines, where bytes cost more than cycles.
#pragma once

#include "system/result.h"
#include "wire/buffer.h"

namespace fdsm::wire {

/// Appends `plain` compressed, or as it is if that would save little.
void pack(Bytes plain, Buffer& out);

/// Accepts any bytes. The result lies in `payload` if that was not compressed, and otherwise in `room`.
[[nodiscard]] Result<Bytes> unpack(Bytes payload, Buffer& room);

}  // namespace fdsm::wire
