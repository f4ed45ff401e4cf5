// A note beside the log of how far the log was synced. Without it, damage to the last frames would look like
// a torn tail, and a log that was cut short like a younger one.
#pragma once

#include <optional>
#include <vector>

#include "core/types.h"
#include "storage/device.h"

namespace fdsm::storage {

class Witness {
 public:
  /// Starts a new log, with a random salt.
  static void create(Device& device, std::uint64_t owner);
  /// Corrects a note that has one wrong byte. True if it did.
  static bool repair(Device& device, std::uint64_t owner);
  /// Puts back a note that is beyond that.
  static void restore(Device& device, std::uint64_t owner, std::uint64_t salt, std::uint64_t sequence);
  /// `owner` is a hash of the node's identity. Throws Damage if the note is spoilt or another node's.
  Witness(std::unique_ptr<Device> device, std::uint64_t owner);

  [[nodiscard]] std::uint64_t salt() const { return note_.salt; }
  [[nodiscard]] std::uint64_t sequence() const { return note_.sequence; }

  void when_full(AwaitRoom await_room) { await_room_ = std::move(await_room); }

  /// Does not wait for the disk: a note that lags is still true.
  void advance(std::uint64_t sequence);
  void sync();
  /// Names the boot and the file while a store runs on a log that shows no damage, and is otherwise zero. It
  /// is only advice to the next start, so errors are passed over.
  [[nodiscard]] std::uint64_t running_on();
  void note_running_on(std::uint64_t place);
  [[nodiscard]] std::optional<std::vector<NodeId>> handovers();
  void note_handovers(std::span<const NodeId> hosts);
  /// Writes the note again if the stored one is damaged or cannot be read.
  void scrub();
  void check_name() { device_->check_name(); }

 private:
  struct Note {
    std::uint64_t checksum = 0;
    std::uint64_t salt = 0;
    std::uint64_t sequence = 0;
  };
  /// The count and its complement follow the note and the place. Then come a checksum and the hosts.
  static constexpr std::uint64_t handovers_offset = sizeof(Note) + sizeof(std::uint64_t);
  static void write(Device& device, Note note, std::uint64_t owner, const AwaitRoom& await_room = {});

  std::unique_ptr<Device> device_;
  std::uint64_t owner_;
  AwaitRoom await_room_;
  Note note_;
  bool synced_ = true;
};

}  // namespace fdsm::storage
