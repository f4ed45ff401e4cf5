// What the exchange hears of copies that come and go. Its answers only steer guesses.
#pragma once

#include "coherence/page.h"

namespace fdsm {

class PageWatcher {
 public:
  virtual ~PageWatcher() = default;

  /// True to have the copy mapped although nobody has asked for it. `unchanged`: this node had that version.
  virtual bool copy_arrived(const Page& page, Stamp stamp, bool unchanged) = 0;
  /// The copy is about to go, for a write after the owner's `beat`.
  virtual void copy_invalidated(const Page& page, std::uint64_t beat) = 0;
  /// Until when a program that needs the page should wait for its subscription to be answered.
  virtual Time due_by(const Page& page) = 0;

  /// As the owner, before it invalidates copies. Returns the writer's last beat.
  virtual std::uint64_t rewriting(const Page& page) = 0;
  /// As the owner, for a copy that it is sending.
  virtual Stamp stamp(const Page& page) = 0;
};

}  // namespace fdsm
