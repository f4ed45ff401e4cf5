// A request's way from a program's channel to the engine, and its answer's way back.
#pragma once

#include "programs/endings.h"
#include "programs/program.h"
#include "programs/server.h"
#include "programs/timesheet.h"

namespace fdsm {

class Requests {
 public:
  /// For the requests that concern the mapping.
  struct Hooks {
    std::function<Result<>(Program&)> map;
    /// It has said which process it is.
    std::function<void(Program&)> named;
    /// It has called a barrier or a wait.
    std::function<void(const Program&)> meeting;
    /// Its views have changed.
    std::function<void(const Program&)> viewed;
    /// It has made a call that can move an array's cells.
    std::function<void(const Program&)> moving;
    /// A collective call of its is about to be taken.
    std::function<void(const Program&)> gathering;
    /// It has just come on the timesheet, or is about to leave it.
    std::function<void(const Program&)> timed;
  };

  Requests(const ProgramOptions& options, const Layout& layout, Timesheet& timesheet, Endings& endings,
           Hooks hooks)
      : options_(options),
        layout_(layout),
        timesheet_(timesheet),
        endings_(endings),
        hooks_(std::move(hooks)) {}
  void set_engine(Engine& engine) { engine_ = &engine; }

  /// Serves what the program has posted or cancelled. True if there was anything.
  bool collect(Program& program);
  /// Gives back locks that were granted after their callers had given up. True if there were any.
  bool free_unwanted_locks();
  [[nodiscard]] bool idle() const { return unwanted_locks_.empty(); }

  void answer(CallId id, const Answer& answer);
  void expect_answer(CallId id);
  /// At the end of a turn.
  void wake_callers();
  /// At the end of a turn, for requests that were put off.
  void take_up(Program& program) const;
  [[nodiscard]] std::optional<RankWait> wait_of(const Program& program) const;
  /// Puts its waits so far on the timesheet, with those that have not ended.
  void charge_waits(Program& program);
  /// Call it before the program is destroyed.
  void forget(Program& program);

 private:
  struct OpenCall {
    Program* program = nullptr;
    std::size_t slot = 0;
    Request request;
    LockName lock;
    std::optional<Purpose> purpose;
    Delay delay;
    std::optional<Time> vouched{};
    bool unchecked = false;  ///< A change in a view, which would land wherever the cells lay by then.
    bool is_step = false;

    [[nodiscard]] bool meets() const { return purpose || request.kind == Request::Kind::wait; }
  };

  void note_confirmed(Program& program);
  void charge_board(Program& program);
  void look_at(Program& program, std::size_t index);
  /// It was told that it does not hold a lock which the engine may still count as its own.
  [[nodiscard]] bool has_unwanted_lock(const Program& program) const;
  /// By a process that has ceased to speak for its rank meanwhile.
  [[nodiscard]] bool has_unchecked_change(const Program& program) const;
  /// Empty if the engine will answer.
  Result<std::optional<Reply>> serve(Program& program, std::size_t slot, const Request& request,
                                     Channel::Payload& payload);
  void deliver(CallId id, const Answer& answer);
  /// False if the caller has given up on it.
  bool reply(Program& program, std::size_t index, const Reply& reply);
  void prefetch(const Program& program, const Request& request);
  Result<Reply> view(Program& program, const Request& request) const;
  Result<Reply> join(Program& program, Result<Membership> membership);
  [[nodiscard]] Result<Reply> counter(const std::string& wanted) const;

  const ProgramOptions& options_;
  const Layout& layout_;
  Timesheet& timesheet_;
  Endings& endings_;
  Hooks hooks_;
  Engine* engine_ = nullptr;
  std::unordered_map<CallId, OpenCall> calls_;
  std::vector<std::pair<CallId, Answer>> ended_meetings_;
  std::vector<std::pair<Program*, std::size_t>> to_wake_;
  std::vector<std::pair<ProcessId, call::Unlock>> unwanted_locks_;
  std::unordered_map<CallId, ProcessId> freeing_;
  std::uint64_t last_call_ = 0;
};

}  // namespace fdsm
