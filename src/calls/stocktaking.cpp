#include "calls/stocktaking.h"

#include "core/planted.h"

namespace fdsm {

static_assert(Layout::most_shard_pages <= 8 * page_size, "a shard's bits must fit in a page");

Stocktaking::Stocktaking(Context& context, Links& links, Directory& directory, Finder& finder,
                         Tenancies& tenancies, const Keeper& keeper, const Coherence& coherence)
    : context_(context),
      links_(links),
      directory_(directory),
      finder_(finder),
      tenancies_(tenancies),
      keeper_(keeper),
      coherence_(coherence) {
  directory.follow([this](ShardId shard) {
    for (const auto& [call, question] : questions_) {
      if (question.message.shard == shard) links_.post(directory_.view(shard).steward.node, question.message);
    }
  });
}

void Stocktaking::start(CallId call, const call::Stocktake& stocktake) {
  // A count would repeat after a restart, and could then match an answer from before the call.
  const msg::Stocktake message{stocktake.shard, context_.random()};
  questions_[call] = {message, context_.now};
  const View& view = directory_.view(stocktake.shard);
  links_.post(view.generation != Generation{} ? view.steward.node : view.seats[0].node, message);
}

void Stocktaking::tick() {
  for (auto& [call, question] : questions_) {
    if (context_.now - question.asked_at < context_.lease_over(6)) continue;
    question.asked_at = context_.now;
    for (const Seat& seat : directory_.view(question.message.shard).seats)
      links_.post(seat.node, question.message);
    finder_.seek(question.message.shard);
  }
}

void Stocktaking::on(Peer /*from*/, const msg::Stock& stock) {
  const auto asked = std::ranges::find_if(
      questions_, [&](const auto& entry) { return entry.second.message.nonce == stock.nonce; });
  if (asked == questions_.end()) return;
  finished_.emplace_back(asked->first, Answer{.bytes = stock.pages});
  questions_.erase(asked);
}

void Stocktaking::on(Peer from, const msg::Stocktake& question) {
  const View& view = directory_.view(question.shard);
  // Without its lease, a steward may have been replaced, and would miss all that was written since.
  const bool speaks = view.steward == context_.self &&
                      tenancies_.in(question.shard, view.generation) != nullptr &&
                      (planted("stocktake-without-lease") || tenancies_.leased(question.shard));
  if (!speaks) return links_.post(from.node, msg::Opened{question.shard, view});
  links_.post(from.node, msg::Stock{question.nonce, pages_in_use(question.shard, view.generation)});
}

SharedBytes Stocktaking::pages_in_use(ShardId shard, Generation generation) const {
  const std::uint64_t first = raw(shard) * context_.layout.shard_pages();
  const std::uint64_t count = std::min(context_.layout.shard_pages(), context_.layout.block_pages() - first);
  std::shared_ptr<PageBytes> bits;
  for (std::uint64_t index = 0; index < count; ++index) {
    const PageId page{first + index};
    if (!coherence_.knows(page) && keeper_.first_version(page, generation) == Version{}) continue;
    if (!bits) bits = std::make_shared<PageBytes>();
    (*bits)[index / 8] |= std::byte{1} << (index % 8);
  }
  return bits;
}

}  // namespace fdsm
