// One thread's requests for one call, from claiming slots to collecting replies, under one timeout.
#pragma once

#include "client/connection/node_link.h"

namespace fdsm {

class Caller {
 public:
  /// Each has the slots of the one before, and some more. So requests that wait for other threads cannot
  /// crowd out those that they wait for.
  enum class Pool : std::uint8_t { waits, first_locks, nested_locks, common, all };

  /// While it lives, this thread's requests are parts of one call of the API. They share its
  /// timeout, and an interrupt of that link ends the later ones too, on any link.
  class Whole {
   public:
    /// Inside another, it changes nothing.
    Whole(const NodeLink& link, Timeout timeout);
    /// For steps that must not be left half done. No interrupt ends them, and no timeout but their own.
    [[nodiscard]] static Whole to_the_end(const NodeLink& link) { return {link, Limits{}}; }
    /// Among such steps, a wait that may be given up. It ends as `call` would.
    [[nodiscard]] static Whole as_part_of(const Whole& call) { return {call.link_, call.limits_}; }
    /// Its requests reach the node however late it is, and are given up only then.
    [[nodiscard]] static Whole sure_to_be_heard(const NodeLink& link);
    /// Whether this thread is inside one.
    [[nodiscard]] static bool under_way();
    Whole(const Whole&) = delete;
    Whole& operator=(const Whole&) = delete;
    ~Whole();

   private:
    friend class Caller;
    struct Limits {
      Time deadline = never;
      const NodeLink* interrupter = nullptr;
      std::uint32_t interrupts_before = 0;
      bool must_be_heard = false;
    };

    Whole(const NodeLink& link, const Limits& limits);
    [[nodiscard]] static Limits limits_for(const NodeLink& link, Timeout timeout);

    const NodeLink& link_;
    Limits limits_;
    const Whole* outer_;
  };

  Caller(NodeLink& link, Timeout timeout);
  Caller(const Caller&) = delete;
  Caller& operator=(const Caller&) = delete;
  ~Caller();

  /// Keeps up to a window of `count` requests in flight.
  ///
  ///     bool needed(index)                        whether it takes a request at all
  ///     Request fill(index, payload)
  ///     bool take(index, kind, reply, payload)    false stops those that have not started
  ///
  /// Returns `ok` if all were started or `take` stopped them, and otherwise why they could not be.
  template <class Needed, class Fill, class Take>
  Outcome many(std::size_t count, Pool pool, Needed&& needed, Fill&& fill, Take&& take) {
    Outcome stopped = Outcome::ok;
    while (started_ < count || posted_ != collected_) {
      for (; started_ < count && posted_ - collected_ < window; ++started_) {
        if (!needed(started_)) continue;
        const std::optional<std::size_t> slot = claim(pool, stopped);
        if (!slot) break;
        post(*slot, started_, fill(started_, link_.channel().payloads[*slot]));
      }
      if (stopped != Outcome::ok) count = started_;
      if (posted_ == collected_) continue;
      const Flight flight = flights_[collected_ % window];
      const Reply reply = await();
      if (!take(flight.index, flight.kind, reply, link_.channel().payloads[flight.slot])) count = started_;
      release();
    }
    return stopped;
  }

  /// `take(payload)` runs only on success.
  template <class Fill, class Take>
  Reply one(Fill&& fill, Take&& take, Pool pool = Pool::all) {
    Reply result;
    const Outcome stopped = many(
        1, pool, [](std::size_t) { return true; },
        [&](std::size_t, Channel::Payload& payload) { return fill(payload); },
        [&](std::size_t, Request::Kind, const Reply& reply, const Channel::Payload& payload) {
          result = reply;
          if (reply.outcome == Outcome::ok) take(payload);
          return true;
        });
    return stopped == Outcome::ok ? result : Reply{.outcome = stopped};
  }

  template <class Fill>
  Reply one(Fill&& fill) {
    return one(fill, [](const Channel::Payload&) {});
  }

  /// For a request with no payload.
  Reply ask(const Request& request);
  /// For a call whose outcome is all its answer.
  Outcome make(const Call& call);
  /// Sends a request that has no reply. Drops it if no slot is free.
  void hint(const Request& request);
  /// As Connection::let_go.
  void let_go(LockName name);

  /// How many of many()'s requests it has got to.
  [[nodiscard]] std::size_t started() const { return started_; }
  /// How often a write, an atomic or a lock has begun or ended, on any link.
  struct Changes {
    std::uint64_t of_process = 0;
    std::uint64_t of_thread = 0;
  };
  [[nodiscard]] static Changes changes();
  /// Counts one more.
  static void note_change();
  /// How many requests this thread has given up with no word from the node.
  [[nodiscard]] static std::uint64_t abandoned();
  /// A long wait for other ranks calls this often, for as long as it gives true.
  static void while_ranks_are_awaited(bool (*errand)());
  /// For a wait outside the channel: `ok` while there is time and the node is there, else why not.
  [[nodiscard]] Outcome standing();
  /// As Connection::pause.
  [[nodiscard]] bool pause(Duration time);
  /// Whether such a wait would leave time for a request.
  [[nodiscard]] bool can_spare(Duration wait) const {
    return link_.usable() && !interrupted() && boot_time() + wait < deadline_;
  }

 private:
  static constexpr std::size_t window = 256;

  struct Flight {
    std::size_t index;
    std::uint16_t slot;
    Request::Kind kind;
  };

  Caller(const Whole::Limits& limits, NodeLink& link);
  [[nodiscard]] Reply wait_for_word(Request request);
  [[nodiscard]] Outcome take_nested_lock(const Call& call);
  [[nodiscard]] std::optional<std::size_t> try_claim(Pool pool);
  /// Waits only if nothing is in flight. Sets `stopped` if no more requests may start.
  [[nodiscard]] std::optional<std::size_t> claim(Pool pool, Outcome& stopped);
  void post(std::size_t slot, std::size_t index, const Request& request);
  void ring();
  /// For the oldest request in flight.
  [[nodiscard]] Reply await();
  void release();

  [[nodiscard]] bool interrupted() const {
    return interrupter_ != nullptr && interrupter_->interrupts_.load() != interrupts_before_;
  }
  void wait_for_answer(Slot& slot, Request::Kind kind);
  /// True once the slot is answered; false when the time is up or the node is lost.
  [[nodiscard]] bool sleep(Slot& slot, Time until, bool interruptible) const;
  [[nodiscard]] Reply give_up(const Flight& flight);
  Outcome explain(Outcome outcome, Request::Kind kind, std::string_view from_node = {}) const;

  NodeLink& link_;
  Time deadline_;
  Time abandon_at_ = never;
  const NodeLink* interrupter_;
  std::uint32_t interrupts_before_;
  bool must_be_heard_;
  std::size_t started_ = 0;
  std::size_t posted_ = 0;
  std::size_t collected_ = 0;
  std::size_t next_slot_;
  bool rung_ = true;
  bool holds_slot_ = false;
  std::array<Flight, window> flights_;
};

}  // namespace fdsm
