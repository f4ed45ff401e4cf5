// The C API's barriers, reductions and broadcasts. Long ones go in pieces, a meeting for each.
#include <bit>
#include <utility>

#include "arrays/array.h"
#include "client/attachment.h"
#include "client/call_site.h"
#include "client/open_call.h"
#include "collective/elements.h"

namespace fdsm {
namespace {

static_assert(raw(Element::int8) == FDSM_INT8 && raw(Element::complex128) == FDSM_COMPLEX128);
static_assert(raw(Reduction::sum) == FDSM_SUM && raw(Reduction::max) == FDSM_MAX);

constexpr std::size_t largest_piece = std::size_t{128} << 10;
/// Of one message. Where ranks are scattered over the nodes, a floating-point sum may have to bring each
/// one's piece all the way up the tree.
constexpr std::size_t most_in_pieces = std::size_t{8} << 20;

std::size_t piece_bytes(const Purpose& purpose, std::size_t ranks) {
  return order_matters(purpose) ? std::min(largest_piece, std::bit_floor(most_in_pieces / ranks))
                                : largest_piece;
}

int carry_pieces(Attachment& self, OpenCall& call, std::span<std::byte> data, std::uint32_t site) {
  const Purpose& whole = call.purpose;
  const bool broadcasts = whole.kind == Purpose::Kind::broadcast;
  const bool is_root = broadcasts && std::cmp_equal(whole.root, self.place->rank);
  const std::size_t step = piece_bytes(whole, static_cast<std::size_t>(self.place->ranks));
  do {
    const std::span rest = data.subspan(call.pieces_done * step);
    const std::span piece = rest.first(std::min(step, rest.size()));
    call::Barrier meeting{.purpose = whole, .site = site};
    meeting.purpose.part = static_cast<std::uint32_t>(call.pieces_done);
    meeting.purpose.bytes = static_cast<std::uint32_t>(piece.size());
    if (!broadcasts || is_root) meeting.values.assign(piece.begin(), piece.end());
    const Answer answer = self.meet(std::move(meeting));
    if (answer.outcome != Outcome::ok) return raw(answer.outcome);
    call.begun = true;
    if (!piece.empty() && !is_root) {
      const std::vector<std::byte>& values = std::get<Combined>(answer.report).values;
      std::copy_n(values.begin(), std::min(values.size(), piece.size()), piece.begin());
    }
  } while (++call.pieces_done * step < data.size());
  return FDSM_OK;
}

int carry(Attachment& self, const Purpose& whole, std::span<std::byte> data) {
  const auto body = [&, site = call_site()](OpenCall& call) { return carry_pieces(self, call, data, site); };
  return OpenCall::make(self, whole, std::cref(body));
}

}  // namespace
}  // namespace fdsm

using namespace fdsm;

int fdsm_barrier(fdsm_t* dsm) {
  const std::uint32_t site = call_site();
  return as_one_call(dsm, [&](Attachment& self) {
    return OpenCall::make(self, {}, [&](OpenCall&) -> int { return raw(self.meet({.site = site}).outcome); });
  });
}

int fdsm_allreduce(fdsm_t* dsm, void* values, size_t count, int type, int op) {
  return as_one_call(dsm, [&](Attachment& self) {
    if (values == nullptr && count != 0) return given_null("fdsm_allreduce");
    const arrays::ElementType* element = arrays::element_type(type);
    if (element == nullptr) return fail(Outcome::invalid, std::to_string(type) + " is no element type");
    if (op < FDSM_SUM || op > FDSM_MAX)
      return fail(Outcome::invalid, std::to_string(op) + " is not FDSM_SUM, FDSM_MIN or FDSM_MAX");
    if (element->kind == 'c' && op != FDSM_SUM)
      return fail(Outcome::invalid, "complex numbers have no minimum or maximum");
    if (count > PTRDIFF_MAX / element->bytes)
      return fail(Outcome::invalid, "no memory holds " + std::to_string(count) + " elements");
    return carry(self,
                 {.kind = Purpose::Kind::allreduce,
                  .element = static_cast<Element>(type),
                  .reduction = static_cast<Reduction>(op),
                  .argument = count},
                 {static_cast<std::byte*>(values), count * element->bytes});
  });
}

int fdsm_broadcast(fdsm_t* dsm, void* data, size_t bytes, int root) {
  return as_one_call(dsm, [&](Attachment& self) {
    if (data == nullptr && bytes != 0) return given_null("fdsm_broadcast");
    if (root < 0 || root >= self.place->ranks) {
      return fail(Outcome::invalid, "the root must be a rank from 0 to " +
                                        std::to_string(self.place->ranks - 1) + ", not " +
                                        std::to_string(root));
    }
    if (bytes > PTRDIFF_MAX)
      return fail(Outcome::invalid, "no memory holds " + std::to_string(bytes) + " bytes");
    return carry(
        self, {.kind = Purpose::Kind::broadcast, .root = static_cast<std::uint32_t>(root), .argument = bytes},
        {static_cast<std::byte*>(data), bytes});
  });
}
