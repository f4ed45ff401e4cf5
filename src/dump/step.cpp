#include "dump/step.h"

#include "dump/versions.h"

namespace fdsm::dump {

Result<std::optional<std::uint64_t>> step_of_block(Cluster cluster, const job::JobRecord& record,
                                                   std::span<const Extent> replaced) {
  if (record.active() || record.erasing() || (record.loading() && replaced.empty())) return std::nullopt;
  // A first restore takes the block as it finds it for step zero. Until then, all writes are initial values.
  const bool counts_steps = record.attempt != 0 || record.restore != 0 || record.step != 0;
  if (!record.has_checkpoint || !counts_steps) return 0;
  const auto written = written_since(cluster, record.checkpoint, replaced);
  FDSM_TRY(written);
  return *written ? std::nullopt : std::optional{record.step};
}

}  // namespace fdsm::dump
