// The C API's explicit reads, writes and atomics.
#include "arrays/connected.h"
#include "client/attachment.h"
#include "client/call_site.h"
#include "client/connection/caller.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

using Kind = Request::Kind;
constexpr std::size_t word_size = sizeof(std::uint64_t);

/// The part of a range of bytes that lies in one page.
struct Piece {
  PageId page{};
  std::uint16_t offset = 0;
  std::uint32_t length = 0;
  std::size_t from_start = 0;
};

struct Range {
  std::uint64_t offset = 0;
  std::size_t bytes = 0;

  [[nodiscard]] std::size_t pages() const {
    return bytes == 0 ? 0 : (offset + bytes - 1) / page_size - offset / page_size + 1;
  }

  [[nodiscard]] PageRun run() const { return {PageId{offset / page_size}, pages()}; }

  /// If so, a call's first pages would change the bytes that its later ones are to copy. In the range itself,
  /// each page only takes its own.
  [[nodiscard]] bool overlaps(const void* buffer) const {
    return reinterpret_cast<std::uintptr_t>(buffer) != block_address + offset &&
           overlaps_offsets(buffer, bytes, offset, offset + bytes);
  }

  [[nodiscard]] Piece piece(std::size_t index) const {
    const std::uint64_t page = offset / page_size + index;
    const std::uint64_t start = std::max(offset, page * page_size);
    const std::uint64_t end = std::min(offset + bytes, (page + 1) * page_size);
    return {PageId{page}, static_cast<std::uint16_t>(start % page_size),
            static_cast<std::uint32_t>(end - start), start - offset};
  }
};

[[gnu::cold]] int outside(const Attachment& self, Range range) {
  return fail(Outcome::invalid, std::to_string(range.bytes) + " bytes at offset " +
                                    std::to_string(range.offset) + " do not fit in the block, which has " +
                                    std::to_string(self.size()));
}

/// Runs `body(attachment)` if the range lies in the block.
template <class Body>
int with_range(fdsm_t* dsm, Range range, Body&& body) {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    if (range.offset > self.size() || range.bytes > self.size() - range.offset) return outside(self, range);
    return body(self);
  });
}

/// Runs `body(attachment, piece)` if there is an aligned word at `offset`.
template <class Body>
int with_word(fdsm_t* dsm, std::uint64_t offset, Body&& body) {
  const Range range{offset, word_size};
  return with_range(dsm, range, [&](Attachment& self) -> int {
    if (offset % word_size != 0) {
      return fail(Outcome::invalid, "offset " + std::to_string(offset) + " is not a multiple of 8");
    }
    return body(self, range.piece(0));
  });
}

/// Runs `look()`, again if cells may have moved meanwhile. Refuses a range in a view whose cells have.
template <class Look>
int look_in_place(Attachment& self, Range range, Look&& look) {
  if (const Arrangement all = self.views.oldest(); !self.views.outdated(all)) {
    const int code = look();
    if (code != FDSM_OK || !self.views.outdated(all)) return code;
  }
  const Caller::Whole whole{*self.link, self.timeout()};
  for (;;) {
    const auto arrangement = self.views.check(range.run());
    if (!arrangement) return arrays::report(arrangement.error());
    const int code = look();
    if (code != FDSM_OK || !self.views.outdated(*arrangement)) return code;
  }
}

/// Runs `change(arrangement)`, again if the node has refused it for that. Refuses as above.
template <class Change>
Outcome change_in_place(Attachment& self, Range range, Change&& change) {
  for (;;) {
    const auto arrangement = self.views.check(range.run());
    if (!arrangement) return static_cast<Outcome>(arrays::report(arrangement.error()));
    const Outcome outcome = change(*arrangement);
    if (outcome != Outcome::invalid || !self.views.outdated(*arrangement)) return outcome;
  }
}

// Nothing reaches the caller's buffer before it is known to be good: the buffer may lie in the block.
bool read_cached(const NodeLink& link, const Piece& piece, std::byte* to) {
  if (std::uint64_t word = 0; piece.length == word_size) {
    if (!link.read_cached(piece.page, piece.offset, &word, word_size)) return false;
    std::memcpy(to, &word, word_size);
    return true;
  }
  PageBytes bytes;  // NOLINT(*-member-init): filled next.
  if (!link.read_cached(piece.page, piece.offset, bytes.data(), piece.length)) return false;
  std::memcpy(to, bytes.data(), piece.length);
  return true;
}

