#include "checks/ledger.h"

#include <algorithm>

namespace fdsm::sim {

Ledger::Ledger(World& world, const Witness& witness, const std::vector<Address>& words)
    : world_(world), witness_(witness) {
  for (const Address address : words) cuts_[0].values[address] = words_[address].possible;
}

std::uint64_t Ledger::issue(const Actor& actor, Address address, bool stored) {
  const std::uint64_t value = changes_.size();
  changes_.push_back({address, actor, stored, restores_});
  if (actor.attempt != 0 && actor.attempt <= undone_) return value;
  Word& word = words_.at(address);
  (stored || actor.attempt != 0 ? word.possible : word.strays).insert(value);
  for (auto& [step, cut] : cuts_) {
    if (cut.open) cut.values[address].insert(value);
  }
  return value;
}

std::uint64_t Ledger::store(const Actor& actor, Address address) {
  const std::uint64_t value = issue(actor, address, true);
  applied(actor, value);
  return value;
}

std::uint64_t Ledger::propose(const Actor& actor, Address address) { return issue(actor, address, false); }

void Ledger::applied(const Actor& actor, std::uint64_t value) {
  const Change& change = changes_[value];
  if (!current(change) || actor.attempt == 0) return;
  std::uint64_t& made = words_.at(change.address).made[actor.attempt];
  made = std::max(made, value);
}

void Ledger::refused(std::uint64_t value) {
  const Address address = changes_[value].address;
  words_.at(address).possible.erase(value);
  words_.at(address).strays.erase(value);
  for (auto& [step, cut] : cuts_) cut.values[address].erase(value);
}

void Ledger::acknowledged(std::uint64_t value) {
  const Change& change = changes_[value];
  if (!current(change)) return;
  const std::size_t disks =
      witness_.disks_with(change.address, [value](std::uint64_t found) { return found >= value; });
  world_.require(disks >= quorum, "durability: {:x} in page {} was acknowledged on {} disks", value,
                 raw(change.address.page), disks);
  Word& word = words_.at(change.address);
  word.acknowledged = std::max(word.acknowledged, value);
  if (word.strays.erase(value) != 0) word.possible.insert(value);
}

std::uint64_t Ledger::least(const Actor& actor, const Word& word) const {
  const auto made = word.made.find(actor.attempt);
  return std::max({word.acknowledged, word.seen, made == word.made.end() ? 0 : made->second});
}

Ledger::Glance Ledger::begin_read(const Actor& actor, PageId page) const {
  Glance glance{page, upheavals_};
  for (auto entry = words_.lower_bound({page}); entry != words_.end() && entry->first.page == page; ++entry) {
    const auto& [address, word] = *entry;
    glance.least[address] = least(actor, word);
    glance.latest[address] = word.made.empty() ? 0 : word.made.rbegin()->second;
  }
  return glance;
}

void Ledger::saw(const Actor& actor, const Glance& glance, Address address, std::uint64_t value, By by) {
  const auto require = [&](bool condition, std::string_view otherwise) {
    return world_.require(condition, "lending: node {}, in attempt {}, read {:x} from page {} word {}, {}",
                          raw(actor.node.node), actor.attempt, value, raw(address.page), address.word,
                          otherwise);
  };
  if (!require(value == 0 || (value < changes_.size() && changes_[value].address == address),
               "which nobody wrote"))
    return;
  const Change& change = changes_[value];
  const bool borrowed = by != By::call && actor.lends && change.author.attempt == actor.attempt;
  // Where nothing is lent, the processes of one node share its dirty pages.
  const bool shared =
      by == By::load_of_dirty_page && !change.author.lends && change.author.node == actor.node;
  const auto disks = [&] {
    return witness_.disks_with(address, [value](std::uint64_t found) { return found == value; });
  };
  if (value != 0 && !borrowed && !shared) require(disks() >= quorum, "which three keepers have not synced");
  if (borrowed && change.author.node != actor.node && disks() == 0) world_.count("loads of a lent store");
  if (rewinding_ || glance.upheavals != upheavals_) return;
  Word& word = words_.at(address);
  if (word.strays.erase(value) != 0) word.possible.insert(value);
  require(word.possible.contains(value), "which was refused or undone");
  const std::uint64_t least = glance.least.at(address);
  if (value < least) require(false, fmt::format("which is older than {:x}", least));

  const std::uint64_t latest = glance.latest.at(address);
  if (value < latest && changes_[latest].author.attempt > actor.ended)
    require(false, fmt::format("although the attempt that made {:x} goes on", latest));
  if (borrowed) applied(actor, value);
  if (!borrowed && !shared) word.seen = std::max(word.seen, value);
}

void Ledger::cut(const Actor& actor, std::uint64_t step) {
  Cut& cut = cuts_[step] = {.open = !actor.restored, .upheavals = upheavals_};
  for (std::size_t value = 1; rewinding_ && value < changes_.size(); ++value)
    cut.values[changes_[value].address].insert(value);
  for (const auto& [address, word] : words_) {
    std::set<std::uint64_t>& values = cut.values[address];
    if (rewinding_) values.insert(0);
    values.insert(word.possible.lower_bound(least(actor, word)), word.possible.end());
    if (cut.open) values.insert(word.strays.begin(), word.strays.end());
  }
}

void Ledger::cut_after(std::uint64_t step, const Glance& glance) {
  if (rewinding_ || glance.upheavals != upheavals_) return;
  for (const auto& [address, least] : glance.least) {
    std::set<std::uint64_t>& values = cuts_.at(step).values[address];
    values.erase(values.begin(), values.lower_bound(least));
  }
}

void Ledger::saved(std::uint64_t step) {
  saved_step_ = std::max(saved_step_, step);
  Cut& cut = cuts_.at(step);
  cut.open = false;
  if (rewinding_ || cut.upheavals != upheavals_) return;
  for (const auto& [address, values] : cut.values) {
    if (!values.empty() && *values.begin() != 0) acknowledged(*values.begin());
  }
}

void Ledger::saw_pinned(std::uint64_t step, PageId page, const SharedBytes& bytes) {
  world_.count("pinned reads");
  if (saved_step_ > step) world_.count("pinned reads of a checkpoint that was replaced");
  for (const auto& [address, values] : cuts_.at(step).values) {
    const std::uint64_t value = word_of(bytes, address.word);
    world_.require(address.page != page || values.contains(value),
                   "pin: page {} word {} was read as {:x}, which is not of step {}", raw(page), address.word,
                   value, step);
  }
}

std::uint64_t Ledger::begin_restore() {
  rewinding_ = true;
  ++upheavals_;
  return ++restores_;
}

void Ledger::restore_refused(std::uint64_t restore, bool rewinding) {
  if (restore != restores_) return;
  rewinding_ = rewinding;
  ++upheavals_;
}

void Ledger::restored(std::uint64_t restore, std::uint64_t step, std::uint32_t ended) {
  if (restore != restores_ || !rewinding_) return;
  if (!world_.require(cuts_.contains(step), "restore: step {} was committed before all had arrived", step))
    return;
  world_.require(step >= saved_step_, "restore: went back to step {}, although step {} was saved", step,
                 saved_step_);
  if (cuts_.rbegin()->first > step) world_.count("restores past a checkpoint that was not saved");
  saved_step_ = step;
  undone_ = std::max(undone_, ended);
  rewinding_ = false;
  ++upheavals_;
  for (auto& [number, cut] : cuts_) cut.open = false;
  for (auto& [address, word] : words_) {
    word.possible = cuts_.at(step).values[address];
    word.acknowledged = word.seen = word.possible.empty() ? 0 : *word.possible.begin();
    word.made.clear();
  }
}

}  // namespace fdsm::sim
