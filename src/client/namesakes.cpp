#include "client/namesakes.h"

#include <set>

#include "client/node_link.h"

namespace fdsm {
namespace {

constexpr int patience_in_leases = 8;

struct Entered {
  std::mutex mutex;
  std::vector<Namesake*> all;
};

// Never destroyed, since a handle may be detached while the process exits.
Entered* entered = new Entered;

[[maybe_unused]] const bool resets_in_child = run_in_children([] { new (entered) Entered; });

std::optional<View> first_shards_view(NodeLink& link, Time deadline) {
  const auto left = std::chrono::ceil<Timeout>(deadline - boot_time());
  if (left <= Timeout{}) return std::nullopt;
  const Answer answer = link.call(call::Where{link.layout().control_page(0)}, left);
  const auto* found = std::get_if<Whereabouts>(&answer.report);
  return found != nullptr ? std::optional{found->view} : std::nullopt;
}

// No incarnation serves two clusters, and no cluster runs on two starts at once.
std::optional<bool> one_cluster(NodeLink& first, NodeLink& second, Time deadline) {
  for (;;) {
    const auto before = first_shards_view(first, deadline);
    const auto between = before ? first_shards_view(second, deadline) : std::nullopt;
    if (!between) return std::nullopt;
    if (before->steward == between->steward) return true;
    const auto after = first_shards_view(first, deadline);
    if (!after) return std::nullopt;
    if (before->unanimous == after->unanimous && between->unanimous != after->unanimous) return false;
  }
}

}  // namespace

Result<> Namesake::enter() {
  const std::lock_guard lock{entered->mutex};
  const auto join = [this](std::uint64_t number) -> Result<> {
    number_ = number;
    entered->all.push_back(this);
    entered_ = true;
    return {};
  };
  std::vector<Namesake*> others = entered->all;
  std::erase_if(others, [&](const Namesake* other) {
    return !other->link_.usable() || other->link_.cluster_name() != link_.cluster_name();
  });
  for (const Namesake* other : others) {
    if (other->link_.surroundings().overlap(link_.surroundings())) return join(other->number_);
  }

  const Time deadline = boot_time() + patience_in_leases * link_.lease();
  std::set<std::uint64_t> taken;
  for (const Namesake* other : others) {
    if (taken.contains(other->number_)) continue;
    const std::optional<bool> same = one_cluster(other->link_, link_, deadline);
    if (same == true) return join(other->number_);
    if (same == false) {
      taken.insert(other->number_);
    } else if (other->link_.usable()) {
      return fail_errno("cannot tell whether the nodes at " + other->link_.socket_path().string() + " and " +
                            link_.socket_path().string() +
                            " are of one cluster or of two copies, since its first shard does not answer",
                        ETIMEDOUT);
    }
  }
  std::uint64_t number = 0;
  while (taken.contains(number)) ++number;
  return join(number);
}

void Namesake::leave() {
  if (!std::exchange(entered_, false)) return;
  const std::lock_guard lock{entered->mutex};
  std::erase(entered->all, this);
}

}  // namespace fdsm
