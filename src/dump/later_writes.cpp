#include "dump/later_writes.h"

#include "dump/versions.h"
#include "job/record.h"

namespace fdsm::dump {
namespace {

PageId page_of_note(Cluster cluster) { return cluster.connection.layout().control_page(job::objection_page); }

}  // namespace

Result<> note_block_as_left(Cluster cluster, std::uint32_t checkpoint) {
  const auto digest = digest_of_writes_since(cluster, checkpoint);
  FDSM_TRY(digest);
  const Operation note{.offset = job::block_as_left_offset, .data = job::bytes_of(*digest + checkpoint)};
  if (!job::ask(cluster.connection, call::Modify{page_of_note(cluster), note}, cluster.timeout))
    return fail(last_error());
  return {};
}

Result<bool> has_later_writes(Cluster cluster, std::uint32_t checkpoint) {
  if (Result<bool> written = written_since(cluster, checkpoint, {}); written != true) return written;
  const call::Wait look{.page = page_of_note(cluster), .offset = job::block_as_left_offset};
  const auto noted = job::ask(cluster.connection, look, cluster.timeout);
  if (!noted) return fail(last_error());
  if (noted->value == 0) return true;
  return digest_of_writes_since(cluster, checkpoint).map([&](std::uint64_t now) {
    return now + checkpoint != noted->value;
  });
}

}  // namespace fdsm::dump
