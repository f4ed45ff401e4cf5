#include "archive/pruning.h"

#include "archive/aside.h"
#include "system/clock.h"
#include "system/files.h"

namespace fdsm::archive {
namespace {

constexpr const char* pruning_note = ".pruning-due";

/// Its thread owns it, since nobody need wait for that.
struct Pruning {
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

  Result<> run(const Path& archive, const Claim& claim, std::size_t keep) {
    const Path note = archive / pruning_note;
    if (::access(note.c_str(), F_OK) != 0) return {};
    auto copies = copies_in(archive);
    FDSM_TRY(copies);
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
    ::unlink(note.c_str());
    return {};
  }
};

}  // namespace

void note_pruning_due(const Path& archive) {
  const Fd note{::open((archive / pruning_note).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0666)};
}

void prune(const Post& post, std::shared_ptr<Claim> claim, std::size_t keep, const WorthWaiting& waits) {
  if (!claim) return;
  const auto pruning = std::make_shared<Pruning>();
  auto work = run_aside([pruning, archive = post.archive, claim = std::move(claim), keep] {
    return pruning->run(archive, *claim, keep);
  });
  for (bool told = false; !ends_within(work, std::chrono::milliseconds{10}) && waits(pruning->answered_at);) {
    if (boot_time() - pruning->answered_at.load() > until_hang_is_told && !std::exchange(told, true))
      post.say("the removal of old copies is held up: " + post.archive.string() + " does not answer");
  }
  const Result<> done = ends_within(work, {})  ? work.get()
                        : pruning->has_surplus ? fail("the newer ones have yet to be checked")
                                               : Result<>{};
  pruning->called_off.request_stop();
  const std::lock_guard lock{pruning->mutex};
  for (const std::string& line : pruning->damage) post.say(line);
  if (!done) post.say("the archive keeps its older copies for now: " + done.error().message);
}

}  // namespace fdsm::archive
