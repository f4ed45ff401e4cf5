#include "packing/packer.h"

#include <lz4.h>

#include <cstring>
#include <utility>

#include "packing/residues.h"

namespace fdsm {
namespace {

/// LZ4 skips ahead this fast where it finds no repeats, so that noise costs it little more than a copy.
constexpr int acceleration = 16;

std::span<const std::byte> without_trailing_zeros(std::span<const std::byte> bytes) {
  constexpr std::array<std::byte, 32> zeros{};
  while (!bytes.empty() && std::memcmp(bytes.last(zeros.size()).data(), zeros.data(), zeros.size()) == 0) {
    bytes = bytes.first(bytes.size() - zeros.size());
  }
  return bytes;
}

}  // namespace

/// Clearing the whole of a new state would cost as much as packing the page.
struct Packer::Lz4State {
  LZ4_stream_t stream{};
};

Packer::Packer() = default;
Packer::~Packer() = default;

void Packer::add(ExtentPage page, const PageBytes* bytes, std::span<const Receipt> receipts) {
  if (!receipts.empty())
    extent_.receipts.push_back(
        {static_cast<std::uint32_t>(pages().size()), {receipts.begin(), receipts.end()}});
  if (bytes != nullptr) pack(*bytes, page);
  used_ += page.size;
  extent_.pages.push_back(page);
}

Extent Packer::take() {
  Extent taken{extent_.pages, std::exchange(extent_.receipts, {}),
               SharedSpan::copy_of({room_.data(), std::exchange(used_, 0)})};
  extent_.pages.clear();
  return taken;
}

Extent Packer::pack(const PageVersion& subject, const Body& body) {
  add({subject.page, subject.version}, body.bytes.get(), body.receipts);
  return take();
}

void Packer::pack(const PageBytes& bytes, ExtentPage& page) {
  const auto plain = without_trailing_zeros(bytes);
  if (plain.empty()) return;
  if (!lz4_) lz4_ = std::make_unique<Lz4State>();
  if (room_.size() < used_ + residues_room) room_.resize(used_ + residues_room);
  std::byte* const room = &room_[used_];

  LZ4_resetStream_fast(&lz4_->stream);
  auto size = static_cast<std::size_t>(LZ4_compress_fast_continue(
      &lz4_->stream, reinterpret_cast<const char*>(plain.data()), reinterpret_cast<char*>(room),
      static_cast<int>(plain.size()), LZ4_COMPRESSBOUND(page_size), acceleration));
  Packing packing = Packing::lz4;
  const auto prefer = [&](Packing other, std::span<const std::byte> form) {
    packing = other;
    size = form.size();
    std::memcpy(room, form.data(), size);
  };
  if (size == 0 || size >= plain.size()) prefer(Packing::plain, plain);
  if (size > 2 * residue_lengths_size) {
    std::array<std::byte, residues_room> residues;  // NOLINT(*-member-init)
    const std::size_t length = pack_residues(bytes, residues);
    if (length < size) prefer(Packing::residues, {residues.data(), length});
  }
  page.packing = packing;
  page.size = static_cast<std::uint16_t>(size);
}

std::optional<SharedBytes> unpack(Packing packing, std::span<const std::byte> packed) {
  if (packed.size() > page_size) return std::nullopt;
  if (packed.empty()) return SharedBytes{};
  auto page = std::make_shared_for_overwrite<PageBytes>();
  if (packing == Packing::residues)
    return unpack_residues(packed, *page) ? std::optional<SharedBytes>{page} : std::nullopt;
  auto length = static_cast<int>(packed.size());
  if (packing == Packing::plain) {
    std::memcpy(page->data(), packed.data(), packed.size());
  } else {
    length = LZ4_decompress_safe(reinterpret_cast<const char*>(packed.data()),
                                 reinterpret_cast<char*>(page->data()), length, page_size);
    if (length < 0) return std::nullopt;
  }
  std::fill(page->begin() + length, page->end(), std::byte{0});
  return page;
}

std::optional<Body> unpack(Packing packing, std::span<const std::byte> packed,
                           std::span<const Receipt> receipts) {
  auto bytes = unpack(packing, packed);
  if (!bytes) return std::nullopt;
  return Body{std::move(*bytes), {receipts.begin(), receipts.end()}};
}

}  // namespace fdsm
