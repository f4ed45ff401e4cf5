// Keeps the cluster's InputsRead up to date during one attempt, on the host of rank zero. A file is an input
// if it is read before the attempt's first checkpoint of a new step, and for as long as it does not change
// while ranks run.
#pragma once

#include <future>
#include <set>

#include "launch/folder_watch.h"
#include "launch/inputs_read.h"
#include "launch/order.h"
#include "launch/rank_inputs.h"

namespace fdsm::launch {

class InputWatch {
 public:
  /// For just before rank zero starts on the node of that `socket`. `stored` is what the cluster has.
  /// Open the `inputs` first.
  InputWatch(const job::JobRecord& record, const Order& order, InputsRead stored, RankInputs& inputs,
             std::filesystem::path socket, Timeout call_timeout);
  /// For when the ranks have gone. It takes a last look.
  ~InputWatch();
  InputWatch(const InputWatch&) = delete;
  InputWatch& operator=(const InputWatch&) = delete;

 private:
  /// Any write changes it.
  using Stamp = std::tuple<std::uint64_t, std::int64_t, std::int64_t, std::int64_t>;

  void keep_watch(const std::future<void>& dismissed);
  [[nodiscard]] bool still_starts();
  void take_in(const std::string& path);
  void drop(const std::string& path);
  void drop_changed();
  void note_streams();
  void store();
  [[nodiscard]] Connection* connection();
  /// Where we find that file, since we must not read a trap.
  [[nodiscard]] std::string behind(const std::string& path) const;
  [[nodiscard]] Stamp stamp_of(const std::string& path) const;

  const Order& order_;
  RankInputs& inputs_;
  std::filesystem::path socket_;
  Timeout call_timeout_;
  std::uint32_t checkpoint_;
  std::uint64_t step_;
  Time start_ends_;
  std::filesystem::file_time_type began_ = std::filesystem::file_time_type::clock::now();
  InputsRead stored_;
  bool in_doubt_ = false;  ///< The cluster may have something later than `stored_`.
  InputsRead now_;
  std::map<std::string, std::string> displaced_;
  std::map<std::string, Stamp> stamps_;  ///< Of `now_.files`.
  std::map<int, Stamp> glance_stamps_;
  std::set<std::string> judged_;
  std::optional<FolderWatch> folders_;  ///< Until the start is over.
  std::unique_ptr<Connection> connection_;
  std::promise<void> dismissal_;
  std::future<void> work_;
};

}  // namespace fdsm::launch
