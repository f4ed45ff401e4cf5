#include "client/reserve/variables.h"

#include "client/connection/process.h"

namespace fdsm {
namespace {

using arrays::Checked;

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

}  // namespace

std::set<std::string> Variables::names() const {
  std::set<std::string> names;
  for (const auto& [name, variable] : variables_) names.insert(name);
  return names;
}

Checked<void> Variables::check_own(const std::string& name, const Attachment& handle) const {
  if (!has(name) || variables_.at(name).handle == &handle) return {};
  return arrays::refuse("variable '" + name +
                        "' is protected through another handle of this process; give each a name of its own");
}

void Variables::add_early(const std::string& name, const Variable& variable) {
  early_names_.insert(name);
  variables_.emplace(name, variable);
}

Checked<void> Variables::add_late(RankStore& store, std::uint64_t step, const std::string& name,
                                  const Variable& variable) {
  const bool is_news =
      store.value_of(name) == nullptr && !first_values_.contains(name) && !ended_names_.contains(name);
  ARRAYS_TRY(put_back(store, step, {{name, variable}}));
  if (is_news && restored_step_ != 0) {
    say("the checkpoint of step " + std::to_string(restored_step_) + " lacks variable '" + name,
        "' of rank " + std::to_string(store.rank()), ", so it keeps its first values");
  }
  variables_.emplace(name, variable);
  return {};
}

Checked<void> Variables::move(const std::string& name, const Variable& variable) {
  Variable& known = variables_.at(name);
  if (known.memory.size() != variable.memory.size()) {
    return arrays::refuse("variable '" + name + "' is protected with a size of " +
                          std::to_string(known.memory.size()) + " bytes, not " +
                          std::to_string(variable.memory.size()) +
                          "; to change that, end its protection first");
  }
  known = variable;
  return {};
}

void Variables::end(const std::string& name) {
  variables_.erase(name);
  first_values_.erase(name);
  ended_names_.insert(name);
}

Checked<void> Variables::drop(RankStore& store, const std::string& name) const {
  return early_names_.contains(name) ? store.retire(name) : store.drop(name);
}

void Variables::forget(const Attachment& handle) {
  std::erase_if(variables_, [&](const auto& named) {
    return named.second.handle == &handle && (first_values_.erase(named.first), true);
  });
}

Checked<void> Variables::make_room(RankStore& store, const Named& variables) {
  ARRAYS_TRY(store.reserve().check_rank_count());
  std::vector<RankStore::Wish> wishes;
  for (const auto& [name, variable] : variables) {
    const std::size_t bytes = variable.memory.size();
    if (const RankStore::Entry* saved = store.value_of(name); saved != nullptr && saved->bytes != bytes) {
      return arrays::refuse("variable '" + name + "' has a size of " + std::to_string(bytes) +
                            " bytes, and of " + std::to_string(saved->bytes) +
                            " in the checkpoint; give it that size, or start over with --fresh");
    }
    wishes.push_back({name, bytes});
  }
  return store.make_room(wishes);
}

Checked<void> Variables::take(RankStore& store, std::uint64_t step) {
  if (empty()) return {};
  ARRAYS_TRY(make_room(store, variables_));
  // First, since a write or an atomic waits until all earlier stores are saved.
  ARRAYS_TRY(store.write_table().and_then([&] { return store.reserve().fix_rank_count(); }));
  for (const auto& [name, variable] : variables_) ARRAYS_TRY(store.put(name, variable.memory.data(), step));
  return {};
}

Checked<void> Variables::put_all_back(RankStore& store, std::uint64_t step) {
  if (empty()) return {};
  ARRAYS_TRY(store.reserve().check_rank_count());
  for (const auto& [name, variable] : variables_) {
    if (early_names_.contains(name)) ARRAYS_TRY(check_taken_at(step, store, name));
  }
  return put_back(store, step, variables_);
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
    const std::span memory = variable.memory;
    if (const RankStore::Entry* saved = store.value_of(name)) {
      ARRAYS_TRY(store.get(*saved, memory.data()));
    } else if (const auto [first, is_new] = first_values_.try_emplace(name, memory.begin(), memory.end());
               !is_new) {
      std::ranges::copy(first->second, memory.begin());
    }
  }
  return {};
}

}  // namespace fdsm
