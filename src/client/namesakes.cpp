#include "client/namesakes.h"

#include <functional>
#include <set>

#include "client/node_link.h"

namespace fdsm {
namespace {

constexpr int patience_in_leases = 8;

struct Entered {
  std::mutex mutex;
  std::vector<Namesake*> all;
  std::uint64_t serials = 0;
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
std::optional<bool> one_cluster(const std::function<std::optional<View>()>& first, NodeLink& second,
                                Time deadline) {
  for (;;) {
    const auto before = first();
    const auto between = before ? first_shards_view(second, deadline) : std::nullopt;
    if (!between) return std::nullopt;
    if (before->steward == between->steward) return true;
    const auto after = first();
    if (!after) return std::nullopt;
    if (before->unanimous == after->unanimous && between->unanimous != after->unanimous) return false;
  }
}

}  // namespace

Result<> Namesake::enter() {
  const Time deadline = boot_time() + patience_in_leases * link_.lease();
  std::set<std::uint64_t> strangers;  // By their serials, since the list can change during a question.
  for (std::unique_lock lock{entered->mutex};;) {
    const auto join = [this](std::uint64_t number) -> Result<> {
      number_ = number;
      serial_ = ++entered->serials;
      entered->all.push_back(this);
      return {};
    };
    std::vector<Namesake*> others = entered->all;
    std::erase_if(others, [&](const Namesake* other) {
      return !other->link_.usable() || other->link_.cluster_name() != link_.cluster_name();
    });
    std::set<std::uint64_t> taken;
    for (const Namesake* other : others) {
      if (other->link_.surroundings().overlap(link_.surroundings())) return join(other->number_);
      if (strangers.contains(other->serial_)) taken.insert(other->number_);
    }
    std::erase_if(others, [&](const Namesake* other) { return taken.contains(other->number_); });
    if (others.empty()) {
      std::uint64_t number = 0;
      while (taken.contains(number)) ++number;
      return join(number);
    }

    const auto still_there = [serial = others.front()->serial_]() -> Namesake* {
      const auto found = std::ranges::find(entered->all, serial, &Namesake::serial_);
      return found != entered->all.end() ? *found : nullptr;
    };
    const auto others_view = [&]() -> std::optional<View> {
      std::unique_lock listed{entered->mutex};
      Namesake* const asked = still_there();
      if (asked == nullptr) return std::nullopt;
      const std::shared_lock loan{asked->loans_};
      listed.unlock();
      return first_shards_view(asked->link_, deadline);
    };
    lock.unlock();
    const std::optional<bool> same = one_cluster(others_view, link_, deadline);
    lock.lock();
    const Namesake* const other = still_there();
    if (other == nullptr) continue;
    if (same == true) return join(other->number_);
    if (same == false) {
      strangers.insert(other->serial_);
    } else if (other->link_.usable()) {
      return fail_errno("cannot tell whether the nodes at " + other->link_.socket_path().string() + " and " +
                            link_.socket_path().string() +
                            " are of one cluster or of two copies, since its first shard does not answer",
                        ETIMEDOUT);
    }
  }
}

void Namesake::leave() {
  if (serial_ == 0) return;
  {
    const std::lock_guard lock{entered->mutex};
    std::erase(entered->all, this);
  }
  while (!std::unique_lock{loans_, std::try_to_lock}) {
    link_.interrupt();
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
  }
}

}  // namespace fdsm
