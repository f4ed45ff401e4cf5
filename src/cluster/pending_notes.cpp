#include "cluster/pending_notes.h"

#include <csignal>

#include "launch/story.h"
#include "system/files.h"

namespace fdsm::launch {

PendingNotes::~PendingNotes() {
  thread_ = {};
  try_all();
}

bool PendingNotes::write(const std::filesystem::path& note, const std::string& text) {
  const std::scoped_lock lock{mutex_};
  texts_.erase(note);
  if (read_own_file(note) == text) return true;
  const Result<> written = write_private_file(note, text);
  if (written) return true;
  texts_[note] = text;
  if (thread_.joinable()) return false;
  say("{}. Until it can be, a start on other hosts does not know of this run", written.error().message);
  // Signals are for the launcher's own thread.
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  ::pthread_sigmask(SIG_SETMASK, &all, &before);
  thread_ = std::jthread{[this](const std::stop_token& stop) {
    for (std::unique_lock own{mutex_};
         !pause_.wait_for(own, stop, std::chrono::seconds{2}, [&] { return stop.stop_requested(); });)
      try_all();
  }};
  ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return false;
}

void PendingNotes::remove(const std::filesystem::path& note) {
  const std::scoped_lock lock{mutex_};
  texts_.erase(note);
  ::unlink(note.c_str());
}

void PendingNotes::try_all() {
  std::erase_if(texts_,
                [](const auto& entry) { return write_private_file(entry.first, entry.second).has_value(); });
}

}  // namespace fdsm::launch
