// The right to write to an archive. It rests on rename(), and on no file lock.
//
// A writer has a numbered folder, through which every copy comes and goes. The next writer takes that folder
// away, so one that was wrongly taken for dead can change nothing.
#pragma once

#include <future>

#include "archive/copy.h"
#include "archive/place.h"

namespace fdsm::archive {

struct Writer {
  std::uint64_t cluster = 0;  ///< Its job record lets one job run, so its hosts need not wait for each other.
  std::string place;          ///< For messages.
};

/// Everything here may hang with the file system, but for the destructor.
class Claim {
 public:
  /// For which a holder that shows no sign of life is watched.
  static constexpr Duration time_to_watch = std::chrono::seconds{6};

  /// Makes the archive if need be. `may_follow` is asked if the last writer was another cluster. The error's
  /// code is EBUSY if another job is writing.
  [[nodiscard]] static Result<std::shared_ptr<Claim>> take(const Place& place, const Writer& writer,
                                                           const std::function<Result<>()>& may_follow);
  Claim(Path archive, std::uint32_t number, Writer writer);
  ~Claim();
  Claim(const Claim&) = delete;
  Claim& operator=(const Claim&) = delete;

  [[nodiscard]] std::uint32_t number() const { return number_; }
  [[nodiscard]] bool held() const;
  [[nodiscard]] static Path draft(const Path& archive, std::uint32_t number, std::uint64_t name);

  /// Removes drafts, and copies that were being removed.
  void sweep() const;
  /// Makes a sealed draft the newest copy.
  [[nodiscard]] Result<> publish(const Path& draft, std::uint64_t step) const;
  /// Replaces the copy's manifest at one stroke.
  [[nodiscard]] Result<> rewrite_manifest(const Copy& copy) const;
  [[nodiscard]] Result<> remove(const Copy& copy) const;

 private:
  Path archive_;
  std::uint32_t number_;
  Writer writer_;
  std::promise<void> dismissal_;
  std::future<void> beating_;
};

}  // namespace fdsm::archive
