// A procedure that the node carries out by itself, over many turns. It makes calls as a program would.
#pragma once

#include <functional>

#include "core/calls.h"
#include "core/context.h"
#include "core/task.h"

namespace fdsm {

// Only declared, so that a change to the record does not rebuild the engine.
namespace job {
struct Event;
struct JobRecord;
struct Submitted;
}  // namespace job

/// Takes the calls that the node makes for itself.
class OwnCalls {
 public:
  virtual ~OwnCalls() = default;
  /// Puts the answer there, unless the call is cancelled first.
  [[nodiscard]] virtual CallId make(Call call, std::optional<Answer>& answer) = 0;
  virtual void cancel(CallId id) = 0;
};

class Agent {
 public:
  /// `record` is the job record as the node last saw it.
  Agent(Context& context, OwnCalls& calls, job::JobRecord& record)
      : context_(context), calls_(calls), record_(record) {}
  Agent(const Agent&) = delete;
  Agent& operator=(const Agent&) = delete;

  void start(Task procedure);
  /// Ends the procedure wherever it is.
  void stop();
  /// Lets it look again at what it waits for.
  void advance();
  [[nodiscard]] bool busy() const { return procedure_.has_value(); }

  /// These are for the procedure to await. A pause lasts until the next advance().
  [[nodiscard]] auto pause() {
    struct Pause : std::suspend_always {
      std::coroutine_handle<>* paused;
      void await_suspend(std::coroutine_handle<> procedure) const { *paused = procedure; }
    };
    return Pause{{}, &paused_};
  }
  Task make(Call call);
  Task read_record();
  /// Applies the event to the record, and again to a newer one if that was out of date. It also counts as
  /// refused if `allowed`, which is asked before each try, is false for the current record.
  Task submit(const job::Event& event, job::Submitted& result,
              const std::function<bool()>* allowed = nullptr);
  /// Runs the record's restore on every shard, if one is due, and records that.
  Task finish_restore();

 private:
  void adopt(const job::JobRecord& record);

  Context& context_;
  OwnCalls& calls_;
  job::JobRecord& record_;
  std::optional<Task> procedure_;
  std::coroutine_handle<> paused_;
  CallId call_{};
  std::optional<Answer> answer_{std::in_place};
};

}  // namespace fdsm
