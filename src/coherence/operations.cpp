#include "coherence/operations.h"

#include "coherence/frames.h"
#include "core/invariant.h"
#include "core/planted.h"

namespace fdsm {

std::uint64_t Draft::apply(const Operation& operation) {
  const bool on_word = operation.on_word();
  INVARIANT(operation.fits() && (!on_word || operation.offset + sizeof(std::uint64_t) <= page_size),
            "an operation reaches past its page");
  if (!changed_) {
    if (operation.kind == Operation::Kind::write && operation.data.size() == page_size) {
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
  } else if (operation.kind == Operation::Kind::masked_write) {
    for (std::size_t at = 0; at < operation.operand; ++at) {
      if ((operation.data[operation.operand + at / 8] >> at % 8 & std::byte{1}) != std::byte{})
        target[at] = operation.data[at];
    }
  } else if (!on_word || before == operation.operand) {
    std::copy_n(operation.data.data(), operation.data.size(), target);
  }
  return before;
}

bool Draft::apply(const msg::Request& bundle) {
  auto receipt = std::ranges::find(body_.receipts, bundle.from.peer, &Receipt::sender);
  if (receipt == body_.receipts.end()) receipt = body_.receipts.insert(receipt, {bundle.from.peer});
  if (!planted("operation-applied-twice") && receipt->bundle >= bundle.serial) return false;
  receipt->bundle = bundle.serial;
  receipt->results.clear();
  for (const Operation& operation : bundle.operations) receipt->results.push_back(apply(operation));
  return true;
}

const Receipt& Draft::receipt(Peer sender) const {
  return *std::ranges::find(body_.receipts, sender, &Receipt::sender);
}

}  // namespace fdsm
