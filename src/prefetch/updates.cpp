#include "prefetch/updates.h"

namespace fdsm {
namespace {

constexpr int habitual = 4;
constexpr int habitual_on_a_page = 2;
constexpr std::size_t most_updates = 16384;

}  // namespace

PageId Updates::confirm() {
  const PageId page = *std::exchange(loaded_, std::nullopt);
  streak_ = std::min(streak_ + 1, habitual);
  if (pages_.size() >= most_updates) pages_.clear();
  int& streak = pages_[page];
  streak = std::min(streak + 1, habitual_on_a_page);
  return page;
}

std::optional<PageId> Updates::fault(PageId page, Access access) {
  return access == Access::write && loaded_ == page ? confirm() : settle();
}

bool Updates::begins(PageId page) {
  loaded_ = page;
  const auto known = pages_.find(page);
  return foreseen_ = streak_ == habitual || (known != pages_.end() && known->second == habitual_on_a_page);
}

std::optional<PageId> Updates::settle() {
  if (!loaded_) return std::nullopt;
  // A page that has gone again shows nothing, and one that is still on its way is another thread's.
  const bool writable = advice_.view(*loaded_).access == Access::write;
  if (foreseen_ && !writable) return loaded_.reset(), std::nullopt;
  if (foreseen_ && advice_.digest(*loaded_) != advice_.digest_of_version(*loaded_)) return confirm();
  streak_ = 0;
  pages_.erase(*std::exchange(loaded_, std::nullopt));
  return std::nullopt;
}

}  // namespace fdsm
