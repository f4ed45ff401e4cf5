#pragma once

#include <memory>
#include <ranges>
#include <vector>

#include "core/types.h"

namespace fdsm {

/// One T for each node that has been dealt with. References stay valid.
template <class T>
class PerNode {
 public:
  /// The arguments make it, if it is new.
  T& obtain(NodeId node, auto&&... arguments) {
    if (raw(node) >= slots_.size()) slots_.resize(raw(node) + std::size_t{1});
    auto& slot = slots_[raw(node)];
    if (!slot) {
      all_.push_back((slot = std::make_unique<T>(arguments...)).get());
      is_awake_.resize(slots_.size());
      awake_.reserve(all_.capacity());
    }
    if (!is_awake_[raw(node)]) {
      is_awake_[raw(node)] = true;
      awake_.push_back(node);
    }
    return *slot;
  }
  [[nodiscard]] T* find(NodeId node) const {
    return raw(node) < slots_.size() ? slots_[raw(node)].get() : nullptr;
  }
  /// In the order in which they were made. None may be made meanwhile.
  [[nodiscard]] auto all() const {
    return all_ | std::views::transform([](T* one) -> T& { return *one; });
  }
  /// Those that have been obtained since they were last put to sleep. One that wakes meanwhile is left out.
  [[nodiscard]] auto awake() const {
    return awake_ | std::views::transform([this](NodeId node) -> T& { return *slots_[raw(node)]; });
  }
  void put_to_sleep(auto idle) {
    std::erase_if(awake_, [&](NodeId node) {
      is_awake_[raw(node)] = !idle(*slots_[raw(node)]);
      return !is_awake_[raw(node)];
    });
  }

 private:
  std::vector<std::unique_ptr<T>> slots_;
  std::vector<T*> all_;
  std::vector<NodeId> awake_;
  std::vector<bool> is_awake_;
};

}  // namespace fdsm
