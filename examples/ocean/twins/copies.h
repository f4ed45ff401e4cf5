// The protection that an fdsm checkpoint gives, done by hand: what changed is synced to three ranks' disks.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <vector>

#include "model/plan.h"
#include "network.h"
#include "solo_team.h"
#include "system/fd.h"

namespace ocean {

// A rank's state is saved in pieces: the pages before the fields, then each field's pages that hold any sea.
// Rank R's copy of rank Q's state is the file FOLDER/rank-Q-at-R. It has two slots for each piece, used in
// turn, so that a crash while saving leaves the last checkpoint whole. With no folder, the slots are in
// memory.
class Copies {
 public:
  Copies(const Plan& plan, Network& network, const std::filesystem::path& folder);

  // Every rank calls this. Returns once the three copies that this rank holds are synced.
  void save(const std::byte* state, std::span<const int> changed_fields);

 private:
  static constexpr int copies = 3;
  struct Run {
    std::size_t offset, bytes;
  };
  struct Copy {
    Copy(const Plan& plan, int owner, const std::filesystem::path& file);
    std::size_t piece_bytes(int piece) const { return piece == 0 ? layout.fields : field_bytes; }
    std::size_t slot(int piece, int turn) const;
    // Returns the end of what it has written.
    std::byte* gather(const std::byte* state, int piece, std::byte* to) const;

    int owner;
    StateLayout layout;
    std::vector<Run> sea;  // Within a field.
    std::size_t field_bytes = 0;
    std::unique_ptr<Pages> buffer;
    std::filesystem::path path;
    fdsm::Fd file;
  };

  void swap_with_others(const std::function<std::span<std::byte>(const Copy&)>& place);
  void save_in_memory(const std::byte* state, int piece);
  void save_batch(const std::byte* state, std::span<const int> pieces, bool sync);
  void write(const Copy& copy, std::span<const int> pieces, bool sync) const;

  Network& network_;
  std::vector<Copy> held_;  // Our own first.
  std::vector<int> holders_;
  std::vector<int> turn_;  // For each piece.
};

}  // namespace ocean
