#include "client/reserve/variables.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "client/connection/process.h"
#include "client/reserve/reach.h"

namespace fdsm {
namespace {

using arrays::Checked;
using Kind = NameRefusals::Kind;

constexpr const char* advice_if_stale =
    "; to begin it anew, use fdsm_protect_new after fdsm_restore, or else start over with --fresh";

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
  return arrays::refuse(
      "the checkpoint of step " + std::to_string(step) + " lacks variable '" + name +
      "'; if it is new, use fdsm_protect_new after fdsm_restore, or else start over with --fresh");
}

std::uint64_t digest_of(std::span<const std::byte> bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

constexpr std::uint64_t digest_mask = (1U << RankStore::Entry::digest_bits) - 1;
constexpr std::uint64_t restore_mask = (1U << RankStore::Entry::restore_bits) - 1;

/// As an entry has it, and never zero.
std::uint64_t shortened(std::uint64_t digest) { return digest % digest_mask + 1; }

std::uint64_t digest_of_form(const std::string& form) {
  return form.empty() ? 0 : shortened(XXH3_64bits(form.data(), form.size()));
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
  if (doubt_) return arrays::refuse(doubt_->cause);
  if (unclaimed_.empty() || missing_.empty()) return {};
  return arrays::refuse("the checkpoint lacks variable '" + *missing_.begin() + "', and has '" +
                        *unclaimed_.begin() +
                        "' of an earlier run, which this one has not protected; if they are the same, keep "
                        "the old name. If not, "
                        "give the old one to fdsm_protect_later, or vouch that nothing was renamed by "
                        "running this job again with --resume");
}

std::optional<Kind> Variables::kind_of_doubt() const {
  if (doubt_) return doubt_->kind;
  return check_none_in_doubt() ? std::nullopt : std::optional{Kind::rename};
}

void Variables::note_job(const job::JobRecord& job) {
  const std::uint64_t run = job.active() ? job.run_id : process_name();
  run_ = static_cast<std::uint32_t>(shortened(run));
  restore_ = (job.restore + (run >> 32)) & restore_mask;
}

void Variables::stamp(RankStore::Entry& entry) const {
  entry.run = run_ & digest_mask;
  entry.restore = restore_ & restore_mask;
}

void Variables::expect(const std::string& name) {
  known_.insert(name);
  unclaimed_.erase(name);
  if (unclaimed_.empty()) missing_.clear();
}

void Variables::add_early(const std::string& name, const Given& given) {
  expect(name);
  early_.insert(name);
  variables_.emplace(name, given);
}

Variables::Fate Variables::fate_of(const RankStore& store, const std::string& name) const {
  const RankStore::Entry* saved = store.value_of(name);
  if (saved != nullptr && saved->run == run_ && saved->restore == restore_) return Fate::left;
  return fates_.contains(name) ? fates_.at(name) : Fate::untouched;
}

std::optional<Variables::Doubt> Variables::doubt_about(const RankStore& store, const job::JobRecord& job,
                                                       const NameRefusals& refusals, const std::string& name,
                                                       const Given& given) const {
  constexpr std::string_view advice_if_reused =
      "; where a new variable begins, use fdsm_protect_new. If it is one variable, as when it is resized, do "
      "not "
      "end its protection, or vouch for that by running this job again with --resume";
  if (given.is_new) return {};
  const std::string label = "variable '" + name + "'";
  const Fate fate = fate_of(store, name);
  if (fate == Fate::left) {
    return Doubt{
        label +
            " has been protected by another handle or process, and its saved value comes back only "
            "once; keep that handle, or call fdsm_restore, or use fdsm_protect_new to keep its own values",
        {}};
  }
  if (fate == Fate::ended && !refusals.is_overruled(Kind::second_use, job)) {
    return Doubt{label + " has been protected before, and a restart could not tell whose the saved value is" +
                     std::string{advice_if_reused},
                 Kind::second_use};
  }
  if (fate != Fate::untouched) return {};
  // A restart that skips the first use would meet no second.
  if (store.value_of(name) != nullptr && refusals.stands(Kind::second_use, job, restored_step_)) {
    return Doubt{"an earlier run has used a name twice after this checkpoint, so the saved value of " +
                     label + " may be another's" + std::string{advice_if_reused},
                 {}};
  }
  if (!job.active() || job.ranks == 1 || !others_can_reach(given.memory)) return {};
  return Doubt{"other ranks may reach " + label +
                   ", and a late protection could undo their puts; protect it "
                   "before fdsm_restore, or call that again after the protection",
               {}};
}

void Variables::note_missing(const RankStore& store, const std::string& name) {
  for (const RankStore::Entry& entry : store.entries()) {
    const std::string other = entry.name.data();
    if (entry.has_value == 0 || entry.run == run_ || known_.contains(other) || !arrays::check_name(other))
      continue;
    unclaimed_.insert(other);
    missing_.insert(name);
  }
}

Checked<void> Variables::add_late(RankStore& store, const job::JobRecord& job, const NameRefusals& refusals,
                                  const std::string& name, const Given& given) {
  note_job(job);
  const std::optional<Doubt> doubt = doubt_about(store, job, refusals, name, given);
  const bool is_missing = !given.is_new && fate_of(store, name) == Fate::untouched &&
                          store.value_of(name) == nullptr && restored_step_ != 0;
  const Named added{{name, Variable{given}}};
  ARRAYS_TRY(doubt ? make_room(store, added) : put_back(store, job.step, added));
  if (!doubt_) doubt_ = doubt;
  stamp(store.entry(name));
  variables_.insert(*added.begin());
  expect(name);
  if (given.is_new) missing_.erase(name);
  if (!is_missing) return {};
  say("the checkpoint of step " + std::to_string(restored_step_) + " lacks variable '" + name,
      "' of rank " + std::to_string(store.rank()), ", so it keeps its first values");
  if (!refusals.is_overruled(Kind::rename, job)) note_missing(store, name);
  return {};
}

Checked<void> Variables::move(const std::string& name, const Given& given) {
  Variable& known = variables_.at(name);
  if (known.memory.size() != given.memory.size()) {
    known.form = given.form;
  } else if (known.form != given.form && !known.form.empty() && !given.form.empty()) {
    return arrays::refuse("variable '" + name + "' is protected as " + known.form + ", not " + given.form +
                          ", so a restart would misread it; keep its form, as by assigning in place");
  }
  known.memory = given.memory;
  known.watch = std::make_shared<FreeWatch>(given.memory);
  return {};
}

Checked<void> Variables::resize(RankStore& store, const std::string& name, const Given& given) {
  ARRAYS_TRY(store.reserve().check_rank_count());
  ARRAYS_TRY(store.drop(name));
  ARRAYS_TRY(make_room(store, {{name, Variable{given}}}));
  return move(name, given);
}

void Variables::withdraw(const std::string& name) {
  variables_.erase(name);
  first_values_.erase(name);
  early_.erase(name);
}

Checked<void> Variables::end(RankStore& store, const std::string& name) {
  const bool is_early = early_.contains(name);
  const bool was_protected = variables_.erase(name) != 0;
  Fate& fate = fates_[name];
  fate = !is_early && (was_protected || fate == Fate::ended) ? Fate::ended : Fate::dropped;
  expect(name);
  return is_early ? store.retire(name) : store.drop(name);
}

void Variables::forget(const Attachment& handle) {
  for (const auto& [name, variable] : variables_) {
    if (variable.handle == &handle) fates_[name] = Fate::left;
  }
  std::erase_if(variables_, [&](const auto& named) { return named.second.handle == &handle; });
}

void Variables::inherit(const Variables& parents) {
  restored_step_ = parents.restored_step_;
  last_step_ = parents.last_step_;
  known_ = parents.known_;
  unclaimed_ = parents.unclaimed_;
  missing_ = parents.missing_;
  doubt_ = parents.doubt_;
  fates_ = parents.fates_;
  for (const auto& [name, variable] : parents.variables_) fates_[name] = Fate::left;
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
  last_step_ = step;
  if (empty()) return {};
  ARRAYS_TRY(check_none_freed());
  ARRAYS_TRY(make_room(store, variables_));
  // First, since a write or an atomic waits until all earlier stores are saved.
  ARRAYS_TRY(store.write_table().and_then([&] { return store.reserve().fix_rank_count(); }));
  for (auto& [name, variable] : variables_) {
    ARRAYS_TRY(store.put(name, variable.memory.data(), step));
    store.entry(name).form = digest_of_form(variable.form) & digest_mask;
    stamp(store.entry(name));
  }
  return {};
}

void Variables::note_restore(std::uint64_t step) {
  restored_step_ = last_step_ = step;
  fates_.clear();
  doubt_.reset();
  std::erase_if(first_values_, [&](const auto& first) { return !has(first.first); });
}

Checked<void> Variables::put_all_back(RankStore& store, const job::JobRecord& job) {
  note_job(job);
  ARRAYS_TRY(check_none_freed());
  ARRAYS_TRY(store.reserve().check_rank_count());
  std::erase_if(first_values_, [&](const auto& first) { return store.value_of(first.first) != nullptr; });
  for (const auto& [name, first] : first_values_) {
    if (const std::size_t bytes = variables_.at(name).memory.size(); bytes != first.size())
      return refuse_size(name, bytes, first.size());
  }
  for (auto& [name, variable] : variables_) {
    if (early_.contains(name)) ARRAYS_TRY(check_taken_at(restored_step_, store, name));
  }
  ARRAYS_TRY(put_back(store, restored_step_, variables_));
  for (const auto& [name, variable] : variables_) stamp(store.entry(name));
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
