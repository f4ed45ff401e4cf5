// One reset of one shard, as its steward runs it: recall, seal, mend, accept, open.
#pragma once

#include <optional>

#include "keeping/absentees.h"
#include "keeping/finder.h"
#include "keeping/mending.h"
#include "keeping/shelf.h"

namespace fdsm {

/// What a steward's earlier resets of a shard have tried in vain. Each holds until a seat moves.
struct Setbacks {
  Seats withdrawn{};   ///< It has withdrawn a record that would have changed these seats.
  Seats incomplete{};  ///< With these, a quorum that rested on a newcomer did not find every version.
};

class Reset {
 public:
  enum class Phase : std::uint8_t { recalling, sealing, mending, accepting, open, abandoned };

  /// Copying in the background begins once the shard has been open for `rush`.
  Reset(Context& context, Links& links, Directory& directory, Finder& finder, ShardId shard,
        Generation generation, std::optional<Replacement> replacement, bool gathers, Duration rush,
        Setbacks& setbacks);

  void on(Peer from, const msg::Recalled& recalled);
  void on(Peer from, msg::Sealed sealed);
  void on(Peer from, const msg::Accepted& accepted);
  void on(Peer from, const msg::Left& left) { absentees_.on(from, left); }
  template <class Answer>
  void on_mending(Peer from, const Answer& answer) {
    if (mending_) mending_->on(from, answer);
  }
  /// Once the shard is open, copies go on in the background, with so many shares of the steward's effort.
  void advance(const Shelf& shelf, std::size_t shares);

  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] Generation generation() const { return view_.generation; }
  /// Once it is open: the shard has other keepers than before.
  [[nodiscard]] bool moved_a_seat() const { return outgoing_.has_value(); }
  /// The newcomer for want of whose seal the replacement was called off.
  [[nodiscard]] std::optional<NodeId> slow_newcomer() const { return slow_newcomer_; }
  /// Open, and every version is on three keepers.
  [[nodiscard]] bool mended() const { return phase_ == Phase::open && (!mending_ || mending_->done()); }
  /// Why it cannot go on, if that is not just for want of keepers.
  [[nodiscard]] std::optional<msg::Awaiting> obstacle() const {
    return phase_ == Phase::recalling ? obstacle_ : std::nullopt;
  }
  /// Keepers that have confirmed that they count in this generation.
  [[nodiscard]] std::vector<Peer> caught_up() const;
  /// Those, and the keepers that only have an opening left to sync.
  [[nodiscard]] std::vector<Peer> serving() const;
  /// As in Health.
  [[nodiscard]] std::vector<PageId> copyless() const;
  /// That seat's keeper was there when the versions were counted.
  [[nodiscard]] bool relies_on(std::size_t seat) const { return members_[seat].reported; }

 private:
  struct Member {
    Peer peer;  ///< Its incarnation is zero until it answers the recall.
    msg::Recalled recalled;
    bool counts = false;
    bool joined = false;  ///< It answered the recall before sealing began, or it counts and is `late`.
    bool late = false;
    std::optional<msg::Sealed> sealed;
    bool reported = false;
    bool accepted = false;
    Incarnation serves{};
    Incarnation caught_up{};  ///< And its opening is on its disk.

    [[nodiscard]] bool answered() const { return peer.incarnation != Incarnation{}; }
  };

