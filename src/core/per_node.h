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
    if (!slot) all_.push_back((slot = std::make_unique<T>(arguments...)).get());
    return *slot;
  }
  [[nodiscard]] T* find(NodeId node) const {
    return raw(node) < slots_.size() ? slots_[raw(node)].get() : nullptr;
  }
  /// In the order in which they were made. None may be made meanwhile.
  [[nodiscard]] auto all() const {
    return all_ | std::views::transform([](T* one) -> T& { return *one; });
  }

 private:
  std::vector<std::unique_ptr<T>> slots_;
  std::vector<T*> all_;
};

}  // namespace fdsm
