#include "client/arrays/creation.h"

#include "arrays/connected.h"
#include "arrays/stamp.h"

namespace fdsm {
namespace {

using arrays::Checked;
using arrays::Stamp;

Checked<void> check_open(const Stamp& stamp) {
  if (stamp.replacing()) return arrays::refuse(std::string{why_not(BlockUse::write, stamp.block)});
  return {};
}

Checked<void> check_not_loading(const Stamp& stamp) {
  return stamp.block == Block::loading ? check_open(stamp) : Checked<void>{};
}

/// One call's use of the directory.
class Visit {
 public:
  explicit Visit(Connection& connection) : connection_(connection) {}

  template <typename Use>
  std::invoke_result_t<Use, arrays::Directory&> between_loads(bool in_job, const Use& use) {
    for (;;) {
      const Checked<Stamp> before = in_job ? Stamp{} : read_stamp();
      ARRAYS_TRY(before);
      arrays::Directory directory = directory_as_of(*before, in_job);
      auto found = use(directory);
      const int code = found ? FDSM_OK : found.error().code;
      if (code == FDSM_UNAVAILABLE) return cut_short(found.error());
      if (in_job || (code != FDSM_OK && code != FDSM_INVALID && code != FDSM_NOT_FOUND)) return found;
      const auto now = read_stamp();
      ARRAYS_TRY(now);
      if (now->arrangement == before->arrangement) return found;
    }
  }

 private:
  [[nodiscard]] tl::unexpected<arrays::Refusal> cut_short(const arrays::Refusal& refusal) const {
    return claimed_ ? arrays::refuse(refusal.cause + "; the array may have been created", FDSM_UNKNOWN)
                    : tl::unexpected{refusal};
  }

  [[nodiscard]] Checked<Stamp> read_stamp() const {
    auto stamp = Stamp::read({connection_});
    if (const Checked<void> open = stamp.and_then(check_not_loading); !open) return cut_short(open.error());
    return stamp;
  }

  /// A load that begins later raises the arrangement, and the node then refuses the claim.
  arrays::Directory directory_as_of(const Stamp& stamp, bool in_job) {
    arrays::ControlPages pages = arrays::pages_behind(connection_, {}, stamp.arrangement);
    pages.modify = [this, &stamp, in_job, modify = std::move(pages.modify)](
                       std::uint64_t index, Operation claim) -> Checked<std::uint64_t> {
      ARRAYS_TRY(check_open(stamp));
      // A stamp's two pages are read side by side, so it can have a load's arrangement and miss the load.
      if (!in_job) ARRAYS_TRY(Stamp::read({connection_}).and_then(check_open));
      Checked<std::uint64_t> before = modify(index, std::move(claim));
      claimed_ = claimed_ || before == 0U;
      return before;
    };
    return arrays::Directory{std::move(pages)};
  }

  Connection& connection_;
  bool claimed_ = false;  ///< It has made a name, so no failure may say that nothing happened.
};

}  // namespace

Checked<std::vector<arrays::Array>> list_between_loads(Connection& connection, bool in_job) {
  return Visit{connection}.between_loads(in_job,
                                         [](arrays::Directory& directory) { return directory.list(); });
}

Checked<arrays::Premises> create_between_loads(Connection& connection, bool in_job, const Creation& create) {
  return Visit{connection}.between_loads(in_job, create);
}

}  // namespace fdsm
