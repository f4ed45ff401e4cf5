#include "coherence/changes.h"

#include <bit>

#include "core/planted.h"

namespace fdsm {
namespace {

constexpr std::uint64_t pages_a_word = 64;

std::uint64_t word_with(PageId page) { return raw(page) / pages_a_word; }
std::uint64_t bit_for(PageId page) { return std::uint64_t{1} << raw(page) % pages_a_word; }

// With a count, a grant that has come early could pass for one that has yet to come.
std::uint64_t token_of(const Changes::Handoff& handoff) {
  return scramble(scramble(scramble(raw(handoff.page) + 1) + raw(handoff.generation)) + handoff.epoch);
}

}  // namespace

Changes::Interval& Changes::interval(std::uint32_t number) {
  intervals_.erase(intervals_.begin(), intervals_.lower_bound(context_.era.checkpoint));
  return intervals_[number];
}

Changes::Interval& Changes::current() {
  return interval(std::max(context_.era.checkpoint, context_.begun.checkpoint));
}

void Changes::note_stores(PageRun run) {
  if (!concerns(run.first) || planted("cleaned-page-uncharged")) return;
  Pages& stored = current().stored;
  for (const PageId page : run.pages()) stored[word_with(page)] |= bit_for(page);
}

void Changes::note_operation(PageId page, std::uint32_t number) {
  if (concerns(page) && !planted("operation-uncharged"))
    interval(number).operated[word_with(page)] |= bit_for(page);
}

void Changes::note_beyond_block() {
  if (context_.lending()) current().beyond_block = true;
}

void Changes::give(const Handoff& handoff, NodeId to) {
  if (!concerns(handoff.page) || !members_.contains(to)) return;
  for (auto& [number, changed] : intervals_) {
    if (const auto word = changed.stored.find(word_with(handoff.page)); word != changed.stored.end())
      word->second &= ~bit_for(handoff.page);
  }
  if (handoff.interval >= context_.era.checkpoint) interval(handoff.interval).balance += token_of(handoff);
}

void Changes::take(const Handoff& handoff, NodeId from) {
  if (!concerns(handoff.page) || !members_.contains(from) || handoff.interval < context_.era.checkpoint)
    return;
  Interval& changed = interval(handoff.interval);
  if (!planted("charge-not-taken")) changed.stored[word_with(handoff.page)] |= bit_for(handoff.page);
  changed.balance -= token_of(handoff);
}

std::vector<PageId> Changes::charges() const {
  std::vector<PageId> pages;
  for (const auto& [number, changed] : since_checkpoint()) {
    for (const Pages* words : {&changed.stored, &changed.operated}) {
      for (auto [word, bits] : *words) {
        for (; bits != 0; bits &= bits - 1)
          pages.push_back(PageId{word * pages_a_word + std::countr_zero(bits)});
      }
    }
  }
  return pages;
}

bool Changes::beyond_block() const {
  return std::ranges::any_of(since_checkpoint(), [](const auto& entry) { return entry.second.beyond_block; });
}

std::uint64_t Changes::balance() const {
  std::uint64_t sum = 0;
  for (const auto& [number, changed] : since_checkpoint()) sum += changed.balance;
  return planted("charge-on-its-way") ? 0 : sum;
}

}  // namespace fdsm
