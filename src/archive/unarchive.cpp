// fdsm-unarchive: the program that `fdsm run` starts in place of the job's ranks, to load a copy. So the
// hosts read side by side, and a load is fenced, saved and started again as any job is.
#include <fdsm.h>
#include <fmt/format.h>

#include "archive/aside.h"
#include "archive/catalogue.h"
#include "archive/copy.h"
#include "archive/progress.h"
#include "job/dead_holders.h"
#include "job/record.h"
#include "record/ancestry.h"
#include "system/environment.h"
#include "system/text.h"

namespace fdsm::archive {
namespace {

/// The ranks meet this often, to show their progress, and to learn of damage.
constexpr std::size_t rounds = 16;

void tell(const std::string& line) { fmt::print(stderr, "fdsm: {}\n", printable_lines(line)); }

void check(int code) {
  if (code != FDSM_OK) throw std::runtime_error{fdsm_last_error()};
}

template <class T>
T checked(job::Tried<T> answer) {
  if (!answer) throw std::runtime_error{last_error()};
  return *std::move(answer);
}

/// Which earlier copies may stand in for a damaged one.
enum class Leeway : std::uint8_t { none, same_job, any_job };

/// Tells of a call to the archive that does not return, and in the end fails the load.
class Watchdog {
 public:
  explicit Watchdog(Duration patience) {
    thread_ = std::async(std::launch::async, [this, patience, dismissed = dismissal_.get_future()] {
      for (bool told = false; !ends_within(dismissed, std::chrono::seconds{1});) {
        const Duration waited = boot_time() - since_.load();
        if (waited > until_hang_is_told && !std::exchange(told, true))
          tell("waiting for the archive to answer");
        if (waited <= patience) continue;
        tell(fmt::format("gave up after waiting {} for the archive", format_duration(patience)));
        std::_Exit(1);
      }
    });
  }
  ~Watchdog() { dismissal_.set_value(); }
  Watchdog(const Watchdog&) = delete;
  Watchdog& operator=(const Watchdog&) = delete;

  auto watch(const auto& call) {
    since_ = boot_time();
    auto result = call();
    since_ = never;
    return result;
  }

 private:
  std::atomic<Time> since_ = never;
  std::promise<void> dismissal_;
  std::future<void> thread_;
};

class Loader {
 public:
  Loader(Duration patience, bool quiet) : watchdog_(patience), quiet_(quiet) {
    check(fdsm_attach(nullptr, &dsm_));
    check(fdsm_map(dsm_, &block_));
    rank_ = static_cast<std::size_t>(fdsm_rank(dsm_));
    ranks_ = static_cast<std::size_t>(fdsm_ranks(dsm_));
  }

  /// False if no copy is whole.
  bool load(const Path& archive, std::uint32_t number, Leeway leeway) {
    std::vector<Copy> candidates =
        rank_ == 0 ? watchdog_.watch([&] { return candidates_in(archive, number, leeway); })
                   : std::vector<Copy>{};
    for (std::size_t tried = 0;; ++tried) {
      // The first takes the empty block for step zero, and a later one goes back there.
      check(fdsm_restore(dsm_, nullptr));
      std::array<std::uint64_t, 2> next{};
      if (tried < candidates.size()) next = {candidates[tried].number, candidates[tried].step};
      if (tried != 0 && tried < candidates.size()) fall_back_to(candidates[tried]);
      check(fdsm_broadcast(dsm_, next.data(), sizeof next, 0));
      if (next[0] == 0) break;
      const auto chosen = static_cast<std::uint32_t>(next[0]);
      if (load({archive / name_of_copy(chosen, next[1]), chosen, next[1]}))
        return check(fdsm_detach(dsm_)), true;
    }
    if (rank_ == 0)
      tell(fmt::format("the archive {} has no {} that can be loaded", archive.string(),
                       leeway != Leeway::none ? "copy" : "such copy"));
    check(fdsm_barrier(dsm_));
    return false;
  }

