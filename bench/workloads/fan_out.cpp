// One node against all the others: invalidating them, feeding them, and meeting them.
#include "workloads/workloads.h"

namespace fdsm::bench {

void fan_out_write(Rank& rank, const Options& /*options*/) {
  // Long enough for the other ranks to leave one barrier and settle in the next.
  const auto settle = std::chrono::microseconds{1000 + 100 * rank.count};
  const std::uint64_t page = rank.first_page;
  PageBuffer buffer;
  Tally tally;
  std::uint64_t version = 0;
  write_share(rank, 1);
  rank.start_clock();
  rank.spoil_on_request(page * page_words);
  const auto read = [&] {
    rank.read_page(page, buffer);
    rank.pattern.check(buffer.data(), page, version);
  };
  do {
    read();
    read();  // Only a second read is sure to leave a copy in the program's reach.
    rank.barrier();
    rank.pattern.fill(buffer.data(), page, ++version);
    if (rank.leads()) {
      std::this_thread::sleep_for(settle);
      timed(tally.waits, [&] { rank.write_page(page, buffer); });
      ++tally.operations;
    }
  } while (rank.end_round());
  read();
  rank.stop_clock();
  const Outcome outcome = rank.collect(tally);
  rank.report(outcome.figures().add("invalidations_a_write", ratio(outcome.work.invalidations, version)));
}

void fan_out_read(Rank& rank, const Options& options) {
  const std::uint64_t end = rank.first_page + options.pages;
  Tally tally;
  std::uint64_t version = 0;
  rank.map();
  if (rank.leads()) rank.populate(rank.pattern, rank.first_page, options.pages);
  rank.barrier();
  rank.spoil_on_request(rank.first_page * page_words);
  const auto reread = [&] {
    if (!options.no_hints) rank.hint(rank.first_page, options.pages, false);
    for (std::uint64_t page = rank.first_page; page < end; ++page) {
      rank.pattern.check(rank.page(page), page, version);
    }
  };
  reread();
  rank.start_clock();
  do {
    ++version;
    if (rank.leads()) {
      if (!options.no_hints) rank.hint(rank.first_page, options.pages, true);
      for (std::uint64_t page = rank.first_page; page < end; ++page) {
        rank.pattern.fill(rank.page(page), page, version);
      }
    }
    rank.barrier();
    if (!rank.leads()) {
      timed(tally.waits, reread);
      tally.operations += options.pages;
    }
  } while (rank.end_round());
  rank.stop_clock();
  const Outcome outcome = rank.collect(tally);
  rank.report(outcome.figures()
                  .add("round_ms", ratio(outcome.seconds * 1000, version))
                  .add("relayed_share", ratio(outcome.work.copies_relayed, outcome.total.operations))
                  .add("batches_a_page", ratio(outcome.work.batches_sent, outcome.total.operations))
                  .add("messages_a_page", ratio(outcome.work.messages_sent, outcome.total.operations)));
}

}  // namespace fdsm::bench
