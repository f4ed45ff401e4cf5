// The arrays and tiles that a process outside any job has been given as memory.
//
// Its node shuts it out of each when the cells may have moved. Once a thread waits there, a thread of the
// library looks where they lie. It has the view opened again, or ends the process, since a load cannot fail.
#pragma once

#include <map>
#include <mutex>

#include "client/location.h"

namespace fdsm {

class Views {
 public:
  explicit Views(NodeLink& link) : link_(link) {}
  Views(const Views&) = delete;
  Views& operator=(const Views&) = delete;
  ~Views() { stop(); }

  struct View {
    arrays::Array array{};
    std::optional<arrays::Heading> tile;  ///< Empty for the plain array.
    PageRun pages;
    Arrangement arrangement;

    [[nodiscard]] static View plain(const Location& location);
  };

  /// It replaces those that it overlaps, and any of the same array.
  [[nodiscard]] arrays::Checked<void> add(const View& view);
  /// For while this process moves the array's cells itself. Returns its view, if it had one.
  [[nodiscard]] std::optional<View> remove(const arrays::Array& array);
  /// Call it when the node knows of the mapping, before that is opened. A child of fork adds its parent's
  /// views.
  [[nodiscard]] arrays::Checked<void> start();
  /// Call it before the block is unmapped.
  void stop();

 private:
  [[nodiscard]] arrays::Checked<void> tell_node(std::uint32_t number, const View* view);
  void forget_if(const std::function<bool(const View&)>& unwanted);
  /// Leaves the views to children of fork.
  void bequeath() const;
  void serve();
  /// False if that cannot be known yet.
  [[nodiscard]] bool settle(std::uint32_t number);

  NodeLink& link_;
  std::mutex mutex_;
  std::map<std::uint32_t, View> views_;
  std::uint32_t last_number_ = 0;
  bool mapped_ = false;
  std::atomic<bool> stopping_{false};
  LibraryThread thread_;
};

}  // namespace fdsm
