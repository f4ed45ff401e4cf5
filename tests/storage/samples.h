// Contents that follow from a number, so that a test can tell what any version should hold.
#pragma once

#include <gtest/gtest.h>
#include <poll.h>

#include <random>

#include "packing/packer.h"
#include "storage/catalogue.h"

namespace fdsm::storage {

inline Version version_of(std::uint64_t serial) {
  return {Generation{serial / 7 + 1}, serial, static_cast<std::uint32_t>(serial / 3)};
}

/// Noise, which takes a whole page on the disk.
inline Body full_page(std::uint64_t serial) {
  auto bytes = std::make_shared<PageBytes>();
  std::mt19937_64 random(serial);
  for (std::byte& byte : *bytes) byte = static_cast<std::byte>(random() | 1);
  return {bytes};
}

inline Body repetitive_page(std::uint64_t serial) {
  auto bytes = std::make_shared<PageBytes>();
  for (std::size_t at = 0; at < page_size; ++at)
    (*bytes)[at] = static_cast<std::byte>((serial + at) % 251 + 1);
  return {bytes};
}

/// Full, nearly empty and zero pages, some with receipts, a few with more than fit in one piece.
inline Body body_of(std::uint64_t serial) {
  // The folder of format 1 has no noise.
  const bool noise = serial > 64 && serial % 5 > 2;
  Body body = noise ? full_page(serial) : serial % 5 > 1 ? repetitive_page(serial) : Body{};
  if (serial % 5 == 1)
    body.bytes = std::make_shared<PageBytes>(PageBytes{std::byte{1}, static_cast<std::byte>(serial)});
  if (serial % 4 == 0) {
    const Words results(serial % 64 == 0 ? 9000 : 2, serial);
    body.receipts.push_back({{NodeId{3}, Incarnation{serial + 1}}, serial + 2, results});
  }
  return body;
}

inline Extent packed(const Body& body) { return Packer{}.pack({}, body); }

inline Body unpacked(const Extent& one) {
  return {unpack(one.pages.at(0).packing, one.bytes.span()).value()};
}

inline request::Put put_of(Handle handle, const PageVersion& key, Extent one) {
  one.pages.at(0).page = key.page;
  one.pages.at(0).version = key.version;
  return {std::move(one), {handle}};
}

inline Handle put(Store& store, PageId page, Version version, const Body& body) {
  Handle handle{};
  store.put(Packer{}.pack({page, version}, body), {&handle, 1});
  return handle;
}

inline bool same(const Body& left, const Body& right) {
  const auto bytes = [](const Body& body) { return body.bytes ? *body.bytes : PageBytes{}; };
  return bytes(left) == bytes(right) && left.receipts == right.receipts;
}

inline Record record_of(std::uint64_t serial, std::size_t versions) {
  Record record{{Generation{serial}, {NodeId{2}, Incarnation{77}}, {}, {5, 6}}, {7, 8, 9, true}, {}};
  for (std::size_t seat = 0; seat < keeper_count; ++seat) {
    record.view.seats[seat] = {static_cast<NodeId>(seat + 10), Generation{seat + 20}};
  }
  record.view.writer = record.view.seats.back().node;
  for (std::size_t page = 0; page < versions; ++page)
    record.versions.push_back({PageId{page}, version_of(serial + page)});
  return record;
}

inline bool same(const Record& left, const Record& right) {
  return left.view.generation == right.view.generation && left.view.steward == right.view.steward &&
         left.view.seats == right.view.seats && left.view.rewind == right.view.rewind &&
         left.era == right.era && left.versions == right.versions;
}

/// Waits as the node does, for the next completions.
inline Completions next_completions(Store& store) {
  while (true) {
    Completions done = store.take_completions();
    if (done.any()) return done;
    pollfd ready{.fd = store.fd(), .events = POLLIN};
    if (store.fd() < 0 || ::poll(&ready, 1, 60'000) == 0)
      throw std::runtime_error("the store never answered");
  }
}

inline void commit(Store& store) {
  store.commit(1);
  EXPECT_EQ(next_completions(store).tickets, std::vector<std::uint64_t>{1}) << store.failure();
}

inline std::optional<Body> load(Store& store, Handle handle) {
  store.load(9, handle);
  while (true) {
    const Completions done = next_completions(store);
    if (!done.loads.empty()) return done.loads.front().body;
  }
}

inline bool holds(Store& store, Handle handle, const Body& expected) {
  const std::optional<Body> body = load(store, handle);
  return body && same(*body, expected);
}

}  // namespace fdsm::storage
