#include "storage/witness.h"

#include <array>
#include <random>
#include <utility>

#include "storage/repair.h"

namespace fdsm::storage {

void Witness::create(Device& device, std::uint64_t owner) {
  std::random_device random;
  write(device, {.salt = std::uniform_int_distribution<std::uint64_t>()(random)}, owner);
  device.sync();
}

void Witness::restore(Device& device, std::uint64_t owner, std::uint64_t salt, std::uint64_t sequence) {
  // Less than a whole block would have to be read first.
  std::array<std::byte, block_size> block{};
  const Note note{.salt = salt, .sequence = sequence};
  std::memcpy(block.data(), &note, sizeof note);
  stamp_checksum(std::span(block).first(sizeof note), owner);
  // With no count, every retired host would pass for gone.
  const std::array none{0U, ~0U};
  std::memcpy(&block[handovers_offset], none.data(), sizeof none);
  device.write(0, block);
  device.sync();
}

bool Witness::repair(Device& device, std::uint64_t owner) {
  Note note;
  const auto bytes = std::as_writable_bytes(std::span(&note, 1));
  device.read_patiently(0, bytes);
  const auto sound = [&] { return checksum_holds(bytes, owner); };
  if (sound() || !correct_one_byte(bytes, bytes.size(), sound)) return false;
  write(device, note, owner);
  device.sync();
  return true;
}

Witness::Witness(std::unique_ptr<Device> device, std::uint64_t owner)
    : device_(std::move(device)), owner_(owner) {
  const auto bytes = std::as_writable_bytes(std::span(&note_, 1));
  device_->read_patiently(0, bytes);
  if (!checksum_holds(bytes, owner_)) throw Damage("the log's witness file is missing or fails its checksum");
}

void Witness::advance(std::uint64_t sequence) {
  if (sequence <= note_.sequence) return;
  note_.sequence = sequence;
  write(*device_, note_, owner_, await_room_);
  synced_ = false;
}

void Witness::scrub() {
  Note stored;
  const auto bytes = std::as_writable_bytes(std::span(&stored, 1));
  const bool read = attempt([&] { device_->read_patiently(0, bytes); });
  if (read && checksum_holds(bytes, owner_) && stored.salt == note_.salt) return;
  write(*device_, note_, owner_, await_room_);
  device_->sync();
}

std::uint64_t Witness::running_on() {
  std::uint64_t place = 0;
  attempt([&] { device_->read(sizeof note_, std::as_writable_bytes(std::span(&place, 1))); });
  return place;
}

void Witness::note_running_on(std::uint64_t place) {
  attempt([&] { device_->write(sizeof note_, std::as_bytes(std::span(&place, 1))); });
}

// A list that is damaged names nobody, so a start waits for more hosts and never for fewer.
std::optional<std::vector<NodeId>> Witness::handovers() {
  std::array<std::uint32_t, 2> words{};
  device_->read_patiently(handovers_offset, std::as_writable_bytes(std::span(words)));
  if (words == decltype(words){}) return std::nullopt;
  std::vector<NodeId> hosts;
  if (words[0] != ~words[1] || words[0] == 0 || words[0] > raw(no_writer)) return hosts;
  std::vector<std::byte> list(sizeof(std::uint64_t) + words[0] * sizeof(NodeId));
  device_->read_patiently(handovers_offset + sizeof words, list);
  if (!checksum_holds(list, note_.salt)) return hosts;
  hosts.resize(words[0]);
  std::memcpy(hosts.data(), &list[sizeof(std::uint64_t)], std::span(hosts).size_bytes());
  return hosts;
}

void Witness::note_handovers(std::span<const NodeId> hosts) {
  const auto count = static_cast<std::uint32_t>(hosts.size());
  const std::array words{count, ~count};
  std::vector<std::byte> bytes(sizeof words + sizeof(std::uint64_t) + hosts.size_bytes());
  std::memcpy(bytes.data(), words.data(), sizeof words);
  std::ranges::copy(std::as_bytes(hosts), std::span(bytes).last(hosts.size_bytes()).begin());
  stamp_checksum(std::span(bytes).subspan(sizeof words), note_.salt);
  device_->write_patiently(handovers_offset, bytes, await_room_);
  device_->sync();
}

void Witness::sync() {
  if (!std::exchange(synced_, true)) device_->sync();
}

void Witness::write(Device& device, Note note, std::uint64_t owner, const AwaitRoom& await_room) {
  const auto bytes = std::as_writable_bytes(std::span(&note, 1));
  stamp_checksum(bytes, owner);
  device.write_patiently(0, bytes, await_room);
}

}  // namespace fdsm::storage
