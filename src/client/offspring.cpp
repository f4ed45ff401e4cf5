#include "client/offspring.h"

#include <sys/mman.h>
#include <sys/syscall.h>

#include "client/interposed.h"

namespace fdsm::offspring {
namespace {

/// For one node, between two losses of its stores.
struct Note {
  std::atomic<bool> written;
  std::atomic<bool> restoring;
  std::atomic<std::uint32_t> mappings;  ///< Those that have not ended with their stores confirmed.
  std::atomic<std::uint32_t> harmless;  ///< The restores up to it need no further look.
  NodeId node;
  ClusterName cluster;
  Time safe_since;
  std::size_t socket;  ///< Where its path begins.

  [[nodiscard]] bool is_of(const NodeLink& link) const { return written && cluster == link.cluster_name(); }
  [[nodiscard]] bool is_elsewhere(const NodeLink& link, NodeId also_asked) const {
    return is_of(link) && mappings != 0 && !restoring && node != link.node() && node != also_asked;
  }
  /// False if it was harmless already.
  bool excuse(std::uint32_t restore) {
    for (std::uint32_t before = harmless; before < restore;) {
      if (harmless.compare_exchange_weak(before, restore)) return true;
    }
    return false;
  }
};

/// All zeros is its first state. A child can be killed anywhere, so it has no lock.
struct Book {
  std::atomic<std::size_t> notes_used;
  std::atomic<std::size_t> text_used;
  std::array<Note, 2048> all;
  std::array<char, std::size_t{128} << 10> text;

  [[nodiscard]] std::span<Note> notes() {
    return std::span{all}.first(std::min(notes_used.load(), all.size()));
  }

  /// Null if it is full.
  Note* note_of(const NodeLink& link) {
    const Time safe_since = link.channel().stores_safe_since;
    for (Note& note : notes()) {
      if (note.is_of(link) && note.node == link.node() && note.safe_since == safe_since) return &note;
    }
    const std::string& path = link.socket_path().native();
    const std::size_t index = notes_used++;
    const std::size_t start = text_used.fetch_add(path.size() + 1);
    if (index >= all.size() || start + path.size() >= text.size()) return nullptr;
    path.copy(&text[start], path.size());
    Note& note = all[index];
    note.node = link.node();
    note.cluster = link.cluster_name();
    note.safe_since = safe_since;
    note.socket = start;
    note.written = true;
    return &note;
  }
};

constexpr std::size_t generations = Forebears{}.names.size();

constinit std::atomic<Book*> own{nullptr};
constinit std::array<Book*, generations> of_forebears{};
constinit std::array<Note*, generations> of_mapping{};

[[maybe_unused]] const int sees_forks = ::pthread_atfork(expect, nullptr, nullptr);
[[maybe_unused]] const bool inherits = run_in_children([] {
  of_forebears[fork_depth() % generations] = own.exchange(nullptr);
  of_mapping = {};
});

std::span<Note> own_notes(const NodeLink& link) {
  Book* const book = own;
  return book == nullptr || link.inherited() ? std::span<Note>{} : book->notes();
}

}  // namespace

void expect() {
  // It may attach only after the fork, and must then have the name that its children know.
  static_cast<void>(process_name());
  if (own != nullptr) return;
  const int before = errno;
  const long address = unchecked_syscall(
      SYS_mmap,
      {0, sizeof(Book), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, UINTPTR_MAX, 0});
  const auto start = static_cast<std::uintptr_t>(address);
  if (Book* none = nullptr; address != -1 && !own.compare_exchange_strong(none, at<Book>(start)))
    unchecked_syscall(SYS_munmap, {start, sizeof(Book)});
  errno = before;
}

void note_mapping(const NodeLink& link) {
  std::ranges::transform(of_forebears, of_mapping.begin(), [&](Book* book) {
    Note* const note = book == nullptr ? nullptr : book->note_of(link);
    if (note == nullptr) return note;
    if (note->mappings == 0) note->excuse(link.channel().last_restore);
    ++note->mappings;
    return note;
  });
}

void note_confirmed() {
  for (Note* const note : std::exchange(of_mapping, {})) {
    if (note != nullptr) --note->mappings;
  }
}

bool any(const NodeLink& link) {
  return std::ranges::any_of(own_notes(link),
                             [&](const Note& note) { return note.is_of(link) && note.mappings != 0; });
}

bool elsewhere(const NodeLink& link, NodeId also_asked) {
  return std::ranges::any_of(own_notes(link),
                             [&](const Note& note) { return note.is_elsewhere(link, also_asked); });
}

std::vector<LeftStores::Place> in_doubt(const NodeLink& link, NodeId also_asked, std::uint32_t restore) {
  std::vector<LeftStores::Place> places;
  for (Note& note : own_notes(link)) {
    if (note.is_elsewhere(link, also_asked) && note.excuse(restore))
      places.push_back(
          {&own.load()->text[note.socket], note.node, note.safe_since, [&note] { note.excuse(UINT32_MAX); }});
  }
  return places;
}

void set_restoring(const NodeLink& link, bool restoring) {
  for (Note& note : own_notes(link)) {
    if (note.is_of(link)) note.restoring = restoring;
  }
}

void give_up(const NodeLink& link, std::uint32_t restore) {
  for (Note& note : own_notes(link)) {
    if (note.is_of(link)) note.excuse(restore);
  }
  set_restoring(link, false);
}

}  // namespace fdsm::offspring
