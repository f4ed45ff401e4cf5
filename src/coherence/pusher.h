// Answers pulls. It protects a group's pages, sends their bytes as they stand, and puts the reader in their
// copy sets. A page that is lent this way stays dirty, so it needs no version, hash or debt, and it is opened
// again as soon as its last reader is done.
#pragma once

#include <boost/container/flat_map.hpp>

#include "coherence/exports.h"
#include "coherence/gates.h"
#include "coherence/invalidation.h"
#include "coherence/local_work.h"

namespace fdsm {

class Pusher {
 public:
  Pusher(Context& context, Links& links, const Tenancies& tenancies, PageTable& table, Frames& frames,
         Invalidation& invalidation, LocalWork& local, Gates& gates, Exports& exports)
      : context_(context),
        links_(links),
        tenancies_(tenancies),
        table_(table),
        frames_(frames),
        invalidation_(invalidation),
        local_(local),
        gates_(gates),
        exports_(exports) {}

  void join(ProcessId process, std::uint32_t rank) { ranks_[process] = rank; }
  /// The process has come to the beat with that name.
  void beat(ProcessId process, std::uint64_t name);
  void leave(ProcessId process);
  /// It is about to store to the page, so pulls of that wait for its beats and not for its neighbours'.
  void note_writer(ProcessId process, PageId page);
  void name_writer(PageId page, Round& round) const;
  /// Saves may have closed pages that pulls wait for.
  void reopen() { reopening_ = true; }
  /// It has more to send, which waits for nothing but a turn.
  [[nodiscard]] bool busy() const { return !due_.empty(); }
  /// Some pull waits for a beat, which may be a barrier only if it names no word.
  [[nodiscard]] bool awaits_beat(bool barrier) const;

  void on(Peer from, const msg::Pull& pull);
  void on(Peer from, const msg::Hasten& hasten);
  void on(Peer from, const msg::Done& done);
  void on(Peer from, const msg::Import& import);
  void on(Peer from, const msg::ImportEnded& ended);

  void begin_turn();
  /// True if it did anything. Not amid page steps.
  bool advance();
  void forfeit(ShardId shard);

 private:
  struct Order {
    Peer reader;
    msg::Pull pull;
    std::vector<Gate> hastened{};
    bool saved_for = false;
    bool early = false;  ///< It has become due between beats.

    [[nodiscard]] PageGroup group() const { return {pull.subject.page, pull.pages}; }
  };

  struct Asked {
    Peer reader;
    msg::Import import;
    Time until{};
  };
  enum class Granted : std::uint8_t { yes, no, not_yet };

  /// None if any process may be.
  [[nodiscard]] std::optional<ProcessId> writer_of(PageGroup group) const;
  [[nodiscard]] std::optional<ProcessId> rank_that_writes(PageId page) const;
  [[nodiscard]] bool due_at(const msg::Pull& pull, std::uint64_t beat);
  template <class Due>
  void make_due(Due due);
  void look_at_hastened();

  /// The pages that this node owns and holds, if it may let them out.
  template <class Visit>
  void for_each_owned(const Order& order, Visit visit);
  [[nodiscard]] bool lends_to(const Order& order) const { return order.pull.borrows && context_.lending(); }
  /// True if it has to wait for saves, which this begins.
  [[nodiscard]] bool save_first(Order& order);
  [[nodiscard]] bool may_push(Page& page, const Order& order);
  void push(const Order& order);
  bool push_due();

  void answer_imports();
  [[nodiscard]] Granted grant(Peer reader, const msg::Import& import);
  /// Exports of these pages have ended.
  void ungate(std::span<const PageRun> runs);

  void open_soon(const Order& order);
  bool open();

  Context& context_;
  Links& links_;
  const Tenancies& tenancies_;
  PageTable& table_;
  Frames& frames_;
  Invalidation& invalidation_;
  LocalWork& local_;
  Gates& gates_;
  Exports& exports_;
  boost::container::flat_map<ProcessId, std::uint64_t> beats_;  ///< The name of each one's last.
  boost::container::flat_map<ProcessId, std::uint32_t> ranks_;
  std::map<PageId, ProcessId> writers_;
  std::vector<Asked> asked_;
  std::vector<Order> waiting_;
  std::vector<Order> due_;
  std::vector<Order> saving_;
  std::vector<PageId> to_open_;
  int room_ = 0;  ///< For pages in this turn.
  bool any_hastened_ = false;
  bool reopening_ = false;
};

}  // namespace fdsm
