#include "client/listing.h"

#include "client/attachment.h"

namespace fdsm {

struct Listing::Entry {
  std::mutex mutex;  ///< Held during a visit.
  Attachment* handle = nullptr;
};

namespace {

struct List {
  std::mutex mutex;
  std::vector<std::shared_ptr<Listing::Entry>> entries;
};

// Never destroyed, since a handle may be detached while the process exits.
List* list = new List;

// The parent's entries stay within reach, or LeakSanitizer would make each child fail.
[[gnu::used]] constinit std::array<const void*, 16> inherited{};

[[maybe_unused]] const bool resets_in_child = run_in_children([] {
  inherited[fork_depth() % inherited.size()] = list->entries.data();
  new (list) List;
});

}  // namespace

Listing::Listing(Attachment& handle) : entry_(std::make_shared<Entry>()) {
  entry_->handle = &handle;
  const std::lock_guard lock{list->mutex};
  list->entries.push_back(entry_);
}

Listing::~Listing() {
  {
    const std::lock_guard lock{list->mutex};
    std::erase(list->entries, entry_);
  }
  const std::lock_guard lock{entry_->mutex};
  entry_->handle = nullptr;
}

void Listing::visit_all(const std::function<void(Attachment&)>& visit) {
  std::unique_lock listed{list->mutex};
  const auto entries = list->entries;
  listed.unlock();
  for (const auto& entry : entries) {
    const std::lock_guard lock{entry->mutex};
    if (entry->handle != nullptr) visit(*entry->handle);
  }
}

}  // namespace fdsm
