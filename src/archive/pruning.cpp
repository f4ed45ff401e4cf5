#include "archive/pruning.h"

#include "archive/aside.h"
#include "record/ancestry.h"
#include "system/clock.h"
#include "system/files.h"

namespace fdsm::archive {
namespace {

constexpr const char* pruning_note = ".pruning-due";

/// Each copy vouches for those before it, which the record may no longer know.
void leave_out_strangers(std::vector<Copy>& copies, const job::JobRecord& record) {
  job::JobRecord oldest = record;
  std::vector<Copy> own;
  for (Copy& copy : copies) {
    Result<> whole = copy.open();
    const job::JobRecord& its = copy.manifest.record;
    const bool ancestor = whole && (job::descends_from(record, its) || job::descends_from(oldest, its));
    if (ancestor) oldest = its;
    // One that the job has passed over for its damage goes in its turn.
    if (whole && !ancestor && its.lineage == record.lineage) whole = copy.verify([](std::uint64_t) {});
    if (ancestor || (!whole && is_damage(whole.error()))) own.push_back(std::move(copy));
  }
  copies = std::move(own);
}

}  // namespace

/// Its thread owns it, since nobody need wait for that.
struct Pruner::Pass {
  std::stop_source called_off;
  std::atomic<Time> answered_at = boot_time();
  std::atomic<bool> has_surplus = false;
  std::mutex mutex;
  std::vector<std::string> damage;

  bool is_whole(Copy& copy) {
    const Result<> whole =
        copy.verify([this](std::uint64_t) { answered_at = boot_time(); }, called_off.get_token());
    const std::lock_guard lock{mutex};
    if (!whole && !called_off.stop_requested()) damage.push_back(copy.describe(whole.error()));
    return whole.has_value();
  }

  Result<> run(const Path& archive, const Claim& claim, const job::JobRecord& record, std::size_t keep) {
    const Path note = archive / pruning_note;
    if (::access(note.c_str(), F_OK) != 0) return {};
    auto copies = copies_in(archive);
    FDSM_TRY(copies);
    const std::uint32_t newest = copies->empty() ? 0 : copies->front().number;
    leave_out_strangers(*copies, record);
    has_surplus = copies->size() > keep;
    for (std::span left{*copies}; left.size() > keep; left = left.subspan(1)) {
      if (keep == 0) {
        FDSM_TRY(claim.remove(left.front()));
      } else if (is_whole(left.front())) {
        --keep;
      }
      if (called_off.stop_requested()) return {};
      answered_at = boot_time();
    }
    // Copies may have come meanwhile.
    const auto now = copies_in(archive);
    if (now && (now->empty() || now->front().number == newest)) ::unlink(note.c_str());
    return {};
  }
};

void note_pruning_due(const Path& archive) {
  const Fd note{::open((archive / pruning_note).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0664)};
}

Pruner::~Pruner() {
  if (pass_) pass_->called_off.request_stop();
}

bool Pruner::prune(const std::shared_ptr<Claim>& claim, const job::JobRecord& record,
                   const std::function<bool()>& waits) {
  if (!claim || !await_pass(waits)) return false;
  const auto begun = pass_ = std::make_shared<Pass>();
  outcome_ = run_aside([pass = pass_, archive = post_.archive, claim, record, keep = keep_] {
    return pass->run(archive, *claim, record, keep);
  });
  return await_pass(waits) && begun->has_surplus;
}

bool Pruner::await_pass(const std::function<bool()>& waits) {
  if (!pass_) return true;
  for (bool told = false; !ends_within(outcome_, std::chrono::milliseconds{10}) && waits();) {
    if (boot_time() - pass_->answered_at.load() > until_hang_is_told && !std::exchange(told, true))
      post_.say("the removal of old copies is held up: " + post_.archive.string() + " does not answer");
  }
  const bool over = ends_within(outcome_, {});
  const std::shared_ptr<Pass> pass = over ? std::move(pass_) : pass_;
  const Result<> done = over                ? outcome_.get()
                        : pass->has_surplus ? fail("the newer ones have yet to be checked")
                                            : Result<>{};
  const std::lock_guard lock{pass->mutex};
  for (const std::string& line : std::exchange(pass->damage, {})) post_.say(line);
  if (!done) post_.say("the archive keeps its older copies for now: " + done.error().message);
  return over;
}

}  // namespace fdsm::archive