  /// For when an earlier attempt was lost after its checkpoint.
  void keep_what_is_loaded() {
    check(fdsm_restore(dsm_, nullptr));
    check(fdsm_detach(dsm_));
  }

 private:
  struct Share {
    std::vector<PartReader> parts;
    std::vector<std::pair<std::size_t, Piece>> pieces;  ///< With the index of their part.
  };

  /// Only damage is a reason to take an earlier copy.
  static void pass_over(const Copy& copy, const Error& failure) {
    if (!is_damage(failure)) throw std::runtime_error{copy.describe(failure)};
    tell(copy.describe(failure));
  }

  static void fall_back_to(const Copy& copy) {
    const auto connection = Connection::attach(nullptr);
    if (!connection) throw std::runtime_error{last_error()};
    const job::JobRecord& its = copy.manifest.record;
    const job::FallBack event{
        static_cast<std::uint32_t>(std::stoul(std::string{environment_variable("FDSM_ATTEMPT")})),
        {copy.number, its.steps_before, its.legs}};
    // It is refused only if the attempt has ended, and this process with it.
    checked(job::change_record(*connection, checked(job::read_record(*connection)), event));
  }

  static std::vector<Copy> candidates_in(const Path& archive, std::uint32_t number, Leeway leeway) {
    auto copies = copies_in(archive);
    if (!copies) throw std::runtime_error{copies.error().message};
    std::vector<Copy> candidates;
    for (Copy& copy : *copies) {
      if (copy.number > number || (copy.number < number && leeway == Leeway::none)) continue;
      if (const Result<> opened = copy.open(); !opened) {
        tell(copy.describe(opened.error()));
        continue;
      }
      const job::JobRecord& its = copy.manifest.record;
      if (candidates.empty() ? copy.number != number
                             : !job::descends_from(candidates.back().manifest.record, its))
        continue;
      if (candidates.empty() || leeway == Leeway::any_job ||
          its.job_id == candidates[0].manifest.record.job_id)
        candidates.push_back(std::move(copy));
    }
    return candidates;
  }

  /// Each rank reads whole parts, or a slice of one if there are more ranks.
  [[nodiscard]] Result<Share> share_of(const Copy& copy) const {
    Share share;
    const std::size_t parts = copy.manifest.parts.size();
    const std::size_t first = rank_ * parts;
    const std::size_t end = first + parts;
    for (std::size_t index = first / ranks_; index * ranks_ < end; ++index) {
      auto part = copy.part(index);
      FDSM_TRY(part);
      const auto piece_at = [&](std::size_t mark) {
        return (std::clamp(mark, index * ranks_, (index + 1) * ranks_) - index * ranks_) *
               part->pieces().size() / ranks_;
      };
      for (std::size_t piece = piece_at(first); piece < piece_at(end); ++piece)
        share.pieces.emplace_back(share.parts.size(), part->pieces()[piece]);
      share.parts.push_back(std::move(*part));
    }
    return share;
  }

  /// Calls `visit(offset, bytes)` for each stretch of the block that the piece has.
  static void for_each_stretch(const Piece& piece, const auto& visit) {
    for (std::size_t first = 0, end = 0; first < Piece::most_pages; first = end + 1) {
      for (end = first; end < Piece::most_pages && piece.present[end];) ++end;
      if (end > first) visit((piece.first_page + first) * page_size, (end - first) * page_size);
    }
  }

  Result<> store(const PartReader& part, const Piece& piece) {
    for_each_stretch(piece, [&](std::uint64_t offset, std::size_t bytes) {
      check(fdsm_prefetch(dsm_, offset, bytes, 1));
    });
    FDSM_TRY(watchdog_.watch([&] { return part.read(piece, pages_); }));
    const std::byte* next = pages_.data();
    for_each_stretch(piece, [&](std::uint64_t offset, std::size_t bytes) {
      std::memcpy(static_cast<std::byte*>(block_) + offset, std::exchange(next, next + bytes), bytes);
    });
    return {};
  }