  Member* member(NodeId node);
  void enter(Phase phase);
  [[nodiscard]] msg::Recall recall() const { return {shard_, view_.generation, base_, gathers_}; }
  [[nodiscard]] msg::Seal seal_for(const Member& member) const;
  /// As in msg::Seal.
  [[nodiscard]] std::vector<NodeId> movers() const;
  void remind();
  /// Whether enough members have `done`: three that count, or all in a cold start.
  template <class Done>
  [[nodiscard]] bool enough(Done done) const;
  /// True a moment after it is first asked in a phase: long enough for the other healthy keepers.
  [[nodiscard]] bool waited_for_stragglers(Duration at_least = {});
  /// The replacement cannot go on without that one's seal.
  [[nodiscard]] bool lacks_seal_of(const Member& member) const;
  /// The outgoing keeper, asked half a lease after the others, has completed a quorum that the new set lacks.
  [[nodiscard]] bool only_old_set_has_sealed() const;
  /// The seat of a keeper whose replacement may or may not have opened, if it would complete a quorum.
  [[nodiscard]] std::optional<std::size_t> newcomer() const;
  /// The keeper whose seat that one took may yet vouch for it, and so make a cold start needless.
  [[nodiscard]] bool awaits_voucher() const;
  /// In a cold start: these are the shard's keepers, and not a set that was replaced long ago.
  [[nodiscard]] bool still_its_keepers();
  /// In a cold start: all have answered, and too few have their disks.
  void look_for_lost_disks();
  /// Its disk knows nothing of the start that the view names, or has a record that the view cannot have
  /// followed from.
  [[nodiscard]] bool out_of_line(const Member& member) const;
  /// Three keepers are out of line, or four are that, unaware of their seats or without their disks.
  [[nodiscard]] bool diverges() const;
  void refuse_divergence();
  void try_sealing();
  void end_lost_attempts();
  void end_forgotten_attempts();
  [[nodiscard]] bool complete(std::span<const msg::Sealed* const> reports,
                              const std::vector<Chosen>& versions) const;
  [[nodiscard]] bool awaits_absent_copies(const std::vector<Chosen>& versions) const;
  /// In a cold start. True if it has changed its members, and recalls them again.
  [[nodiscard]] bool return_to_recorded_seats();
  void try_choosing();
  void call_off_replacement();
  /// For half a lease the record has lacked one vote, and the outgoing keeper's disk has synced since.
  [[nodiscard]] bool only_old_set_can_accept();
  void withdraw_record();
  void open();
  /// Too few keepers answer for either kind of reset, although they may yet.
  [[nodiscard]] bool stranded() const;
  /// Keepers that it depends on have gone, so another reset must start afresh.
  [[nodiscard]] bool hopeless() const;
  void finish_in_background(std::size_t shares);
  [[nodiscard]] msg::Open opening() const;
  [[nodiscard]] std::uint8_t seats_where(bool Member::* flag) const;

  Context& context_;
  Links& links_;
  Directory& directory_;
  Finder& finder_;
  const ShardId shard_;
  const View base_;
  View view_;
  Absentees absentees_{context_, links_, shard_, base_.generation};
  std::optional<Replacement> replacement_;
  const bool gathers_;  ///< As in msg::Recall.
  const Duration rush_;
  Setbacks& setbacks_;
  std::optional<NodeId> outgoing_;
  std::optional<NodeId> slow_newcomer_;
  Member left_;                  ///< The outgoing keeper as it answered the recall, if it did.
  std::vector<Member> members_;  ///< By seat, and until sealing the replacement after them.
  Phase phase_ = Phase::recalling;
  bool cold_ = false;
  bool slow_to_seal_ = false;  ///< The outgoing keeper was asked to, so its seal is no newer than the record.
  std::optional<msg::Awaiting> obstacle_;
  Peer vouched_;           ///< The newcomer, once the keeper whose seat it took has promised too.
  bool joint_ = false;     ///< The quorum rests on that.
  bool refilled_ = false;  ///< Every version that any keeper had is on three.
  Rewind wanted_;
  std::vector<Incarnation> lapsed_;
  Time phase_began_{};
  std::array<std::int64_t, raw(Phase::open)> spent_ms_{};  ///< By phase.
  Time reminded_at_{};
  Time quorum_at_ = never;
  msg::Accept record_;
  std::vector<Chosen> thin_;
  std::optional<Mending> mending_;
};

}  // namespace fdsm
