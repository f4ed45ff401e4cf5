// Entries of any length in one file of recycled segments. It knows nothing of what they mean.
#pragma once

#include <deque>
#include <functional>
#include <set>
#include <utility>
#include <vector>

#include "storage/outline.h"
#include "storage/parity.h"
#include "storage/slots.h"

namespace fdsm::storage {

/// Names an entry until it is erased. Never zero.
enum class EntryId : std::uint32_t {};

/// What a start does about frames that were synced and are broken.
enum class Broken : std::uint8_t {
  refuse,
  rebuild,  ///< From the outline. That gives up the versions that read wrong, for good.
  /// It reads only the outline and the log's tail, and refuses those if they are broken. Any other segment
  /// gets all of a start's repairs once it is checked, or reads wrong.
  find_later,
};

/// For one thread. Calls block, and throw Damage or std::system_error; the log must not be used after that.
class Log {
 public:
  struct Found {
    EntryId id{};
    EntryHead head{};
  };

  /// Where an entry of one piece lies.
  struct Spot {
    std::uint64_t position = 0;
    std::uint32_t length = 0;
    std::uint32_t stamp = 0;
  };

  Log(std::unique_ptr<Device> device, Geometry geometry, Parity parity = {}, Outline outline = {},
      std::unique_ptr<Device> mirror = {});

  /// The first call. Returns every whole entry, oldest first; some of them may have been erased.
  [[nodiscard]] std::vector<Found> recover(std::uint64_t witnessed, Broken broken = Broken::refuse);

  void when_full(AwaitRoom await_room) { await_room_ = std::move(await_room); }

  /// One entry, of both.
  [[nodiscard]] EntryId append(std::span<const std::byte> head, std::span<const std::byte> tail = {});
  /// Leaves no record. A crash cannot lose both the entry and any that was appended before this call.
  void erase(EntryId id);
  /// Entries that lie close together cost one read. One that is spoilt comes back empty.
  [[nodiscard]] std::vector<std::vector<std::byte>> read(std::span<const EntryId> ids);
  /// For any entry but a version. The outline has those too.
  [[nodiscard]] std::vector<std::byte> read_or_recall(EntryId id);
  /// Hands what has been appended to the device, so that the next sync has less to wait for.
  void write_frame();
  [[nodiscard]] std::uint64_t unwritten_bytes() const { return frame_.piece_bytes; }
  /// With the frames' sketches. After a start on a full disk it must come before any append.
  void sync();
  /// Makes the outline's own file durable, so that nothing rests on the ring.
  void sync_outline();
  /// Clears the first segment for the ring, if there is none yet. Until that succeeds, each sync takes two.
  void make_ring();
  /// The parity and the outline.
  void store_side_files();
  [[nodiscard]] bool outline_needs_room() const { return outline_.needs_room(); }
  /// Fills one of the outline's gaps. False if it has none, or still cannot be written.
  bool fill_outline();

  /// Empties the segment with the least live data, if too much space is wasted. Returns whether it did.
  /// Up to `leeway` bytes more may be wasted, where emptying would cost much.
  bool compact_one(std::uint64_t leeway = 0);
  /// Frees emptied segments without waiting for the one in hand to fill up.
  void settle();
  /// Gives up to `most` free segments' space back to the file system, and returns how many.
  std::size_t trim(std::size_t most);

  /// Checks the next segment in turn, as a start would.
  void scrub_one();
  /// Every segment that is in use now is in doubt until its turn has come.
  void doubt_all();
  [[nodiscard]] bool any_in_doubt() const { return !in_doubt_.empty(); }
  void check_name() { device_->check_name(); }
  /// Checks one that the start did not read. False if none is left.
  bool check_one();
  /// The entries that such checks have had to replace by stand-ins, until each is erased or accepted.
  [[nodiscard]] const std::set<EntryId>& lost() const { return lost_; }
  void accept_loss(EntryId id) { lost_.erase(id); }
  /// Some segment has read wrong. It is freed once no entry is left in it.
  [[nodiscard]] bool damaged() const { return !damaged_.empty(); }
  /// Damage has been found since the news was last taken.
  [[nodiscard]] bool news_of_damage() const { return news_of_damage_; }
  [[nodiscard]] bool take_news_of_damage() { return std::exchange(news_of_damage_, false); }
  /// Repairs what it can, and moves all that is sound out of the damaged segments.
  void rescue();
  /// Empty if it has several pieces.
  [[nodiscard]] std::optional<Spot> spot_of(EntryId id) const;
  /// A spoilt entry stays where it is, but no longer keeps its segment in the map, so a start will not find
  /// it. The caller must have appended a note of its spot.
  void set_aside(EntryId id);
  /// Before anything is appended: takes up such an entry. Zero if its segment is in the map, since the entry
  /// has then been found there, or has left.
  [[nodiscard]] EntryId take_up(const Spot& spot);
  [[nodiscard]] bool lies_aside(EntryId id) const { return aside_.contains(static_cast<std::uint32_t>(id)); }
  /// Its bytes were found to have changed.
  [[nodiscard]] bool spoilt(EntryId id) const;
  [[nodiscard]] bool any_spoilt() const { return !spoilt_.empty(); }

