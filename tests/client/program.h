// The C API as the tests use it.
#pragma once

#include <fdsm.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "child.h"
#include "support/cluster.h"

#define EXPECT_SUCCEEDS(child) EXPECT_EQ((child).wait(), 0) << (child).errors()

namespace fdsm::test {

using namespace std::chrono_literals;

inline constexpr std::uint64_t page = FDSM_PAGE_SIZE;

/// A handle on which every call must succeed.
class Program {
 public:
  Program(const LocalCluster& cluster, int node) { check(fdsm_attach(cluster.socket(node).c_str(), &dsm_)); }
  Program(const Program&) = delete;
  Program& operator=(const Program&) = delete;
  ~Program() { check(fdsm_detach(dsm_)); }

  operator fdsm_t*() const { return dsm_; }  // NOLINT(*-explicit-*)

  char* map() {
    void* base = nullptr;
    check(fdsm_map(dsm_, &base));
    return static_cast<char*>(base);
  }
  std::atomic_ref<std::uint64_t> word(std::uint64_t offset) {
    if (base_ == nullptr) base_ = map();
    return std::atomic_ref{*reinterpret_cast<std::uint64_t*>(base_ + offset)};
  }

  std::uint64_t read(std::uint64_t offset) const {
    std::uint64_t value = 0;
    check(fdsm_read(dsm_, offset, &value, sizeof value));
    return value;
  }
  void write(std::uint64_t offset, std::uint64_t value) const {
    check(fdsm_write(dsm_, offset, &value, sizeof value));
  }
  std::uint64_t add(std::uint64_t offset, std::uint64_t delta) const {
    std::uint64_t before = 0;
    check(fdsm_fetch_add(dsm_, offset, delta, &before));
    return before;
  }

  /// A barrier for `parties` programs, for the `round`th time, counted at `offset`.
  void meet(std::uint64_t offset, std::uint64_t parties, std::uint64_t round = 1) const {
    add(offset, 1);
    check(fdsm_wait_at_least(dsm_, offset, parties * round));
  }

  static void check(int code) {
    if (code != FDSM_OK) quit(fdsm_last_error(), code);
  }

 private:
  fdsm_t* dsm_ = nullptr;
  char* base_ = nullptr;
};

/// Whether the rule of one node keeps this process from that one.
inline bool is_refused(const LocalCluster& cluster, int node) {
  fdsm_t* dsm = nullptr;
  const int code = fdsm_attach(cluster.socket(node).c_str(), &dsm);
  if (code == FDSM_OK) return std::ignore = fdsm_detach(dsm), false;
  return code == FDSM_INVALID && std::strstr(fdsm_last_error(), "on one node") != nullptr;
}

}  // namespace fdsm::test
