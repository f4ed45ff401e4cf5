// The owner's half of an exchange. It learns how many beats lie between two writes of a page, and tells
// readers with each copy. They give their copies up just before the next write, and subscribe to its result.
// So the page is writable before the store comes, and goes out at the beat that follows it.
#pragma once

#include <boost/container/small_vector.hpp>

#include "coherence/coherence.h"
#include "exchange/beats.h"

namespace fdsm {

class Offers {
 public:
  Offers(Context& context, Coherence& coherence) : context_(context), coherence_(coherence) {}

  void add(ProcessId process, const Beats& beats) { writers_[process].beats = &beats; }
  void remove(ProcessId process);
  [[nodiscard]] bool handles(PageId page) const;

  void write_fault(ProcessId process, PageId page);
  /// See PageWatcher.
  [[nodiscard]] std::uint64_t rewriting(const Page& page);
  [[nodiscard]] Stamp stamp(const Page& page);

  void on(Peer from, const msg::Subscribe& subscribe);
  void on(Peer from, const msg::Hurry& hurry);

  /// Sends out what the process has written, if it is due.
  void beat(ProcessId process);
  /// It has gone on from its last beat.
  void released(ProcessId process) { writers_.at(process).at_beat = false; }
  /// Some of that has yet to be looked at.
  [[nodiscard]] bool sending(ProcessId process);
  /// Readers have yet to give up pages that the process is about to write.
  [[nodiscard]] bool expecting(ProcessId process);
  void stop_expecting(ProcessId process);
  /// Makes pages writable again that a save has closed before their stores came.
  void reopen();

 private:
  using Nodes = boost::container::small_vector<NodeId, 8>;
  struct Subscriber {
    Generation generation{};
    Reader reader;
    std::uint64_t epoch = 0;
    bool borrows = false;
  };
  /// Counts are of the writer's beats. A write belongs to the beat that follows it.
  struct Offer {
    ProcessId writer{};
    boost::container::small_vector<Subscriber, 2> subscribers;
    Stamp stamp;                   ///< Of the last write.
    std::uint64_t due = 0;         ///< When the next is expected. Zero if it is not.
    std::uint64_t written_at = 0;  ///< The last that is known for a fact, by a fault or by new bytes.
    std::uint64_t serial = 0;      ///< Of the version that readers last got.
    std::uint64_t gap = 0;
    std::uint64_t last_gap = 0;
    bool guessed = false;  ///< `written_at` is only when the page was first read.
    bool opened = false;   ///< For the next write, by a fault or ahead of one.
    bool faulted = false;
    /// A store of the same bytes leaves no trace. So after some beats that only presume one, the page is left
    /// protected for once, ever less often.
    std::uint32_t presumed = 0;
    std::uint32_t test_after = 0;
    Nodes regulars;  ///< They have subscribed since the last write.
    Nodes awaited;   ///< They had before it, and have not been heard from since.
    Punctuality readers;

    [[nodiscard]] bool on_trial() const { return presumed >= test_after; }
  };
  struct Writer {
    const Beats* beats = nullptr;
    Calendar<PageId> due;
    bool at_beat = false;
    std::vector<PageId> going_out;
    std::vector<PageId> about_to_write;
  };

  Offer* note_write(ProcessId process, PageId page);
  void note_first_read(const Page& page);
  void schedule(PageId page, Offer& offer, std::uint64_t due);
  void subscribe(Peer from, const msg::Subscribe& subscribe, const msg::Subscribe::Run& run, PageId id);
  void open(Page& page, Offer& offer);
  /// False if there is no sign that the page is still being rewritten.
  bool learn(Page& page, Offer& offer, std::uint64_t count);
  void answer(PageId page, const Subscriber& subscriber, Gate gate = {});
  void answer_all(PageId page, Offer& offer);
  void forget(ProcessId writer);

  Context& context_;
  Coherence& coherence_;
  std::map<ProcessId, Writer> writers_;
  boost::unordered_flat_map<PageId, Offer> offers_;
  /// The writer's count when a page that has no offer yet was first read, which was probably just after a
  /// write.
  boost::unordered_flat_map<PageId, std::uint64_t> first_read_;
  /// Pages that are fetched ahead of a store are put down to the process whose fault set that off.
  ProcessId last_writer_{};
};

}  // namespace fdsm
