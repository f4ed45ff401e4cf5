// The old bytes of a file that is being changed in place, in .NAME.fdsm-undo. HDF5 writes in no safe order,
// and NetCDF moves all data when a header grows, so a kill can spoil what earlier checkpoints have saved.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>
#include <string_view>
#include <vector>

#include "client/connection/file_mark.h"
#include "client/output/file_bytes.h"
#include "system/fd.h"
#include "system/result.h"

namespace fdsm {

/// It holds bytes from the first change of a whole file until that is whole again. For one thread at a time.
class UndoFile {
 public:
  /// Unless it is `durable`, it bears only the loss of its process, and not that of the host.
  /// `is_ended_by_path` if checkpoints are another process's, which misses it once its folder has moved.
  [[nodiscard]] static Result<UndoFile> begin(int descriptor, bool durable, std::uint64_t lone_checkpoint,
                                              bool is_ended_by_path);
  /// One that several processes fill. It takes only save_in_turn().
  [[nodiscard]] static Result<UndoFile> join(int descriptor);
  [[nodiscard]] static std::filesystem::path path_for(int descriptor);
  /// For one that has just been opened. Undoes the changes of a writer who has been killed.
  [[nodiscard]] static Result<> recover(int descriptor);
  /// Likewise for all there that earlier attempts of this job have left, since this one may begin new files.
  static void recover_folder(const std::filesystem::path& folder);

  [[nodiscard]] Result<> before_write(std::uint64_t at, std::uint64_t bytes);
  [[nodiscard]] Result<> before_resize(std::uint64_t length);
  /// After either, with the bytes that were written.
  void after_change(std::uint64_t at, std::string_view written);
  [[nodiscard]] Result<> save_in_turn(std::uint64_t from, std::uint64_t until);
  /// The file is whole again, and is to go back no further than this.
  [[nodiscard]] Result<> empty();
  [[nodiscard]] bool is_empty() const { return is_empty_; }
  /// It is empty, and the file has another name by now.
  [[nodiscard]] bool is_left_behind() const { return is_empty_ && path_for(descriptor_) != path_; }

  /// False with errno set. Takes no lock and allocates nothing.
  [[nodiscard]] bool remove() const;
  [[nodiscard]] const std::filesystem::path& path() const { return path_; }

  /// Of the job whose rank this process is, once it has attached.
  static constinit inline std::atomic<std::uint64_t> lineage{0};

 private:
  /// The stored form of some bytes of the file. After the head, each is followed by those bytes.
  struct Piece {
    std::uint64_t at = 0;
    std::uint64_t bytes = 0;
    std::uint64_t digest = 0;

    [[nodiscard]] static Piece of(std::uint64_t at, std::string_view text);
    [[nodiscard]] bool overlaps(const Piece& other) const {
      return other.at < at + bytes && at < other.at + other.bytes;
    }
    bool operator==(const Piece&) const = default;
  };
  /// The stored form.
  struct Head {
    std::array<char, 8> format{'f', 'd', 'u', 'n', 'd', 'o', '3', '\n'};
    std::uint64_t cluster = 0;  ///< These three are zero outside a job.
    std::uint64_t attempt = 0;
    std::uint64_t lineage = 0;
    std::uint64_t lone_checkpoint = 0;  ///< Or zero, if it needs none.
    std::uint64_t only_path = 0;        ///< Its digest, or zero if it is good anywhere.
    std::uint64_t length = 0;           ///< To go back to.
    // These tell the file from one that somebody else has changed or replaced since.
    std::uint64_t length_before = 0;
    std::uint64_t length_after = 0;
    std::int64_t whole_at = 0;  ///< Its time of modification then, in nanoseconds.
    /// Samples. One that is not shared has its first bytes, its last write and its last overwrite among them.
    std::array<Piece, 7> witnesses;
    std::uint64_t boot = 0;  ///< Of the writer's machine. Format 2 has one more sample from here on.
    std::array<std::uint64_t, 2> unused{};
  };

  explicit UndoFile(int descriptor) : descriptor_(descriptor), path_(path_for(descriptor)) {}
  [[nodiscard]] Result<> make(int flags);
  /// It may have moved with the file's folder. Empty if it has gone.
  [[nodiscard]] PathRoom whereabouts() const;
  void reopen();
  void start_from(std::uint64_t length);
  [[nodiscard]] Result<> before_change(std::uint64_t from, std::uint64_t until, std::uint64_t length);
  [[nodiscard]] Result<> save(std::uint64_t from, std::uint64_t until);
  [[nodiscard]] Piece piece_at(std::uint64_t at, std::uint64_t bytes) const;
  /// Each with where its bytes lie.
  using Pieces = std::vector<std::pair<Piece, std::uint64_t>>;
  [[nodiscard]] Result<Pieces> read_pieces() const;
  [[nodiscard]] bool is_as_left(const Pieces& pieces) const;
  /// For one that is not as its writer left it. If in doubt, it sets aside what put_back() will take away.
  [[nodiscard]] Result<bool> has_lost_writes(const Pieces& pieces) const;
  [[nodiscard]] bool has_live_writer() const;
  [[nodiscard]] Result<> put_back(const std::filesystem::path& target, const Pieces& pieces) const;

  int descriptor_;  ///< Of the file that is changed.
  std::filesystem::path path_;
  KeptFd own_;
  std::shared_ptr<void> lock_holder_;  ///< A mapping keeps the writer's lock, with no descriptor.
  std::uint64_t inode_ = 0;
  Head head_;
  bool is_empty_ = true;
  bool durable_ = false;
  bool has_durable_name_ = false;
  std::vector<bool> is_saved_;  ///< For each piece.
  std::uint64_t pieces_ahead_ = 0;
  std::uint64_t read_until_ = sizeof(Head);  ///< Of what other processes have saved.
};

}  // namespace fdsm
