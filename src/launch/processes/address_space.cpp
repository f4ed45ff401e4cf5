#include "launch/processes/address_space.h"

#include <fmt/format.h>
#include <malloc.h>
#include <sys/resource.h>

#include "channel/channel.h"
#include "system/parallel.h"

namespace fdsm::launch {
namespace {

constexpr std::uint64_t for_code_and_threads = std::uint64_t{384} << 20;
constexpr std::uint64_t connections_of_launcher = 7;
constexpr rlim_t least_stack = 256 << 10;

rlim_t limit_of(int resource) {
  rlimit limit{};
  return ::getrlimit(resource, &limit) == 0 ? limit.rlim_cur : RLIM_INFINITY;
}

}  // namespace

// What check_address_space() asks for leaves the launcher room for two beside its own.
std::size_t connections_at_once() { return limit_of(RLIMIT_AS) == RLIM_INFINITY ? usual_threads : 2; }

Result<> check_address_space(const ClusterConfig& config, std::uint32_t ranks) {
  if (const rlim_t stack = limit_of(RLIMIT_STACK); stack < least_stack)
    return fail(fmt::format("`ulimit -s` is {}, and a job needs {} or more", stack >> 10, least_stack >> 10));
  const rlim_t limit = limit_of(RLIMIT_AS);
  if (limit == RLIM_INFINITY) return {};
  ::mallopt(M_ARENA_MAX, 1);  // Each thread would set 64 MB aside.

  // A node may get one rank more after a loss.
  const std::uint64_t nodes = std::max(config.hosts.size(), keeper_count);
  const std::uint64_t ranks_on_node = (ranks + nodes - 1) / nodes + 1;
  const std::uint64_t for_rank = 2 * config.size + sizeof(Channel);
  const std::uint64_t for_node = config.size + (ranks_on_node + connections_of_launcher) * sizeof(Channel);
  const std::uint64_t needed = std::max(for_rank, for_node) + config.size / 64 + for_code_and_threads;
  if (limit >= needed) return {};
  return fail(fmt::format("`ulimit -v` is {}, and a job on a block of {} needs {} or more", limit >> 10,
                          format_size(config.size), (needed >> 10) + 1));
}

}  // namespace fdsm::launch
