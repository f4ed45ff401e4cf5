// A disk in memory that remembers every write, so that a test can cut the power at any moment of its past.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <random>
#include <system_error>
#include <vector>

#include "storage/catalogue.h"

namespace fdsm::storage {

using Image = std::vector<std::byte>;

inline void write_into(Image& image, std::uint64_t offset, std::span<const std::byte> bytes) {
  image.resize(std::max(image.size(), offset + bytes.size()));
  std::copy_n(bytes.data(), bytes.size(), image.data() + offset);
}

struct SimulatedDisk {
  /// A write, or a sync if it has no bytes.
  struct Event {
    std::uint64_t offset = 0;
    Image bytes;
  };
  enum class Call : std::uint8_t { read, write, sync };

  explicit SimulatedDisk(Image start = {}) : initial(start), image(std::move(start)) {}

  /// What is left if the power fails after that many events: all that was synced, and some of the rest.
  [[nodiscard]] Image after_power_cut(std::size_t events, std::mt19937& random) const {
    std::size_t synced = events;
    while (synced > 0 && !history[synced - 1].bytes.empty()) --synced;
    Image left = initial;
    for (std::size_t index = 0; index < events; ++index) {
      const Event& event = history[index];
      constexpr std::size_t sector = 512;
      std::bernoulli_distribution survives(
          index < synced ? 1 : std::array{0.0, 0.5, 0.98, 1.0, 1.0}[random() % 5]);
      if (survives.p() == 1) {
        write_into(left, event.offset, event.bytes);
        continue;
      }
      for (std::size_t at = 0, length = 0; at < event.bytes.size(); at += length) {
        length = std::min(sector - (event.offset + at) % sector, event.bytes.size() - at);
        if (survives(random)) write_into(left, event.offset + at, std::span(event.bytes).subspan(at, length));
      }
    }
    return left;
  }

  [[nodiscard]] Image after(std::size_t events) const {
    Image left = initial;
    for (const Event& event : std::span(history).first(events)) write_into(left, event.offset, event.bytes);
    return left;
  }

  Image initial;
  Image image;
  std::vector<Event> history;
  bool remember = true;
  /// A byte that cannot be read until it is written.
  std::uint64_t bad_sector = UINT64_MAX;
  int bad_sector_error = EIO;
  /// Runs before each call, and may throw or wait.
  std::function<void(Call)> before = [](Call) {};
};

class SimulatedDevice final : public Device {
 public:
  explicit SimulatedDevice(SimulatedDisk& disk) : disk_(disk) {}

  std::uint64_t size() override { return disk_.image.size(); }
  std::uint64_t next_hole(std::uint64_t offset) override { return std::max(offset, size()); }
  void read(std::uint64_t offset, std::span<std::byte> bytes) override {
    disk_.before(SimulatedDisk::Call::read);
    if (disk_.bad_sector - offset < bytes.size())
      throw std::system_error(disk_.bad_sector_error, std::generic_category());
    const auto stored = std::span(disk_.image).subspan(std::min(offset, size()));
    const std::size_t count = std::min(stored.size(), bytes.size());
    std::copy_n(stored.data(), count, bytes.data());
    std::ranges::fill(bytes.subspan(count), std::byte{0});
  }
  void write(std::uint64_t offset, std::span<const std::byte> bytes) override {
    disk_.before(SimulatedDisk::Call::write);
    if (disk_.bad_sector - offset < bytes.size()) disk_.bad_sector = UINT64_MAX;
    write_into(disk_.image, offset, bytes);
    if (disk_.remember) disk_.history.push_back({offset, {bytes.begin(), bytes.end()}});
  }
  void sync() override {
    disk_.before(SimulatedDisk::Call::sync);
    if (disk_.remember) disk_.history.emplace_back();
  }
  bool punch(std::uint64_t offset, std::uint64_t bytes) override {
    write(offset, Image(bytes));
    return true;
  }

 private:
  SimulatedDisk& disk_;
};

/// Small, so that short tests go through many segments.
inline constexpr std::uint32_t test_segment_size = 64 << 10;

/// A log and its witness.
struct SimulatedFolder {
  explicit SimulatedFolder(Image log_image = {}, Image witness_image = {})
      : log(std::move(log_image)), witness(std::move(witness_image)) {
    if (witness.image.empty()) {
      SimulatedDevice device(witness);
      Witness::create(device, 0);
      witness.initial = witness.image;
    }
  }
  [[nodiscard]] Catalogue catalogue(std::uint32_t segment_size = test_segment_size, Parity parity = {}) {
    Witness note(std::make_unique<SimulatedDevice>(witness), 0);
    const Geometry geometry{note.salt(), segment_size};
    return {std::make_unique<SimulatedDevice>(log),
            std::move(note),
            segment_size,
            std::move(parity),
            {outline ? std::make_unique<SimulatedDevice>(*outline) : nullptr, geometry},
            std::make_unique<SimulatedDevice>(mirror)};
  }

  SimulatedDisk log;
  SimulatedDisk witness;
  std::optional<SimulatedDisk> outline;
  SimulatedDisk mirror;
};

}  // namespace fdsm::storage