[[gnu::noinline]] int read_pages(Attachment& self, Range range, std::byte* to) {
  Outcome failed = Outcome::ok;
  const Outcome stopped = Caller{*self.link, self.timeout()}.many(
      range.pages(), Caller::Pool::common,
      [&](std::size_t index) {
        const Piece piece = range.piece(index);
        return !read_cached(*self.link, piece, to + piece.from_start);
      },
      [&](std::size_t index, Channel::Payload&) {
        const Piece piece = range.piece(index);
        return Request{
            .kind = Kind::read, .offset = piece.offset, .length = piece.length, .page = piece.page};
      },
      [&](std::size_t index, Kind, const Reply& reply, const Channel::Payload& payload) {
        const Piece piece = range.piece(index);
        if (reply.outcome == Outcome::ok) {
          std::memcpy(to + piece.from_start, payload.data(), piece.length);
        } else {
          failed = reply.outcome;
        }
        return failed == Outcome::ok;
      });
  return raw(failed != Outcome::ok ? failed : stopped);
}

int write_pages(Attachment& self, Range range, const std::byte* from) {
  bool some_effect = false;
  std::optional<std::uint64_t> last_restore;
  const Caller::Whole whole{*self.link, self.timeout()};
  Confirmation confirmation;
  std::vector<bool> written(range.pages());
  const Outcome outcome = change_in_place(self, range, [&](Arrangement arrangement) {
    Outcome failed = Outcome::ok;
    const Outcome stopped = Caller{*self.link, {}}.many(
        range.pages(), range.pages() == 1 ? Caller::Pool::all : Caller::Pool::common,
        [&](std::size_t index) { return !written[index]; },
        [&](std::size_t index, Channel::Payload& payload) {
          const Piece piece = range.piece(index);
          std::memcpy(payload.data(), from + piece.from_start, piece.length);
          return Request{.kind = Kind::modify,
                         .variety = raw(Operation::Kind::write),
                         .offset = piece.offset,
                         .length = piece.length,
                         .page = piece.page,
                         .arrangement = arrangement};
        },
        [&](std::size_t index, Kind, const Reply& reply, const Channel::Payload&) {
          if (reply.outcome == Outcome::ok || reply.outcome == Outcome::unknown) some_effect = true;
          written[index] = reply.outcome == Outcome::ok;
          if (reply.outcome != Outcome::ok) {
            // A page whose write may have landed must not be written again.
            if (failed != Outcome::unknown || reply.outcome != Outcome::invalid) failed = reply.outcome;
          } else if (std::exchange(last_restore, reply.value).value_or(reply.value) != reply.value) {
            fail(failed = Outcome::unknown, "a restore has overtaken this write, and may have undone a part");
          }
          return failed == Outcome::ok;
        });
    return failed != Outcome::ok ? failed : stopped;
  });
  // The other codes all promise that nothing happened.
  if (outcome == Outcome::ok || outcome == Outcome::unknown || !some_effect)
    return confirmation.end_with(raw(outcome));
  return fail(Outcome::unknown, std::string(last_error()) + "; some pages may have been written");
}

int apply_atomic(fdsm_t* dsm, std::uint64_t offset, Operation::Kind kind, std::uint64_t operand,
                 std::uint64_t desired, std::uint64_t* before) {
  return with_word(dsm, offset, [&](Attachment& self, const Piece& word) -> int {
    const Caller::Whole whole{*self.link, self.timeout()};
    Confirmation confirmation;
    return confirmation.end_with(raw(change_in_place(self, {offset, word_size}, [&](Arrangement arrangement) {
      const Reply reply = Caller{*self.link, {}}.one([&](Channel::Payload& payload) {
        std::memcpy(payload.data(), &desired, word_size);
        return Request{.kind = Kind::modify,
                       .variety = raw(kind),
                       .offset = word.offset,
                       .length = word.length,
                       .page = word.page,
                       .value = operand,
                       .arrangement = arrangement};
      });
      if (reply.outcome == Outcome::ok && before != nullptr) *before = reply.value;
      return reply.outcome;
    })));
  });
}

