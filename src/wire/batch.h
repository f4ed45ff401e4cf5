// Batches as bytes.
#pragma once

#include "core/messages.h"
#include "system/result.h"
#include "wire/buffer.h"

namespace fdsm::wire {

/// The ids that exist in this cluster are below these. Nodes have no bound: the sender may have a newer host
/// list.
struct Bounds {
  std::uint64_t pages = 0;
  std::uint32_t shards = 0;
};

void encode_batch(const Batch& batch, Buffer& out);

/// It has saves, and nothing else but answers to saves.
[[nodiscard]] bool is_packed_already(const Batch& batch);

/// Accepts any bytes. In the result every kind and id is in range, and every operation lies inside its page.
[[nodiscard]] Result<Batch> decode_batch(Bytes payload, const Bounds& bounds);

/// Changes whenever a message gains, loses or resizes a field.
[[nodiscard]] std::uint64_t batch_fingerprint();

}  // namespace fdsm::wire
