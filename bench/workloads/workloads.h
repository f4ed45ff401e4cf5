// Each workload runs in every rank. Its data starts at Rank::first_page; catalogue.cpp says how much it
// needs.
#pragma once

#include <span>

#include "harness/rank.h"

namespace fdsm::bench {

void read_fault(Rank& rank, const Options& options);
void cached_read(Rank& rank, const Options& options);
void mapped_hit(Rank& rank, const Options& options);

void saved_writes(Rank& rank, const Options& options);
void zipf_calls(Rank& rank, const Options& options);

void contended_adds(Rank& rank, const Options& options);
void contended_stores(Rank& rank, const Options& options);
void locked_updates(Rank& rank, const Options& options);

void fan_out_write(Rank& rank, const Options& options);
void fan_out_read(Rank& rank, const Options& options);
void chains(Rank& rank, const Options& options);

void barriers(Rank& rank, const Options& options);
void allreduces(Rank& rank, const Options& options);
void broadcasts(Rank& rank, const Options& options);

void stencil(Rank& rank, const Options& options);
void red_black(Rank& rank, const Options& options);
void transpose(Rank& rank, const Options& options);
void pointer_chase(Rank& rank, const Options& options);

void sweep(Rank& rank, const Options& options);
void idle(Rank& rank, const Options& options);

/// One load or store that may fault, timed and counted; then the rest of the page, checked or written.
inline void read_timed(const Block& block, const Pattern& pattern, std::uint64_t page, std::uint64_t version,
                       Tally& tally) {
  const std::uint64_t place = page * page_words;
  pattern.expect(place, timed(tally.waits, [&] { return block.word(place).load(); }), version);
  pattern.check(block.page(page), page, version, 1);
  ++tally.operations;
}

inline void rewrite_timed(const Block& block, const Pattern& pattern, std::uint64_t page,
                          std::uint64_t old_version, std::uint64_t version, Tally& tally) {
  // The store comes first, because a load would fetch a copy and leave the store to fault again.
  const std::uint64_t place = page * page_words;
  const std::uint64_t first = pattern.word(place, version);
  pattern.expect(place, timed(tally.waits, [&] { return block.word(place).exchange(first); }), old_version);
  pattern.check(block.page(page), page, old_version, 1);
  pattern.fill(block.page(page), page, version, 1);
  ++tally.operations;
}

/// Saves version 0 of this rank's share of those pages, by explicit writes.
inline void write_share(const Rank& rank, std::uint64_t pages) {
  const std::uint64_t first = rank.first_page + pages * rank.index / rank.count;
  std::vector<PageBuffer> share(rank.first_page + pages * (rank.index + 1) / rank.count - first);
  if (share.empty()) return;
  for (std::uint64_t i = 0; i < share.size(); ++i) rank.pattern.fill(share[i].data(), first + i, 0);
  must(fdsm_write(rank.handle(), first * page_bytes, share.data(), share.size() * page_bytes), "fdsm_write");
}

}  // namespace fdsm::bench
