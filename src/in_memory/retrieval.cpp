#include "in_memory/retrieval.h"

#include "core/planted.h"

namespace fdsm {

void Retrieval::start(const Find& find, std::span<const std::uint32_t> ranks) {
  stop();
  const auto nearness = [&](NodeId node) {
    return std::pair{node == context_.self.node, context_.same_machine(node)};
  };
  for (const std::uint32_t rank : ranks) {
    const Source& source = find.sources.at(rank);
    if (source.count == 0) continue;
    Wanted& wanted = wanted_.emplace_back(Portion{find.checkpoint, rank, source.pieces});
    std::ranges::copy(std::span{source.holders}.first(source.count), std::back_inserter(wanted.holders));
    std::ranges::stable_sort(wanted.holders, {}, nearness);
  }
}

void Retrieval::stop() {
  wanted_.clear();
  transfer_.reset();
  coming_.clear();
  pieces_.clear();
  failed_ = false;
}

void Retrieval::try_next_holder() {
  Wanted& wanted = wanted_.front();
  if (wanted.holders.empty()) {
    stop();
    failed_ = !planted("lost-portion-passed-over");
    return;
  }
  transfer_.emplace(context_, wanted.holders.back(), wanted.portion.pieces);
  wanted.holders.pop_back();
  coming_.assign(wanted.portion.pieces, {});
}

bool Retrieval::advance() {
  while (!wanted_.empty()) {
    const Portion& portion = wanted_.front().portion;
    const auto ask = [&](std::uint32_t index) {
      links_.post(transfer_->other(), msg::Withdraw{{portion.of.id, portion.rank, index}});
      return true;
    };
    if (!transfer_ || !transfer_->advance(context_, links_, ask)) {
      try_next_holder();
    } else if (transfer_->done()) {
      std::ranges::move(coming_, std::back_inserter(pieces_));
      transfer_.reset();
      wanted_.pop_front();
    } else {
      return true;
    }
  }
  return false;
}

void Retrieval::on(Peer from, msg::Withdrawn answer) {
  if (!transfer_ || transfer_->other() != from.node) return;
  const Portion& portion = wanted_.front().portion;
  const std::uint32_t index = answer.piece.index;
  if (answer.piece != PieceId{portion.of.id, portion.rank, index} || !transfer_->settle(context_, index))
    return;
  Piece piece{std::move(answer.extent), answer.checksum};
  if (answer.missing || !piece.sound()) return transfer_.reset();
  // This node may have taken the place of one that held it.
  if (piece.memory() <= depot_.room()) depot_.add(portion, context_.self.node, index, piece);
  coming_[index] = std::move(piece);
}

std::optional<std::vector<Piece>> Retrieval::take() {
  coming_.clear();
  return failed_ ? std::nullopt : std::optional{std::exchange(pieces_, {})};
}

}  // namespace fdsm
