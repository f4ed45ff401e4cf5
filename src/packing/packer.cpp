#include "packing/packer.h"

#include <lz4.h>

#include <cstring>
#include <utility>

#include "packing/residues.h"

namespace fdsm {
namespace {

/// LZ4 skips ahead this fast where it finds no repeats, so that noise costs it little more than a copy.
constexpr int acceleration = 16;
/// LZ4 takes five times as long as wide residues. Where it has gained nothing on them, it passes over so many
/// of the extent's next pages.
constexpr int lz4_rest = 15;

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
  std::array<char, LZ4_COMPRESSBOUND(page_size)> room{};

  std::span<const std::byte> pack(std::span<const std::byte> plain) {
    LZ4_resetStream_fast(&stream);
    const int size = LZ4_compress_fast_continue(&stream, reinterpret_cast<const char*>(plain.data()),
                                                room.data(), static_cast<int>(plain.size()),
                                                LZ4_COMPRESSBOUND(page_size), acceleration);
    return std::as_bytes(std::span{room}).first(static_cast<std::size_t>(size));
  }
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
  lz4_rests_ = 0;
  return taken;
}

Extent Packer::pack(const PageVersion& subject, const Body& body) {
  add({subject.page, subject.version}, body.bytes.get(), body.receipts);
  return take();
}

void Packer::pack(const PageBytes& bytes, ExtentPage& page) {
  const auto plain = without_trailing_zeros(bytes);
  if (plain.empty()) return;
  if (room_.size() < used_ + residues_room) room_.resize(used_ + residues_room);
  const auto room = std::span{room_}.subspan(used_).first<residues_room>();
  const auto choose = [&](Packing packing, std::span<const std::byte> form) {
    page.packing = packing;
    page.size = static_cast<std::uint16_t>(form.size());
    if (form.data() != room.data()) std::memcpy(room.data(), form.data(), form.size());
  };

  constexpr std::size_t short_page = 2 * residue_lengths_size;
  const std::size_t residues = plain.size() > short_page ? pack_residues(bytes, room) : residues_room;
  residues < plain.size() ? choose(Packing::residues, room.first(residues)) : choose(Packing::plain, plain);
  const bool smooth = page.packing == Packing::residues && residues > short_page;
  if (smooth && lz4_rests_ > 0) return void(--lz4_rests_);

  if (!lz4_) lz4_ = std::make_unique<Lz4State>();
  const auto repeats = lz4_->pack(plain);
  if (smooth && repeats.size() > residues - residues / 16) lz4_rests_ = lz4_rest;
  if (!repeats.empty() && repeats.size() < page.size) choose(Packing::lz4, repeats);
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
