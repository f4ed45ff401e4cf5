#include "in_memory/depot.h"

#include <xxhash.h>

#include "core/planted.h"

namespace fdsm {
namespace {

std::uint64_t checksum_of(const Extent& extent) {
  std::uint64_t table = 0;
  for (const ExtentPage& page : extent.pages)
    table = scramble(table + (raw(page.page) << 24 | std::uint64_t{page.size} << 8 | raw(page.packing)) + 1);
  return XXH3_64bits(extent.bytes.data.get(), extent.bytes.size) ^ table;
}

}  // namespace

Piece Piece::of(Extent extent) {
  const std::uint64_t checksum = checksum_of(extent);
  return {std::move(extent), checksum};
}

bool Piece::sound() const { return planted("piece-unchecked") || checksum_of(extent) == checksum; }

std::size_t Piece::memory() const {
  return 2 * sizeof(Piece) + extent.pages.size() * sizeof(ExtentPage) + extent.bytes.size;
}

// Programs' pages come first.
std::size_t Depot::limit() const {
  const std::uint64_t most = context_.resident_limit;
  const std::uint64_t used = context_.counters.resident_pages + context_.counters.snapshots;
  return page_size * std::min(most / 2, most - std::min(most, used));
}

void Depot::drop_if(const std::function<bool(const Portion&)>& unwanted) {
  std::erase_if(held_, [&](const auto& entry) {
    const bool goes = unwanted(entry.second.portion);
    if (goes) bytes_ -= entry.second.bytes;
    return goes;
  });
  context_.counters.memory_held = bytes_ / page_size;
}

bool Depot::make_way(MemoryId next, MemoryId kept) {
  if (next <= newest_) return next == newest_;
  newest_ = next;
  given_up_.clear();
  drop_if([&](const Portion& portion) { return planted("last-whole-one-dropped") || portion.of.id != kept; });
  return true;
}

void Depot::add(const Portion& portion, NodeId maker, std::uint32_t index, const Piece& piece) {
  Held& held = held_.try_emplace({portion.of.id, portion.rank}, portion, maker).first->second;
  const std::size_t bytes = piece.memory();
  if (!held.pieces.try_emplace(index, piece).second) return;
  held.bytes += bytes;
  context_.counters.memory_held = (bytes_ += bytes) / page_size;
}

const Piece* Depot::find(PieceId piece) const {
  const auto held = held_.find({piece.checkpoint, piece.rank});
  if (held == held_.end()) return nullptr;
  const auto found = held->second.pieces.find(piece.index);
  return found != held->second.pieces.end() ? &found->second : nullptr;
}

void Depot::on(Peer from, msg::Deposit deposit) {
  const Portion& portion = deposit.portion;
  // A restore may be choosing among those that are here.
  if (deposit.attempt <= context_.era.ended || deposit.index >= portion.pieces)
    return void(++context_.counters.messages_refused);
  const PieceId id{portion.of.id, portion.rank, deposit.index};
  const Piece piece{std::move(deposit.extent), deposit.checksum};
  const bool takes = make_way(portion.of.id, deposit.kept) && !given_up_.contains(portion.rank) &&
                     (piece.memory() <= room() || find(id) != nullptr);
  if (takes) add(portion, from.node, deposit.index, piece);
  if (!takes && portion.of.id == newest_) {
    given_up_.insert(id.rank);
    drop_if([&](const Portion& held) { return held.of.id == id.checkpoint && held.rank == id.rank; });
  }
  links_.post(from.node, msg::Deposited{id, !takes});
}

void Depot::on(Peer from, const msg::Census& census) {
  msg::Holding holding{census.nonce};
  for (const auto& [key, held] : held_) {
    if (held.pieces.size() == held.portion.pieces) holding.portions.push_back(held.portion);
  }
  links_.post(from.node, std::move(holding));
}

void Depot::on(Peer from, const msg::Withdraw& withdraw) {
  const Piece* piece = find(withdraw.piece);
  links_.post(from.node, piece != nullptr
                             ? msg::Withdrawn{withdraw.piece, false, piece->extent, piece->checksum}
                             : msg::Withdrawn{withdraw.piece, true});
}

void Depot::drop_for_room() {
  for (const auto& [key, held] : held_) {
    if (key.first == newest_) given_up_.insert(key.second);
    if (!planted("drop-goes-untold")) links_.post(held.maker, msg::Deposited{{key.first, key.second}, true});
  }
  drop_if([](const Portion&) { return true; });
  if (std::exchange(warned_after_, context_.era.ended) == context_.era.ended) return;
  context_.ports.programs.note(
      Severity::warning,
      "pages have left no room for the memory checkpoints that this node held; give the nodes more --memory");
}

void Depot::tick() {
  if (held_.empty()) return;
  drop_if([&](const Portion& portion) {
    return context_.era.exclusive % 2 == 0 ||
           (!planted("base-unchecked") && portion.of.base < context_.era.checkpoint);
  });
  if (bytes_ > limit()) drop_for_room();
}

}  // namespace fdsm