  [[nodiscard]] std::size_t segments_in_use() const;
  [[nodiscard]] std::uint64_t durable_sequence() const { return durable_; }
  [[nodiscard]] std::uint64_t live_bytes() const { return live_bytes_; }
  [[nodiscard]] std::uint64_t disk_bytes() const { return disk_bytes_; }
  /// Free segments that take space on the disk.
  [[nodiscard]] std::size_t spare_segments() const { return spare_.size(); }

 private:
  struct Place {
    std::uint64_t position : 44 = 0;
    std::uint64_t length : 20 = 0;  ///< With its header. Zero if the slot is free.
    std::uint32_t next = 0;         ///< The slot of the entry's next piece.
    /// Half its checksum. After a lost write, the piece that lay here before passes its own.
    std::uint32_t stamp = 0;
  };
  struct Segment : ScannedSegment {
    std::uint32_t live_bytes = 0;
    std::uint32_t live_pieces = 0;
    std::uint32_t pieces_aside = 0;
    bool has_bad_blocks = false;
    std::vector<std::uint32_t> slots;  ///< Of every piece written here. Many have moved on.
  };

  [[nodiscard]] bool gives_nothing();
  /// Waits for a disk that gives nothing as for a full one: that may pass, and may have met every keeper.
  /// False if only this read fails.
  bool read_once_it_answers(std::uint64_t start, std::span<std::byte> bytes);
  /// Blocks that cannot be read come back as zeros, and their segments count as damaged. False if any did.
  bool read_blocks(std::uint64_t start, std::span<std::byte> bytes);
  void note_damage(std::uint32_t segment);
  /// From the parity, if that is enough.
  void repair(std::uint32_t segment);
  /// Gives the segment's bytes.
  AlignedBuffer write_rebuilt(std::uint32_t segment, ScannedSegment& scanned);
  /// For one that the start did not read.
  void check(std::uint32_t segment);
  [[nodiscard]] std::vector<std::uint32_t> live_slots_in(std::uint32_t segment) const;
  [[nodiscard]] std::vector<Found> assemble(std::vector<ScannedPiece> pieces);
  /// Checks the outline too. False if that cannot be written.
  bool scrub(std::uint32_t segment);
  [[nodiscard]] Segment& segment_at(std::uint64_t position);
  void occupy(std::uint32_t slot, std::uint64_t position, std::size_t length);
  void vacate(std::uint32_t slot);
  /// Passes over those that are spoilt.
  void visit_pieces(std::span<const std::uint32_t> slots,
                    const std::function<void(std::size_t, std::span<const std::byte>)>& visit);
  [[nodiscard]] bool holds(std::uint32_t slot, std::span<const std::byte> piece) const;
  /// The same, and notes the outcome.
  [[nodiscard]] bool check_piece(std::uint32_t slot, std::span<const std::byte> piece);
  /// The occupied segment of the least `cost`, other than the one in hand and the damaged.
  [[nodiscard]] std::optional<std::uint32_t> cheapest(auto cost) const;
  void move_pieces_from(std::uint32_t segment);

  [[nodiscard]] std::span<std::byte> make_room(std::uint32_t slot, std::size_t length);
  /// Completes the frame in the buffer, and gives the bytes to write. None if it is empty.
  [[nodiscard]] std::span<const std::byte> close_frame();
  void start_segment();
  void start_frame_with_map();

  [[nodiscard]] bool can_release(std::uint32_t segment) const;
  void release(std::uint32_t segment);
  void make_free(std::uint32_t segment);

  std::unique_ptr<Device> device_;
  Geometry geometry_;
  Parity parity_;
  Outline outline_;
  std::unique_ptr<Device> mirror_;  ///< The ring's. There is no ring without it.
  std::optional<SketchRing> ring_;
  AwaitRoom await_room_;

  std::deque<Place> places_;
  SlotPool slots_;
  std::vector<Segment> segments_;
  std::vector<std::uint32_t> released_;  ///< Left out of a map that is not durable yet.
  std::vector<std::uint32_t> spare_;
  std::vector<std::uint32_t> holes_;  ///< Free, with no space on the disk.

  AlignedBuffer buffer_;
  bool contiguous_ = false;
  std::uint64_t longest_frame_ = 0;
  FrameHeader frame_;           ///< The one in the buffer.
  std::uint32_t head_ = ~0U;    ///< The segment in hand.
  std::uint64_t head_end_ = 0;  ///< In the file.
  std::uint64_t durable_ = 0;
  std::uint64_t last_entry_ = 0;
  std::uint64_t live_bytes_ = 0;
  std::uint64_t disk_bytes_ = 0;
  std::size_t occupied_segments_ = 0;  ///< With any live data.
  std::size_t pieces_ = 0;             ///< In those, live or not.
  std::size_t live_pieces_ = 0;

  std::uint32_t scrubbed_ = 0;  ///< The last segment that was.
  std::set<std::uint32_t> in_doubt_;
  std::set<std::uint32_t> damaged_;
  std::set<std::uint32_t> spoilt_;  ///< Slots.
  std::set<std::uint32_t> aside_;   ///< Slots too.
  std::set<EntryId> lost_;
  int failed_corrections_ = 0;
  bool news_of_damage_ = false;
};

}  // namespace fdsm::storage
