#include "record/ancestry.h"

#include <bit>

namespace fdsm::job {

bool descends_from(const JobRecord& later, const JobRecord& earlier) {
  if (later.lineage != earlier.lineage || earlier.legs.empty()) return false;
  auto leg = std::ranges::find(later.legs, earlier.legs.back().run_id, &Leg::run_id);
  // Runs from before the last legs are forgotten. An unfinished job of those is known by its id.
  if (leg == later.legs.end()) {
    return later.legs.size() == most_legs && earlier.distance() <= later.legs.front().from &&
           earlier.job_id != 0 && earlier.job_id == later.job_id && !earlier.last_job.finished;
  }
  ++leg;
  return earlier.distance() <= (leg == later.legs.end() ? later.distance() : leg->from);
}

bool have_same_checkpoint(const JobRecord& one, const JobRecord& other) {
  return descends_from(one, other) && one.distance() == other.distance();
}

void extend_legs(JobRecord& record) {
  std::vector<Leg>& legs = record.legs;
  if (!legs.empty() && legs.back().run_id == record.run_id) return;
  if (legs.size() >= most_legs) legs.erase(legs.begin());
  legs.push_back({record.run_id, record.distance()});
}

void infer_ancestry(JobRecord& record) {
  if (record.lineage == 0) return;
  record.job_id =
      record.lineage ^ record.last_job.command_digest ^ std::rotl(record.last_job.program_digest, 1);
  if (record.has_checkpoint) record.legs = {{record.lineage, 0}};
}

bool has_inferred_ancestry(const JobRecord& record) {
  return !record.legs.empty() && record.legs.back().run_id == record.lineage;
}

}  // namespace fdsm::job
