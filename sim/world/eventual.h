#pragma once

#include <coroutine>
#include <functional>
#include <utility>

namespace fdsm::sim {

/// A result that a later event delivers.
template <class T>
class [[nodiscard]] Eventual {
 public:
  using Deliver = std::function<void(T)>;
  explicit Eventual(std::function<void(Deliver)> begin) : begin_(std::move(begin)) {}

  /// For callers that are not coroutines.
  void then(Deliver deliver) { begin_(std::move(deliver)); }

  [[nodiscard]] bool await_ready() const { return false; }
  void await_suspend(std::coroutine_handle<> caller) {
    begin_([this, caller](T result) {
      result_ = std::move(result);
      caller.resume();
    });
  }
  T await_resume() { return std::move(result_); }

 private:
  std::function<void(Deliver)> begin_;
  T result_{};
};

}  // namespace fdsm::sim
