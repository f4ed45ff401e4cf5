// Copies versions between a shard's keepers until each is on three.
#pragma once

#include <deque>
#include <map>

#include "keeping/choice.h"
#include "link/repeat.h"

namespace fdsm {

class Mending {
 public:
  enum class Pace : std::uint8_t {
    urgent,      ///< The shard stands still meanwhile.
    background,  ///< It shares links and disks with the shard's tenants.
  };

  /// Bits of `Chosen::holders` are positions in `seats`.
  Mending(Context& context, Links& links, Generation generation, const Seats& seats, Pace pace)
      : context_(context), links_(links), generation_(generation), seats_(seats), pace_(pace) {}

  void add(const Chosen& chosen);
  /// That seat's copy of an unconfirmed version is not one of the three.
  void discount(std::size_t seat) { discounted_ = static_cast<std::uint8_t>(1U << seat); }
  /// It is on three keepers already.
  [[nodiscard]] bool needless(const Chosen& chosen) const;
  /// Copies to the seats in `targets`. Each share allows one window of copies to be under way.
  void advance(std::uint8_t targets, std::size_t shares);
  void on(Peer from, const msg::Fetched& fetched);
  void on(Peer from, const msg::Mended& mended);
  [[nodiscard]] bool done() const { return waiting_.empty() && active_.empty(); }
  /// All that is left are versions that no keeper had, and which may never be found.
  [[nodiscard]] bool only_seeks() const { return held_ == 0; }
  /// Every keeper that had some version has since been unable to read it.
  [[nodiscard]] bool lost_a_source() const { return lost_a_source_; }
  /// The pages of versions that no keeper is known to have, in order.
  [[nodiscard]] std::vector<PageId> copyless() const;

 private:
  struct Active {
    std::uint8_t holders = 0;
    Time began{};
    Time asked_at{};
    std::size_t source = 0;
    bool held = false;         ///< By some keeper, when it was added.
    std::uint8_t counted = 0;  ///< The seats whose copies count.
    bool late = false;         ///< Some disk may be slow, so every keeper is sent a copy.
  };

  [[nodiscard]] std::uint8_t counted(const Chosen& chosen) const;
  [[nodiscard]] std::size_t window() const;
  [[nodiscard]] Duration patience(const Active& active) const;
  [[nodiscard]] bool lacks_source(const Active& active) const;
  void fetch(const PageVersion& subject, Active& active);
  void finish(std::map<PageVersion, Active>::iterator entry);

  Context& context_;
  Links& links_;
  Generation generation_;
  Seats seats_;
  Pace pace_;
  Repeat repeat_{context_, context_.timing.reply};
  Duration usual_wait_{};  ///< For one copy.
  std::uint8_t targets_ = 0;
  std::uint8_t discounted_ = 0;
  std::deque<Chosen> waiting_;
  std::map<PageVersion, Active> active_;
  std::size_t held_ = 0;
  bool lost_a_source_ = false;
  bool asked_all_ = false;  ///< For one version that no keeper has.
  Time checked_at_{};
  std::optional<NodeId> former_keeper_;  ///< The last node without a seat that had a version.
};

}  // namespace fdsm
