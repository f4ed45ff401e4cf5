#include "client/output/lone_checkpoint.h"

#include "client/attachment.h"
#include "client/output/rewritten_files.h"
#include "job/record.h"

namespace fdsm::lone_checkpoint {
namespace {

constinit std::atomic<std::uint64_t> last{0};
constinit std::atomic<std::uint64_t> restored{0};
constinit std::atomic<std::int64_t> restored_at{0};
[[maybe_unused]] const bool ends_in_children = run_in_children([] { last = 0; });

std::uint64_t name_of(const NodeLink& link, std::uint32_t checkpoint) {
  return link.cluster_name().id + checkpoint;
}

}  // namespace

void note(NodeLink& link) {
  const auto era = rewritten_files::has_library() ? link.era() : std::nullopt;
  last = era ? name_of(link, era->checkpoint) : 0;
}

std::uint64_t own() { return last; }

void note_restore() {
  restored = own();
  restored_at = std::chrono::nanoseconds{std::chrono::system_clock::now().time_since_epoch()}.count();
}

bool is_last(std::uint64_t name, std::int64_t written_at) {
  if (name == restored && written_at < restored_at) return true;
  bool found = false;
  Listing::visit_all([&](Attachment& handle) {
    const auto record = job::read_record(*handle.link);
    found |= record && name_of(*handle.link, record->checkpoint) == name;
  });
  return found;
}

}  // namespace fdsm::lone_checkpoint
