// Makes process_vm_readv and process_vm_writev work on the block, as MPI uses them between the ranks of one
// machine. The kernel would pin the other process's pages, and store to them after its node had taken them
// away; or read them while that process is parked past its lease. But the block is the same everywhere, so
// its bytes are reached from here, without that process. Only a read that proves to be in time is left to the
// kernel.
#include <sys/syscall.h>
#include <sys/uio.h>

#include <cstring>

#include "client/attachment.h"
#include "client/connection/caller.h"
#include "client/interpose/bounce.h"
#include "client/interpose/interposed.h"
#include "client/nameplate.h"
#include "system/environment.h"

namespace fdsm {
namespace {

bool may_be_in_a_block(const iovec& buffer) {
  return word(buffer.iov_base) - block_address < Layout::max_block_bytes;
}

/// The block that another process maps. MPI would repeat a failed copy for ever, so a failure ends the
/// process.
class TheirBlock {
 public:
  TheirBlock(const Nameplate& plate, pid_t process) : mapping_(Mapping::current()) {
    const auto leads_there = [&](NodeLink& link) {
      const auto same = plate.shares_block(link, process, Timeout{});
      if (!same) give_up(same.error().message);
      return *same;
    };
    if (mapping_ != nullptr && leads_there(mapping_->link())) return;
    Outcome outcome{};
    // A rank may write where others may not, and a lock guards writes, but only through their own node.
    const std::optional<std::string> home = family::home_socket();
    if (const bool is_rank = !environment_variable("FDSM_ATTEMPT").empty(); is_rank || home) {
      auto own = NodeLink::open(home ? home->c_str() : nullptr, outcome, Timeout{});
      if (own && leads_there(*own)) {
        visit_.emplace(std::move(own));
        if (is_rank && join_job(*visit_, false) != FDSM_OK) give_up(last_error());
        visit_->link->member().catch_up();
        return;
      }
    }
    auto link = plate.visit(process, Timeout{});
    if (!link) give_up(last_error());
    visit_.emplace(std::move(link));
  }

  void copy(Way way, char* ordinary, std::uintptr_t address, std::size_t bytes) {
    const std::uint64_t offset = address - block_address;
    if (!visit_) {
      const std::uint64_t first = offset / page_size;
      Caller{mapping_->link(), {}}.hint({.kind = Request::Kind::prefetch,
                                         .variety = raw(way == Way::in ? Access::read : Access::write),
                                         .page = PageId{first},
                                         .value = (offset + bytes - 1) / page_size - first + 1});
      std::memcpy(way == Way::in ? ordinary : at<char>(address),
                  way == Way::in ? at<char>(address) : ordinary, bytes);
    } else if ((way == Way::in ? fdsm_read(&*visit_, offset, ordinary, bytes)
                               : fdsm_write(&*visit_, offset, ordinary, bytes)) != FDSM_OK) {
      give_up(last_error());
    }
  }

  /// The other process takes these stores for its own, and its fdsm_sync would not cover them.
  void save() const {
    // Only fdsm_interrupt makes this fail in a process that maps the block.
    while (!visit_ && Caller{mapping_->link(), {}}.make(call::Sync{}) != Outcome::ok) {
    }
  }

 private:
  [[noreturn]] static void give_up(std::string_view why) {
    end_process(
        "it copies to or from the block of another process, as MPI does, and has not mapped that block: ",
        why);
  }

  const Mapping* mapping_;
  std::optional<Attachment> visit_;
};

class OtherProcess {
 public:
  OtherProcess(long number, pid_t process, Buffers buffers, const std::optional<Nameplate>& plate)
      : number_(number), process_(process), rest_(buffers), plate_(plate) {}

  [[nodiscard]] Way way() const { return number_ == SYS_process_vm_readv ? Way::in : Way::out; }

  /// Goes on from where the last call stopped. Returns as read and write do.
  ssize_t transfer(char* ordinary, std::size_t bytes) {
    std::size_t done = 0;
    while (done < bytes && !rest_.empty()) {
      const std::size_t wanted = std::min(bytes - done, rest_.front().iov_len - skip_);
      const ssize_t moved =
          wanted == 0 ? 0 : move(ordinary + done, word(rest_.front().iov_base) + skip_, wanted);
      if (moved < 0) return done > 0 ? static_cast<ssize_t>(done) : moved;
      done += static_cast<std::size_t>(moved);
      skip_ += static_cast<std::size_t>(moved);
      if (static_cast<std::size_t>(moved) != wanted) break;
      if (skip_ != rest_.front().iov_len) continue;
      rest_ = rest_.subspan(1);
      skip_ = 0;
    }
    return static_cast<ssize_t>(done);
  }

