#include "coherence/operations.h"

#include "coherence/frames.h"
#include "core/invariant.h"

namespace fdsm {

std::uint64_t Draft::apply(const Operation& operation) {
  const bool on_word = operation.kind != Operation::Kind::write;
  INVARIANT(
      operation.offset + std::max(operation.data.size(), on_word ? sizeof(std::uint64_t) : 0) <= page_size,
      "an operation reaches past its page");
  if (!changed_) {
    if (!on_word && operation.data.size() == page_size) {
      changed_ = std::make_shared_for_overwrite<PageBytes>();
    } else {
      changed_ = body_.bytes ? std::make_shared<PageBytes>(*body_.bytes) : std::make_shared<PageBytes>();
    }
    body_.bytes = changed_;
  }
  std::byte* const target = changed_->data() + operation.offset;
  const std::uint64_t before = on_word ? word_at(*changed_, operation.offset) : 0;
  if (operation.kind == Operation::Kind::fetch_add) {
    const std::uint64_t sum = before + operation.operand;
    std::memcpy(target, &sum, sizeof sum);
  } else if (!on_word || before == operation.operand) {
    std::copy_n(operation.data.data(), operation.data.size(), target);
  }
  return before;
}

bool Draft::apply(const msg::Request& bundle) {
  auto receipt = std::ranges::find(body_.receipts, bundle.from.peer, &Receipt::sender);
  if (receipt == body_.receipts.end()) receipt = body_.receipts.insert(receipt, {bundle.from.peer});
  if (receipt->bundle >= bundle.serial) return false;
  receipt->bundle = bundle.serial;
  receipt->results.clear();
  for (const Operation& operation : bundle.operations) receipt->results.push_back(apply(operation));
  return true;
}

const Receipt& Draft::receipt(Peer sender) const {
  return *std::ranges::find(body_.receipts, sender, &Receipt::sender);
}

}  // namespace fdsm
