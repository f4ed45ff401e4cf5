// All of an fdsm_t.
#pragma once

#include <mutex>

#include "client/caller.h"
#include "client/confirmation.h"
#include "client/handle.h"
#include "client/inheritance.h"
#include "client/listing.h"
#include "client/mapping.h"
#include "client/preparation.h"
#include "client/tiles.h"
#include "client/views.h"

namespace fdsm {

struct Attachment : fdsm_handle {
  explicit Attachment(std::unique_ptr<NodeLink> opened) : fdsm_handle{*opened}, link(std::move(opened)) {}
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;
  ~Attachment() {
    listing.reset();
    own_views.stop();
    place.reset();
    if (!link->has_its_files()) std::ignore = link.release();
  }

  std::unique_ptr<NodeLink> link;
  std::mutex mapping_mutex;
  std::unique_ptr<Mapping> mapping;
  OpenTiles tiles;
  Preparations preparations;
  Views own_views{*link};
  /// In a child of fork, those of the mapping that it was born with.
  Views& views = inheritance::handle() != nullptr ? inheritance::handle()->views : own_views;
  std::optional<Listing> listing;               ///< If the program has this handle.
  std::atomic<std::uint64_t> last_awaited = 0;  ///< The value of the last wait that went to the node.

  [[nodiscard]] std::uint64_t size() const { return link->layout().block_pages() * page_size; }
};

/// Refuses a call of that function of the C API.
inline int given_null(const std::string& function) {
  return fail(Outcome::invalid, function + " was given a null pointer");
}

/// Runs `body(attachment)`, which returns a code of the C API.
template <class Body>
int with_attachment(fdsm_t* dsm, Body&& body) noexcept {
  if (dsm == nullptr) return fail(Outcome::invalid, "the handle is NULL");
  return without_exceptions([&] { return body(*static_cast<Attachment*>(dsm)); });
}

/// The same, for a call that makes several requests.
template <class Body>
int as_one_call(fdsm_t* dsm, Body&& body) noexcept {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    const Caller::Whole whole{*self.link, self.timeout()};
    Confirmation confirmation;
    return confirmation.end_with(body(self));
  });
}

}  // namespace fdsm
