// Notes that guard a later start. Their folder is often a home folder, which may be full for a while.
#pragma once

#include <condition_variable>
#include <filesystem>
#include <map>
#include <mutex>
#include <thread>

namespace fdsm::launch {

class PendingNotes {
 public:
  PendingNotes() = default;
  /// Tries once more.
  ~PendingNotes();
  PendingNotes(const PendingNotes&) = delete;
  PendingNotes& operator=(const PendingNotes&) = delete;

  /// If it cannot be written, this says so, tries again in the background, and returns false.
  bool write(const std::filesystem::path& note, const std::string& text);
  void remove(const std::filesystem::path& note);

 private:
  void try_all();

  std::mutex mutex_;
  std::condition_variable_any pause_;
  std::map<std::filesystem::path, std::string> texts_;
  std::jthread thread_;
};

}  // namespace fdsm::launch
