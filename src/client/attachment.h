// All of an fdsm_t.
#pragma once

#include <mutex>

#include "client/arrays/tiles.h"
#include "client/arrays/views.h"
#include "client/connection/caller.h"
#include "client/connection/confirmation.h"
#include "client/connection/process.h"
#include "client/inheritance.h"
#include "client/lanes/huddle.h"
#include "client/listing.h"
#include "client/mapping.h"
#include "client/preparation.h"
#include "client/reserve/private_state.h"
#include "client/steps.h"
#include "fdsm.h"

struct fdsm_handle {};

namespace fdsm {

class OwnBuild;

/// This process's place in its job. The job's calls may derive from it to keep more.
struct Place {
  virtual ~Place() = default;
  int rank = 0;
  int ranks = 1;
  bool in_job = false;
  bool loads_copy = false;  ///< From an archive, so it names arrays as they were, with those that hold tiles.
  std::atomic<bool> came_during_load = false;  ///< And has not seen that end.
  std::shared_ptr<OwnBuild> build;             ///< Of a rank that is no loader.
  std::mutex one_lone_call;
  /// Outside a job, if the last checkpoint or restore was given up: the count of the process's changes for as
  /// long as it has made none since that began.
  std::optional<std::uint64_t> given_up;
};

/// Lives from fdsm_attach to fdsm_detach.
struct Attachment : fdsm_handle {
  explicit Attachment(std::unique_ptr<NodeLink> opened) : link(std::move(opened)) {}
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;
  ~Attachment() {
    if (listing) {
      listing.reset();
      private_state.forget(*this);
    }
    own_views.stop();
    place.reset();
    if (!link->has_its_files()) std::ignore = link.release();
  }

  std::unique_ptr<NodeLink> link;
  mutable RankLanes lanes{link->neighbourhood(), link->cluster_name(), link->channel().roster};
  std::unique_ptr<Place> place;
  std::atomic<std::uint32_t> timeout_ms{0};
  std::mutex mapping_mutex;
  std::unique_ptr<Mapping> mapping;
  OpenTiles tiles;
  Preparations preparations;
  PrivateState& private_state = PrivateState::of(link->cluster_name());
  Steps steps;
  Huddle huddle{*link, lanes};
  Views own_views{*link};
  /// In a child of fork, those of the mapping that it was born with.
  Views& views = inheritance::handle() != nullptr ? inheritance::handle()->views : own_views;
  std::optional<Listing> listing;               ///< If the program has this handle.
  std::atomic<std::uint64_t> last_awaited = 0;  ///< The value of the last wait that went to the node.

  /// Empty unless this is the handle through which a rank has mapped the block. A child of fork is left out,
  /// since its descriptors may be another thread's.
  [[nodiscard]] Direct::Turn direct() const {
    const Mapping* const mapped = link->usable() && link->channel().mapped ? Mapping::current() : nullptr;
    const bool own = mapped != nullptr && &mapped->link() == link.get() && link->is_rank();
    return Direct::Turn{lanes, own ? &mapped->direct() : nullptr};
  }
  [[nodiscard]] Answer meet(call::Barrier call) {
    call.process = process_name();
    return huddle.meet(std::move(call), direct(), static_cast<std::uint32_t>(place->rank),
                       static_cast<std::uint32_t>(place->ranks));
  }
  /// As set by fdsm_set_timeout. None for a call that is a part of another, whose limits hold.
  [[nodiscard]] Timeout timeout() const {
    return Timeout{Caller::Whole::under_way() ? 0 : timeout_ms.load()};
  }
  [[nodiscard]] std::uint64_t size() const { return link->layout().block_pages() * page_size; }
};

/// Called once by fdsm_attach. Reads the job record, raises the era, and joins as a rank if the environment
/// says so. Returns a code of the C API, and sets `place` on success.
[[nodiscard]] int join_job(Attachment& self, bool default_socket);

/// The same for a child of fork, which is a part of its parent's rank whatever its environment says by now.
[[nodiscard]] int join_parents_job(Attachment& self);

/// Refuses a process that attached during a load, until the block is whole. Returns a code of the C API.
[[nodiscard]] int check_loaded(Attachment& self);

/// fdsm_checkpoint_wait, whatever call is open.
[[nodiscard]] int await_commit(Attachment& self);

/// Runs the body of a C function, which no exception may leave.
template <class Body>
int without_exceptions(Body&& body) noexcept {
  const Uncancellable whole;
  try {
    return body();
  } catch (const std::exception& error) {
    return fail(Outcome::unknown, error.what());
  }
}

/// Refuses a call of that function of the C API.
inline int given_null(const std::string& function) {
  return fail(Outcome::invalid, function + " was given a null pointer");
}

/// Runs `body(attachment)`, which returns a code of the C API and leaves the attachment alive. Only here does
/// the process count as told of lost stores, since other fenced requests may never come to the program's
/// eyes.
template <class Body>
int with_attachment(fdsm_t* dsm, Body&& body) noexcept {
  if (dsm == nullptr) return fail(Outcome::invalid, "the handle is NULL");
  Attachment& self = *static_cast<Attachment*>(dsm);
  const int code = without_exceptions([&] { return body(self); });
  if (code == FDSM_FENCED) family::settle(self.link->channel(), self.link->channel().lost);
  return code;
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