  bool load(Copy copy) {
    if (const Result<> opened = watchdog_.watch([&] { return copy.open(); }); !opened)
      throw std::runtime_error{opened.error().message + "; every host must see the archive"};
    const auto arrays = rank_ == 0
                            ? watchdog_.watch([&] { return copy.catalogue(); }).and_then(read_catalogue)
                            : std::vector<arrays::Array>{};
    const auto share =
        arrays.and_then([&](const auto&) { return watchdog_.watch([&] { return share_of(copy); }); });
    Result<> sound = share.map([](const Share&) {});
    Progress progress;
    std::future<void> saving;
    std::int64_t stored = 0;
    for (std::size_t round = 1, done = 0; round <= rounds; ++round) {
      for (; sound && done < round * share->pieces.size() / rounds; ++done) {
        const auto& [part, piece] = share->pieces[done];
        sound = store(share->parts[part], piece);
        stored += static_cast<std::int64_t>(piece.bytes());
      }
      if (!sound) pass_over(copy, sound.error());
      std::array<std::int64_t, 2> sums{sound ? 0 : 1, stored};
      check(fdsm_allreduce(dsm_, sums.data(), sums.size(), FDSM_INT64, FDSM_SUM));
      if (saving.valid()) saving.get();
      if (sums[0] != 0) return false;
      // The keepers' disks work while the next round is read. See journal/archive.md.
      if (round < rounds) saving = std::async(std::launch::async, [this] { check(fdsm_sync(dsm_)); });
      if (speaks() && progress.due())
        tell(fmt::format("loading step {}: {}%, {}", copy.step, 100 * round / rounds,
                         progress.of(static_cast<std::uint64_t>(sums[1]))));
    }
    for (const arrays::Array& array : *arrays) name(array);
    if (const auto& locks = copy.manifest.broken_locks; rank_ == 0 && !locks.empty()) {
      const auto holder = Connection::attach(nullptr);
      if (!holder || !job::hold_locks(*holder, locks) || !job::break_locks(*holder, locks))
        throw std::runtime_error{last_error()};
    }
    if (rank_ == 0) {
      const auto connection = Connection::attach(nullptr);
      if (!connection || !job::note_core_counts(*connection, copy.manifest.record, copy.manifest.cores))
        throw std::runtime_error{last_error()};
    }
    check(fdsm_checkpoint(dsm_, copy.step));
    if (speaks())
      tell(fmt::format("loaded step {} from the archive: {}", copy.step,
                       progress.of(copy.manifest.stored_bytes())));
    return true;
  }

  void name(const arrays::Array& array) {
    arrays::Array made{};
    check(fdsm_array_create(dsm_, array.name, array.type, array.dimensions, array.shape, &made));
    if (!arrays::same(made, array)) throw std::runtime_error{"another program is creating arrays"};
  }

  [[nodiscard]] bool speaks() const { return rank_ == 0 && !quiet_; }

  Watchdog watchdog_;
  bool quiet_;
  fdsm_t* dsm_ = nullptr;
  void* block_ = nullptr;
  std::size_t rank_ = 0;
  std::size_t ranks_ = 1;
  std::vector<std::byte> pages_;
};

}  // namespace
}  // namespace fdsm::archive

int main(int argc, char** argv) try {
  const std::vector<std::string> words{argv, argv + argc};
  if (words.size() < 4 || std::getenv("FDSM_ATTEMPT") == nullptr)
    throw std::runtime_error{"this program is only for `fdsm run --archive` to start"};
  const auto has = [&](const char* flag) { return std::count(words.begin() + 4, words.end(), flag) != 0; };
  const auto number = static_cast<std::uint32_t>(std::stoul(words[2]));
  using enum fdsm::archive::Leeway;
  fdsm::archive::Loader loader{fdsm::Duration{std::stoll(words[3])}, has("--quiet")};
  if (has("--loaded")) return loader.keep_what_is_loaded(), 0;
  return loader.load(words[1], number,
                     has("--or-any-older") ? any_job
                     : has("--or-older")   ? same_job
                                           : none)
             ? 0
             : 1;
} catch (const std::exception& error) {
  fdsm::archive::tell(error.what());
  return 1;
}