  /// The same for a list, none of which lies in the block.
  ssize_t transfer(Buffers buffers) {
    ssize_t done = 0;
    for (const iovec& buffer : buffers) {
      const ssize_t moved = transfer(static_cast<char*>(buffer.iov_base), buffer.iov_len);
      if (moved < 0) return done > 0 ? done : moved;
      done += moved;
      if (static_cast<std::size_t>(moved) != buffer.iov_len) break;
    }
    return done;
  }

  void finish() const {
    if (block_ && way() == Way::out) block_->save();
  }

 private:
  ssize_t move(char* ordinary, std::uintptr_t address, std::size_t bytes) {
    const std::uint64_t offset = address - block_address;
    if (!plate_ || offset >= plate_->block_bytes) return by_kernel(ordinary, address, bytes);
    bytes = std::min(bytes, plate_->block_bytes - offset);
    const std::size_t done = way() == Way::in ? read_in_time(*plate_, ordinary, address, bytes) : 0;
    if (done < bytes)
      (block_ ? *block_ : block_.emplace(*plate_, process_))
          .copy(way(), ordinary + done, address + done, bytes - done);
    return static_cast<ssize_t>(bytes);
  }

  /// How many bytes it got that the other process could have loaded itself. The node takes pages back before
  /// it raises the deadline, so the deadline is read first and the clock last.
  std::size_t read_in_time(const Nameplate& plate, char* ordinary, std::uintptr_t address,
                           std::size_t bytes) const {
    const Time deadline = plate.deadline(process_).value_or(Time{});
    if (boot_time() >= deadline) return 0;
    const ssize_t moved = by_kernel(ordinary, address, bytes);
    // Absent pages read as zeros once both the process and its node have gone.
    return moved > 0 && plate.deadline(process_) && boot_time() < deadline ? static_cast<std::size_t>(moved)
                                                                           : 0;
  }

  ssize_t by_kernel(char* ordinary, std::uintptr_t address, std::size_t bytes) const {
    const iovec here{ordinary, bytes};
    const iovec there{at<void>(address), bytes};
    return unchecked_syscall(number_, {static_cast<unsigned>(process_), word(&here), 1, word(&there), 1});
  }

  long number_;
  pid_t process_;
  Buffers rest_;
  std::size_t skip_ = 0;  ///< Of the first of them.
  std::optional<Nameplate> plate_;
  std::optional<TheirBlock> block_;
};

}  // namespace

long copy_between_processes(long number, const Arguments& arguments) {
  const auto [pid, own_list, own_count, their_list, their_count, flags] = arguments;
  if (own_list == 0 || their_list == 0 || own_count > IOV_MAX || their_count > IOV_MAX || flags != 0)
    return unchecked_syscall(number, arguments);
  const Buffers own{at<const iovec>(own_list), own_count};
  const Buffers theirs{at<const iovec>(their_list), their_count};
  const auto process = static_cast<pid_t>(pid);
  const auto plate = std::ranges::any_of(theirs, may_be_in_a_block) ? Nameplate::of(process) : std::nullopt;
  if (!plate && !in_block(own)) return unchecked_syscall(number, arguments);

  const Uncancellable whole;
  OtherProcess other{number, process, theirs, plate};
  const auto piece_by_piece = [&](char* piece, std::size_t bytes, off_t) {
    return other.transfer(piece, bytes);
  };
  const ssize_t result = in_block(own) ? bounce({other.way()}, own, piece_by_piece) : other.transfer(own);
  if (result > 0) other.finish();
  return result;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" {

ssize_t process_vm_readv(pid_t process, const iovec* own, unsigned long own_count, const iovec* theirs,
                         unsigned long their_count, unsigned long flags) noexcept {
  return copy_between_processes(SYS_process_vm_readv, {static_cast<unsigned>(process), word(own), own_count,
                                                       word(theirs), their_count, flags});
}

ssize_t process_vm_writev(pid_t process, const iovec* own, unsigned long own_count, const iovec* theirs,
                          unsigned long their_count, unsigned long flags) noexcept {
  return copy_between_processes(SYS_process_vm_writev, {static_cast<unsigned>(process), word(own), own_count,
                                                        word(theirs), their_count, flags});
}

}  // extern "C"
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

}  // namespace fdsm
