// A node goes on checking whether a restore has undone a process's stores until the program has been told
// that they are saved. Only the library knows when that is: a call may make several requests, on several
// nodes, and fail after some have succeeded.
#pragma once

#include <functional>

#include "client/node_link.h"

namespace fdsm {

/// Lives for one call of the API, on its thread.
class Confirmation {
 public:
  Confirmation();
  Confirmation(const Confirmation&) = delete;
  Confirmation& operator=(const Confirmation&) = delete;
  ~Confirmation();

  /// A reply has vouched for the stores that were saved by then. Outside any call, nobody is told.
  static void note(const NodeLink& link, Time by);

  /// Runs it after the nodes have been told, if they are.
  static void then(std::function<void()> action);
  /// For a restore, which gives up the stores. The rest of the call tells the nodes as it goes, or they would
  /// fence the process for its own restore.
  static void tell_at_once();

  /// Gives the code back. If that is success, it tells the nodes, which cannot fail. Inside another call, it
  /// leaves this to that one.
  [[nodiscard]] int end_with(int code);

 private:
  struct Vouched {
    std::shared_ptr<Channel> channel;
    Time by;
  };

  void add(Vouched next);
  void tell();

  Confirmation* outer_;
  std::vector<Vouched> vouched_;
  std::vector<std::function<void()>> actions_;
  bool at_once_ = false;
};

}  // namespace fdsm