int wait_at_least(Attachment& self, const Piece& word, std::uint64_t value, bool is_signed) {
  call::Wait wait{.page = word.page, .offset = word.offset, .value = value, .is_signed = is_signed};
  // The last of its neighbours to arrive finds all their words ready. Its node must still hear of the
  // round, or it would not send them what they are waiting for.
  const auto now = self.link->peek(word.page, word.offset);
  const Caller::Whole whole{*self.link, self.timeout()};
  const auto over = [&]() -> int {
    if (const Direct::Turn direct = self.direct()) direct->leave();
    return FDSM_OK;
  };
  if (now && wait.ends_at(*now) && (*now != value || self.last_awaited == value)) return over();
  wait.site = call_site();
  const bool first = self.last_awaited.exchange(value) != value;
  if (const Direct::Turn direct = self.direct(); direct && direct->wait(wait)) return FDSM_OK;
  if (first) self.link->about_to_meet();
  const Outcome outcome = Caller{*self.link, {}}
                              .ask({.kind = Kind::wait,
                                    .variety = static_cast<std::uint8_t>(is_signed),
                                    .offset = word.offset,
                                    .length = wait.site,
                                    .page = word.page,
                                    .value = value})
                              .outcome;
  return outcome == Outcome::ok ? over() : raw(outcome);
}

int wait_for_word(fdsm_t* dsm, std::uint64_t offset, std::uint64_t value, bool is_signed) {
  return with_word(dsm, offset, [&](Attachment& self, const Piece& word) -> int {
    return look_in_place(self, {offset, word_size}, [&] {
      return wait_at_least(self, word, value, is_signed || self.views.has_signed_words(word.page));
    });
  });
}

}  // namespace
}  // namespace fdsm

using namespace fdsm;

int fdsm_read(fdsm_t* dsm, uint64_t offset, void* to, size_t bytes) {
  const Range range{offset, bytes};
  return with_range(dsm, range, [&](Attachment& self) -> int {
    if (to == nullptr && bytes != 0) return fail(Outcome::invalid, "the buffer is NULL");
    if (const int code = check_loaded(self); code != FDSM_OK) return code;
    auto* const buffer = static_cast<std::byte*>(to);
    const auto read_into = [&](std::byte* place) {
      return look_in_place(self, range, [&]() -> int {
        if (range.pages() == 1 && read_cached(*self.link, range.piece(0), place)) return FDSM_OK;
        return read_pages(self, range, place);
      });
    };
    if (!range.overlaps(buffer)) return read_into(buffer);
    std::vector<std::byte> aside(bytes);
    const int code = read_into(aside.data());
    if (code == FDSM_OK) std::ranges::copy(aside, buffer);
    return code;
  });
}

int fdsm_write(fdsm_t* dsm, uint64_t offset, const void* from, size_t bytes) {
  const Range range{offset, bytes};
  return with_range(dsm, range, [&](Attachment& self) {
    if (from == nullptr && bytes != 0) return fail(Outcome::invalid, "the buffer is NULL");
    // Even a write of nothing acknowledges earlier stores.
    if (bytes == 0) return fdsm_sync(dsm);
    const auto* const buffer = static_cast<const std::byte*>(from);
    if (!range.overlaps(buffer)) return write_pages(self, range, buffer);
    return write_pages(self, range, std::vector<std::byte>(buffer, buffer + bytes).data());
  });
}

int fdsm_fetch_add(fdsm_t* dsm, uint64_t offset, uint64_t delta, uint64_t* before) {
  return apply_atomic(dsm, offset, Operation::Kind::fetch_add, delta, 0, before);
}

int fdsm_compare_swap(fdsm_t* dsm, uint64_t offset, uint64_t expected, uint64_t desired, uint64_t* before) {
  return apply_atomic(dsm, offset, Operation::Kind::compare_write, expected, desired, before);
}

int fdsm_wait_at_least(fdsm_t* dsm, uint64_t offset, uint64_t value) {
  return wait_for_word(dsm, offset, value, false);
}

int fdsm_wait_at_least_signed(fdsm_t* dsm, uint64_t offset, int64_t value) {
  return wait_for_word(dsm, offset, value, true);
}

int fdsm_prefetch(fdsm_t* dsm, uint64_t offset, size_t bytes, int for_writing) {
  const Range range{offset, bytes};
  return with_range(dsm, range, [&](Attachment& self) -> int {
    Caller caller{*self.link, {}};
    if (const Outcome standing = caller.standing(); standing != Outcome::ok) return raw(standing);
    const Access wanted = for_writing != 0 ? Access::write : Access::read;
    std::uint64_t first = offset / page_size;
    const std::uint64_t end = first + range.pages();
    const Direct::Turn direct = self.direct();
    const auto is_ready = [&](PageId page) {
      const PageState::Value state = self.link->table().state(page);
      return PageState::access(state) >= wanted || state == PageState::gated ||
             (wanted == Access::read && direct && direct->imports(page));
    };
    while (first < end && is_ready(PageId{first})) ++first;
    if (first < end) {
      caller.hint(
          {.kind = Kind::prefetch, .variety = raw(wanted), .page = PageId{first}, .value = end - first});
    }
    return FDSM_OK;
  });
}
