// A node goes on checking whether a restore has undone a family's stores until the program has been told
// that they are saved. Only the library knows when that is: a call may make several requests, and fail after
// some have succeeded.
#pragma once

#include "client/connection/node_link.h"

namespace fdsm {

/// Lives for one call of the API, on its thread.
class Confirmation {
 public:
  Confirmation();
  Confirmation(const Confirmation&) = delete;
  Confirmation& operator=(const Confirmation&) = delete;
  ~Confirmation();

  /// A reply has vouched for the stores of that name. Outside any call, nobody is told.
  static void note(const NodeLink& link, Time stored);

  /// Gives the code back. If that is success, it tells the node, which cannot fail. Inside another call, it
  /// leaves this to that one.
  [[nodiscard]] int end_with(int code);

 private:
  Confirmation* outer_;
  std::shared_ptr<Channel> channel_;  ///< Null until a reply has vouched.
  Time stored_{};
};

}  // namespace fdsm
