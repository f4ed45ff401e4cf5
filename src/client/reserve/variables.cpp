#include "client/reserve/variables.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/connection/process.h"

namespace fdsm {
namespace {

using arrays::Checked;
using Turn = RankStore::Turn;

/// No phase of a program is shorter.
constexpr std::uint64_t few_steps = 4;

constexpr const char* advice_if_stale =
    "; to begin it anew, end its protection after fdsm_restore and only then protect it, "
    "or else start over with --fresh";

Checked<void> refuse_never_taken(std::uint64_t step, const std::string& name) {
  return arrays::refuse("the checkpoint of step " + std::to_string(step) + " lacks variable '" + name +
                        "', which was in use before that step" + advice_if_stale);
}

Checked<void> refuse_stale(std::uint64_t step, const RankStore::Entry& saved) {
  return arrays::refuse("the checkpoint of step " + std::to_string(step) + " has variable '" +
                        saved.name.data() + "' as it was at step " + std::to_string(saved.step) +
                        advice_if_stale);
}

/// A checkpoint that another program or a load has taken may have no value, or an old one.
Checked<void> check_taken_at(std::uint64_t step, const RankStore& store, const std::string& name) {
  const RankStore::Entry* saved = store.value_of(name);
  if (saved != nullptr ? saved->step == step : step == 0 || store.is_retired(name)) return {};
  if (saved != nullptr) return refuse_stale(step, *saved);
  return arrays::refuse("the checkpoint of step " + std::to_string(step) + " lacks variable '" + name +
                        "'; to accept that, protect it after fdsm_restore, or else start over with --fresh");
}

std::uint64_t digest_of(std::span<const std::byte> bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

constexpr std::uint64_t digest_mask = (1U << RankStore::Entry::digest_bits) - 1;

/// As an entry has it, and never zero.
std::uint64_t shortened(std::uint64_t digest) { return digest % digest_mask + 1; }

std::uint64_t digest_of_form(const std::string& form) {
  return form.empty() ? 0 : shortened(XXH3_64bits(form.data(), form.size()));
}

bool is_blank_or(const RankStore::Entry& copy, std::span<const std::byte> memory) {
  const std::uint64_t checksum = Reserve::checksum_of(copy.at, memory);
  return checksum == 0 || checksum == copy.checksum;
}

Checked<void> refuse_size(const std::string& name, std::size_t bytes, std::size_t saved) {
  return arrays::refuse("variable '" + name + "' has a size of " + std::to_string(bytes) + " bytes, and of " +
                        std::to_string(saved) +
                        " in the checkpoint; give it that size, or start over with --fresh");
}

}  // namespace

std::set<std::string> Variables::names() const {
  std::set<std::string> names;
  for (const auto& [name, variable] : variables_) names.insert(name);
  return names;
}

std::uint64_t Variables::digest() const {
  std::uint64_t all = 0;
  for (const auto& [name, variable] : variables_)
    all = 31 * all + (variable.watch->freed() ? 0 : digest_of(variable.memory));
  return all;
}

std::map<std::string, std::uint64_t> Variables::digests() const {
  std::map<std::string, std::uint64_t> all;
  for (const auto& [name, variable] : variables_)
    all[name] = variable.watch->freed() ? 0 : digest_of(variable.memory);
  return all;
}

Checked<void> Variables::check_own(const std::string& name, const Attachment& handle) const {
  if (!has(name) || variables_.at(name).handle == &handle) return {};
  return arrays::refuse("variable '" + name +
                        "' is protected through another handle of this process; give each a name of its own");
}

Checked<void> Variables::check_none_freed() const {
  for (const auto& [name, variable] : variables_) {
    if (!variable.watch->freed()) continue;
    return arrays::refuse(
        "the memory of variable '" + name +
        "' has been freed, as by an assignment to a whole Fortran allocatable; assign to its "
        "elements, as in u(:) = ..., or protect it again after it moves, or end its protection");
  }
  return {};
}

Checked<void> Variables::check_none_in_doubt() const {
  if (rolled_back_) {
    return arrays::refuse(
        "variable '" + *rolled_back_ +
        "' had changed since another handle had it, and protecting it again has undone that; "
        "keep that handle, or end the protection before each new one, or call fdsm_restore");
  }
  if (unclaimed_.empty()) return {};
  const auto& [old, missing] = *unclaimed_.begin();
  return arrays::refuse(
      "the checkpoint lacks variable '" + missing + "', and has '" + old +
      "' of another build, which this one has not protected; if they are the same, keep the old "
      "name, and otherwise end the protection of '" +
      missing + "' before you protect it");
}

Checked<void> Variables::check_phase(const std::string& name, const Variable& variable) const {
  // A name that is there from the start, or is often renewed, serves no phases unless it begins in the same
  // way.
  const bool may_serve_phases = !early_names_.contains(name) && !turns_.contains(name);
  const auto is_next_phase = [&](const std::map<std::string, Ended>& ended, bool is_likely) {
    const auto last = ended.find(name);
    return last != ended.end() && last->second.bytes == variable.memory.size() &&
           last->second.digest != variable.first_digest &&
           ((may_serve_phases && is_likely) || last->second.first_digest == variable.first_digest);
  };
  // An earlier phase has been given the value of one that began like this.
  const auto given = of_later_turns_.find(name);
  const bool is_owner = given != of_later_turns_.end() && given->second.bytes == variable.memory.size() &&
                        given->second.origin == shortened(variable.first_digest);
  if (!is_next_phase(finished_, !unseen_.contains(name)) &&
      (has_gone_on_ || !(is_owner || is_next_phase(passed_over_, true))))
    return {};
  return arrays::refuse(
      "variable '" + name +
      "' is protected anew with other values, and a restart could not tell whose "
      "the checkpoint's are; give each phase a name of its own, or if it is one variable, end its "
      "protection only when its size changes");
}

void Variables::add_early(const std::string& name, const Given& given) {
  early_names_.insert(name);
  variables_.emplace(name, History{given}).first->second.is_early = true;
}

Checked<void> Variables::note_missing(const RankStore& store, const job::JobRecord& job,
                                      const std::string& name, std::size_t bytes) {
  say("the checkpoint of step " + std::to_string(restored_step_) + " lacks variable '" + name,
      "' of rank " + std::to_string(store.rank()), ", so it keeps its first values");
  const auto edition = edition_.number(store);
  ARRAYS_TRY(edition);
  // Version 0.3.0 listed no parts, so only the launchers know whose its values are.
  if (!*edition && job.active() && !job.program_changed) return {};
  for (const RankStore::Entry& entry : store.entries()) {
    const std::string other = entry.name.data();
    if (entry.has_value == 0 || entry.bytes != bytes || !arrays::check_name(other)) continue;
    const bool is_known = has(other) || ended_names_.contains(other) || first_sizes_.contains(other);
    if (!is_known && *edition != std::uint64_t{entry.edition}) unclaimed_.emplace(other, name);
  }
  return {};
}

bool Variables::has_changed_since_left(const std::string& name, const Variable& variable) const {
  if (!left_.contains(name)) return false;
  const History& left = left_.at(name);
  // A new buffer may have got the old one's address.
  return left.is_early && variable.memory.data() == left.memory.data() && !left.watch->freed() &&
         variable.first_digest != left.first_digest &&
         !is_blank_or(left.last_copy.value_or(RankStore::Entry{}), variable.memory);
}

Checked<void> Variables::check_no_put(const RankStore& store, const std::string& name,
                                      const Variable& variable) {
  const RankStore::Entry* saved = store.value_of(name);
  const bool knows_first_values = saved != nullptr && saved->origin != 0 && saved->turn == Turn::first;
  if (!knows_first_values || saved->origin == shortened(variable.first_digest) ||
      is_blank_or(*saved, variable.memory))
    return {};
  const auto is_late = Namesakes::any_is_ahead(store, name);
  ARRAYS_TRY(is_late);
  if (!*is_late) return {};
  return arrays::refuse(
      "variable '" + name +
      "' does not have its first values, and another rank has gone on without it, so this call "
      "could undo that one's put; protect it before fdsm_restore, or right after a barrier");
}

Checked<void> Variables::add_late(RankStore& store, const job::JobRecord& job, const std::string& name,
                                  const Given& given) {
  const AtExit refused{[&] { Namesakes::withdraw(store, name); }};
  ARRAYS_TRY(Namesakes::announce(store, name, given.memory));
  Variable variable{History{given}};
  variable.first_digest = digest_of(given.memory);
  variable.begun_at = last_step_;
  variable.is_early = left_.contains(name) && left_.at(name).is_early;
  variable.follows_another = ended_names_.contains(name);
  const bool has_moved_on = has_changed_since_left(name, variable);
  ARRAYS_TRY(check_no_put(store, name, variable));
  ARRAYS_TRY(check_phase(name, variable));
  if (passed_over_.contains(name)) ARRAYS_TRY(drop(store, name));
  ARRAYS_TRY(put_back(store, job.step, {{name, variable}}));
  if (store.value_of(name) == nullptr && !variable.follows_another && restored_step_ != 0)
    ARRAYS_TRY(note_missing(store, job, name, given.memory.size()));
  const RankStore::Entry* saved = store.value_of(name);
  if (saved != nullptr) {
    variable.digest_put_back = digest_of(given.memory);
    variable.last_copy = *saved;
    if (has_moved_on && variable.digest_put_back != variable.first_digest) rolled_back_ = name;
  }
  if (saved != nullptr && saved->turn >= Turn::renewed) turns_.emplace(name, Turn{saved->turn});
  if (first_sizes_.try_emplace(name, given.memory.size()).first->second != given.memory.size())
    turns_[name] = Turn::resized;
  // An array that is often made anew may well begin in the same way each time.
  if (saved != nullptr && saved->turn != Turn::first &&
      saved->origin != shortened(variable.digest_put_back) &&
      (saved->turn == Turn::later || saved->origin != shortened(variable.first_digest)))
    of_later_turns_.emplace(name, *saved);
  unclaimed_.erase(name);
  variables_.emplace(name, std::move(variable));
  return saved != nullptr ? namesakes_.await(store, name) : Checked<void>{};
}

Checked<void> Variables::move(const std::string& name, const Given& given) {
  Variable& known = variables_.at(name);
  if (known.memory.size() != given.memory.size()) {
    return arrays::refuse("variable '" + name + "' is protected with a size of " +
                          std::to_string(known.memory.size()) + " bytes, not " +
                          std::to_string(given.memory.size()) + "; to change that, end its protection first");
  }
  if (known.form != given.form && !known.form.empty() && !given.form.empty()) {
    return arrays::refuse("variable '" + name + "' is protected as " + known.form + ", not " + given.form +
                          ", so a restart would misread it; keep its form, as by assigning in place");
  }
  known.memory = given.memory;
  known.watch = std::make_shared<FreeWatch>(given.memory);
  return {};
}

void Variables::withdraw(const std::string& name) {
  variables_.erase(name);
  first_values_.erase(name);
  early_names_.erase(name);
  ended_names_.insert(name);
}

Checked<void> Variables::end(RankStore& store, const std::string& name) {
  ended_names_.insert(name);
  unclaimed_.erase(name);
  left_.erase(name);
  const auto ended = variables_.extract(name);
  const RankStore::Entry* saved = store.value_of(name);
  finished_.erase(name);
  if (!ended) passed_over_.erase(name);
  if (ended && saved == nullptr) ++unseen_[name];
  if (ended && saved != nullptr && ended.mapped().follows_another && ended.mapped().digest_put_back == 0 &&
      last_step_ - ended.mapped().begun_at == 1)
    turns_.emplace(name, Turn::renewed);
  if (!ended || saved == nullptr || ended.mapped().watch->freed() ||
      (has_gone_on_ ? early_names_.contains(name) : saved->turn == Turn::first))
    return drop(store, name);
  std::vector<std::byte> bytes(saved->bytes);
  ARRAYS_TRY(store.get(*saved, bytes.data()));
  if (!std::ranges::equal(bytes, ended.mapped().memory)) return drop(store, name);
  const Ended value{bytes.size(), digest_of(bytes), ended.mapped().first_digest};
  if (!has_gone_on_) return passed_over_[name] = value, Checked<void>{};
  // A restart from an earlier step cannot skip this phase.
  if (last_step_ == taken_step_ && value.digest != value.first_digest &&
      value.digest != ended.mapped().digest_put_back)
    finished_[name] = value;
  return drop(store, name);
}

Checked<void> Variables::drop(RankStore& store, const std::string& name) const {
  return early_names_.contains(name) ? store.retire(name) : store.drop(name);
}

void Variables::forget(const Attachment& handle) {
  for (const auto& [name, variable] : variables_) {
    if (variable.handle == &handle) left_[name] = static_cast<const History&>(variable);
  }
  std::erase_if(variables_, [&](const auto& named) { return named.second.handle == &handle; });
}

void Variables::inherit(const Variables& parents) {
  left_ = parents.left_;
  rolled_back_ = parents.rolled_back_;
  for (const auto& [name, variable] : parents.variables_) left_[name] = static_cast<const History&>(variable);
}

Checked<void> Variables::make_room(RankStore& store, const Named& variables) {
  ARRAYS_TRY(store.reserve().check_rank_count());
  std::vector<RankStore::Wish> wishes;
  for (const auto& [name, variable] : variables) {
    wishes.push_back({name, variable.memory.size()});
    const RankStore::Entry* saved = store.value_of(name);
    if (saved == nullptr) continue;
    if (saved->bytes != variable.memory.size())
      return refuse_size(name, variable.memory.size(), saved->bytes);
    if (saved->form != 0 && !variable.form.empty() && saved->form != digest_of_form(variable.form)) {
      return arrays::refuse("variable '" + name + "' is " + variable.form +
                            ", and has another type, shape or order in the checkpoint; give it those, or "
                            "start over with --fresh");
    }
  }
  std::uint64_t wished = 0;
  for (const RankStore::Wish& wish : wishes) wished += wish.bytes;
  ARRAYS_TRY(store.give_back_room(wished));
  return store.make_room(wishes);
}

Checked<void> Variables::take(RankStore& store, std::uint64_t step) {
  const std::uint64_t steps = steps_since_ != 0 ? steps_since_ : step - std::min(step, taken_step_);
  for (auto& [name, count] : unseen_) {
    if (std::exchange(count, 0) * few_steps > steps) turns_.emplace(name, Turn::renewed);
  }
  note_step(step);
  for (auto value = passed_over_.begin(); has_gone_on_ && value != passed_over_.end();
       value = passed_over_.erase(value)) {
    if (!has(value->first)) ARRAYS_TRY(drop(store, value->first));
  }
  if (empty()) return {};
  ARRAYS_TRY(check_none_freed());
  ARRAYS_TRY(make_room(store, variables_));
  const auto edition = edition_.take(store, step);
  ARRAYS_TRY(edition);
  // First, since a write or an atomic waits until all earlier stores are saved.
  ARRAYS_TRY(store.write_table().and_then([&] { return store.reserve().fix_rank_count(); }));
  for (auto& [name, variable] : variables_) {
    const RankStore::Entry* saved = store.value_of(name);
    Turn turn = turns_.contains(name) ? turns_.at(name) : saved != nullptr ? saved->turn : Turn::first;
    if (turn == Turn::first && variable.follows_another &&
        digest_of(variable.memory) != variable.first_digest)
      turn = Turn::later;
    ARRAYS_TRY(store.put(name, variable.memory.data(), step));
    RankStore::Entry& entry = store.entry(name);
    entry.turn = turn;
    entry.edition = *edition;
    entry.form = digest_of_form(variable.form) & digest_mask;
    if (saved == nullptr) {
      entry.origin = shortened(variable.first_digest) & digest_mask;
      entry.begun_at = variable.begun_at % 13;
    }
    variable.last_copy = entry;
  }
  return {};
}

void Variables::note_restore(std::uint64_t step, std::uint64_t program_digest) {
  if (program_digest != 0) edition_.note("/job", std::as_bytes(std::span{&program_digest, 1}));
  restored_step_ = last_step_ = taken_step_ = step;
  steps_since_ = 0;
  has_gone_on_ = false;
  namesakes_ = {};
  left_.clear();
  rolled_back_.reset();
  passed_over_.clear();
  of_later_turns_.clear();
  finished_.clear();
  std::erase_if(first_values_, [&](const auto& first) { return !has(first.first); });
}

Checked<void> Variables::put_all_back(RankStore& store) {
  ARRAYS_TRY(check_none_freed());
  ARRAYS_TRY(store.reserve().check_rank_count());
  std::erase_if(first_values_, [&](const auto& first) { return store.value_of(first.first) != nullptr; });
  for (const auto& [name, first] : first_values_) {
    if (const std::size_t bytes = variables_.at(name).memory.size(); bytes != first.size())
      return refuse_size(name, bytes, first.size());
  }
  for (auto& [name, variable] : variables_) {
    if (early_names_.contains(name)) ARRAYS_TRY(check_taken_at(restored_step_, store, name));
    if (variable.first_digest == 0) variable.first_digest = digest_of(variable.memory);
  }
  ARRAYS_TRY(put_back(store, restored_step_, variables_));
  for (auto& [name, variable] : variables_) {
    const RankStore::Entry* saved = store.value_of(name);
    if (saved != nullptr) store.entry(name).returned = RankStore::Return::restored;
    variable.last_copy = saved != nullptr ? std::optional{*saved} : std::nullopt;
  }
  for (const auto& [name, first] : first_values_)
    std::ranges::copy(first, variables_.at(name).memory.begin());
  return {};
}

Checked<void> Variables::put_back(RankStore& store, std::uint64_t step, const Named& variables) {
  ARRAYS_TRY(store.reserve().check_rank_count());
  for (const auto& [name, variable] : variables) {
    if (!store.is_stale(name)) continue;
    const RankStore::Entry* saved = store.value_of(name);
    if (saved == nullptr) return refuse_never_taken(step, name);
    if (saved->step != step) return refuse_stale(step, *saved);
  }
  ARRAYS_TRY(make_room(store, variables));
  for (const auto& [name, variable] : variables) {
    const RankStore::Entry* saved = store.value_of(name);
    if (saved != nullptr) ARRAYS_TRY(store.get(*saved, variable.memory.data()));
    if (saved == nullptr) first_values_.try_emplace(name, variable.memory.begin(), variable.memory.end());
  }
  return {};
}

}  // namespace fdsm
