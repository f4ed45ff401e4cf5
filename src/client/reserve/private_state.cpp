#include "client/reserve/private_state.h"

#include "arrays/connected.h"
#include "client/attachment.h"
#include "client/mapped_range.h"
#include "client/output/flushing.h"
#include "job/record.h"

namespace fdsm {
namespace {

using arrays::Checked;

/// Of all handles, which share their rank's table.
constinit std::mutex private_state_mutex;
[[maybe_unused]] const bool children_find_it_free =
    run_in_children([] { new (&private_state_mutex) std::mutex; });

/// A rank's process lives for one attempt, so this outlasts its handles.
constinit bool rank_has_restored = false;
constinit std::optional<std::uint64_t> step_last_restored;
/// Until then, checkpoints need not look for values to carry.
constinit bool has_met_reserve = false;
/// From a restore until the first use of its store.
constinit std::optional<ClusterName> cluster_with_unmarked_values;

void note_restore(Attachment& caller, std::uint64_t step) {
  const std::lock_guard lock{private_state_mutex};
  step_last_restored = step;
  cluster_with_unmarked_values = caller.link->cluster_name();
  if (has_met_reserve) return;
  const Caller::Whole whole{*caller.link, caller.timeout()};
  const auto reserve = Reserve::open(caller);
  has_met_reserve = reserve ? reserve->bytes() != 0 : reserve.error().code != FDSM_INVALID;
}

int refuse_unrestored() {
  return fail(
      Outcome::invalid,
      "fdsm_restore has failed to put back this process's variables and files, and must succeed first");
}

int flush_before_cutting() {
  const Result<> flushed = flushing::flush_output(1);
  return flushed ? int{FDSM_OK} : fail(Outcome::invalid, flushed.error().message);
}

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

int PrivateState::visit_all(Attachment& caller, const std::function<int(PrivateState&)>& visit) {
  int last_failure = FDSM_OK;
  Listing::visit_all([&](Attachment& handle) {
    if (handle.link->cluster_name() != caller.link->cluster_name()) return;
    const std::lock_guard lock{private_state_mutex};
    if (const int code = visit(handle.private_state); code != FDSM_OK) last_failure = code;
  });
  return last_failure;
}

int PrivateState::with_store(Attachment& self, const Use& use) {
  const auto whole = Caller::Whole::to_the_end(*self.link);
  auto reserve = Reserve::open(self);
  if (!reserve) return arrays::report(reserve.error());
  auto store = RankStore::open(*reserve, static_cast<std::uint32_t>(self.place->rank));
  if (!store) return arrays::report(store.error());
  has_met_reserve = true;
  if (cluster_with_unmarked_values == self.link->cluster_name()) {
    store->mark_stale(step_last_restored.value_or(0));
    cluster_with_unmarked_values.reset();
  }
  const Checked<void> used = use(*reserve, *store);
  const Checked<void> written = store->write_table();
  return !used ? arrays::report(used.error()) : !written ? arrays::report(written.error()) : FDSM_OK;
}

Checked<void> PrivateState::make_room(Reserve& reserve, RankStore& store, const Variables& variables,
                                      std::span<KeptFile> files) {
  if (!variables.empty()) ARRAYS_TRY(reserve.check_rank_count());
  std::vector<RankStore::Wish> wishes;
  for (const auto& [name, memory] : variables) {
    if (const RankStore::Entry* saved = store.value_of(name);
        saved != nullptr && saved->bytes != memory.size()) {
      return arrays::refuse("variable '" + name + "' has a size of " + std::to_string(memory.size()) +
                            " bytes, and of " + std::to_string(saved->bytes) +
                            " in the checkpoint; give it that size, or start over with --fresh");
    }
    wishes.push_back({name, memory.size()});
  }
  for (const KeptFile& file : files) wishes.push_back(file.wish());
  return store.make_room(wishes);
}

int PrivateState::put_back(Attachment& self, const Variables& variables, std::span<KeptFile> files,
                           bool in_restore) {
  return with_store(self, [&](Reserve& reserve, RankStore& store) -> Checked<void> {
    const auto job = job::read_record(*self.link);
    if (!job) return arrays::refuse(last_error(), raw(job.error()));
    if (!variables.empty()) ARRAYS_TRY(reserve.check_rank_count());
    for (const auto& [name, memory] : variables) {
      if (in_restore && early_names_.contains(name)) ARRAYS_TRY(check_taken_at(job->step, store, name));
      if (!store.is_stale(name)) continue;
      const RankStore::Entry* saved = store.value_of(name);
      if (saved == nullptr) return refuse_never_taken(job->step, name);
      if (saved->step != job->step) return refuse_stale(job->step, *saved);
    }
    ARRAYS_TRY(make_room(reserve, store, variables, files));
    for (const auto& [name, memory] : variables) {
      if (const RankStore::Entry* saved = store.value_of(name)) {
        ARRAYS_TRY(store.get(*saved, memory.data()));
      } else if (const auto first = first_values_.find(name); first != first_values_.end()) {
        std::ranges::copy(first->second, memory.begin());
      } else {
        first_values_.try_emplace(name, memory.begin(), memory.end());
        const std::uint64_t step = step_last_restored.value_or(0);
        if (!in_restore && step != 0 && !ended_names_.contains(name)) {
          say("the checkpoint of step " + std::to_string(step) + " lacks variable '" + name,
              "' of rank " + std::to_string(self.place->rank), ", so it keeps its first values");
        }
      }
    }
    for (KeptFile& file : files) ARRAYS_TRY(file.put_back(self, reserve, *job));
    return {};
  });
}

void PrivateState::catch_up(Attachment& self) {
  if (const std::lock_guard lock{private_state_mutex}; stage_ == Stage::restored) return;
  bool restored = false;
  std::ignore = visit_all(self, [&](PrivateState& other) {
    restored = restored || other.stage_ == Stage::restored;
    return FDSM_OK;
  });
  const std::lock_guard lock{private_state_mutex};
  if (stage_ != Stage::refused && (restored || (self.place->in_job && rank_has_restored)))
    stage_ = Stage::restored;
}

int PrivateState::protect(Attachment& self, const std::string& name, std::span<std::byte> memory) {
  catch_up(self);
  const std::lock_guard lock{private_state_mutex};
  if (const auto known = variables_.find(name); known != variables_.end()) {
    if (known->second.size() == memory.size()) return known->second = memory, FDSM_OK;
    return fail(Outcome::invalid, "variable '" + name + "' is protected with a size of " +
                                      std::to_string(known->second.size()) + " bytes, not " +
                                      std::to_string(memory.size()) +
                                      "; to change that, end its protection first");
  }
  // Without a mapping, as under Valgrind, each checkpoint waits for its pages to be saved.
  if (void* base = nullptr; Mapping::current() == nullptr) (void)fdsm_map(&self, &base);
  const int code = stage_ == Stage::restored ? put_back(self, {{name, memory}}, {}, false) : FDSM_OK;
  if (stage_ != Stage::restored) early_names_.insert(name);
  if (code == FDSM_OK) variables_.emplace(name, memory);
  return code;
}

int PrivateState::release(Attachment& self, const std::string& name) {
  catch_up(self);
  const std::lock_guard lock{private_state_mutex};
  variables_.erase(name);
  first_values_.erase(name);
  ended_names_.insert(name);
  if (stage_ == Stage::registering || stage_ == Stage::refused) return early_names_.erase(name), FDSM_OK;
  return with_store(self, [&](Reserve&, RankStore& store) {
    return early_names_.contains(name) ? store.retire(name) : store.drop(name);
  });
}

int PrivateState::keep_file(Attachment& self, const char* path) {
  auto file = KeptFile::at(path);
  if (!file) return arrays::report(file.error());
  catch_up(self);
  const std::lock_guard lock{private_state_mutex};
  if (std::ranges::count(files_, file->path(), &KeptFile::path) != 0) return FDSM_OK;
  if (stage_ == Stage::restored) {
    if (const int code = flush_before_cutting(); code != FDSM_OK) return code;
    if (const int code = put_back(self, {}, {&*file, 1}, false); code != FDSM_OK) return code;
  } else if (stage_ == Stage::registering && self.place->in_job) {
    if (const int code = flush_before_cutting(); code != FDSM_OK) return code;
    const auto whole = Caller::Whole::to_the_end(*self.link);
    const auto job = job::read_record(*self.link);
    if (!job) return raw(job.error());
    if (const auto begun = file->begin_attempt(self, *job); !begun) return arrays::report(begun.error());
  }
  files_.push_back(std::move(*file));
  return FDSM_OK;
}

int PrivateState::carry_unprotected(Attachment& caller, std::uint64_t step, Taken& taken) {
  // Only a restore shows that these steps follow the ones at which the values were taken.
  if (const std::lock_guard lock{private_state_mutex}; !has_met_reserve || !step_last_restored)
    return FDSM_OK;
  std::set<std::string> names;
  std::ignore = visit_all(caller, [&](PrivateState& state) {
    for (const auto& [name, memory] : state.variables_) names.insert(name);
    return FDSM_OK;
  });
  const std::lock_guard lock{private_state_mutex};
  return with_store(caller, [&](Reserve& reserve, RankStore& store) {
    // Those of another rank count are not this rank's.
    if (!reserve.check_rank_count()) return Checked<void>{};
    if (!store.entries().empty()) taken = Taken::variables;
    return store.carry_all_but(names, step);
  });
}

int PrivateState::take_all(Attachment& caller, std::uint64_t step, Taken& taken) {
  if (const int code = carry_unprotected(caller, step, taken); code != FDSM_OK) return code;
  return visit_all(caller, [&](PrivateState& state) -> int {
    if (state.stage_ == Stage::refused) return refuse_unrestored();
    if (state.stage_ == Stage::registering) state.stage_ = Stage::checkpointed;
    if (state.empty()) return FDSM_OK;
    taken = std::max(taken, state.variables_.empty() ? Taken::files : Taken::variables);
    return with_store(caller, [&](Reserve& reserve, RankStore& store) -> Checked<void> {
      ARRAYS_TRY(make_room(reserve, store, state.variables_, state.files_));
      for (KeptFile& file : state.files_) ARRAYS_TRY(file.take(caller, store, step));
      if (state.variables_.empty()) return {};
      // First, since a write or an atomic waits until all earlier stores are saved.
      ARRAYS_TRY(store.write_table().and_then([&] { return reserve.fix_rank_count(); }));
      for (const auto& [name, memory] : state.variables_) ARRAYS_TRY(store.put(name, memory.data(), step));
      return {};
    });
  });
}

// Without the mutex, whose holder may be waiting to store.
int PrivateState::check_copies(Attachment& caller, Taken taken) {
  if (taken == Taken::nothing) return FDSM_OK;
  const auto whole = Caller::Whole::to_the_end(*caller.link);
  const auto intact = Reserve::open(caller).and_then([&](Reserve reserve) -> Checked<void> {
    const auto store = RankStore::open(reserve, static_cast<std::uint32_t>(caller.place->rank));
    ARRAYS_TRY(store);
    if (store->entries().empty() || (taken == Taken::variables && !reserve.check_rank_count()))
      return reserve.overwritten();
    return store->check_values();
  });
  return intact ? FDSM_OK : arrays::report(intact.error());
}

void PrivateState::note_checkpoint(Attachment& caller) {
  std::ignore = visit_all(caller, [](PrivateState& state) { return state.first_values_.clear(), FDSM_OK; });
}

int PrivateState::before_restore(Attachment& caller) {
  return visit_all(
      caller, [](PrivateState& state) { return state.files_.empty() ? FDSM_OK : flush_before_cutting(); });
}

int PrivateState::put_all_back(Attachment& caller, std::uint64_t step) {
  note_restore(caller, step);
  return visit_all(caller, [&](PrivateState& state) {
    const int code = state.empty() ? FDSM_OK : state.put_back(caller, state.variables_, state.files_, true);
    state.stage_ = code == FDSM_OK ? Stage::restored : Stage::refused;
    if (caller.place->in_job) rank_has_restored = true;
    return code;
  });
}

}  // namespace fdsm

using namespace fdsm;

int fdsm_protect(fdsm_t* dsm, const char* name, void* pointer, size_t bytes) {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    if (name == nullptr || (pointer == nullptr && bytes != 0)) return given_null("fdsm_protect");
    if (self.link->inherited()) return raw(Caller{*self.link, {}}.standing());
    if (!arrays::check_name(name)) {
      return fail(Outcome::invalid, "a variable's name takes 1 to " + std::to_string(FDSM_NAME_MAX) +
                                        " bytes, and no control characters");
    }
    if (pointer == nullptr) return self.private_state.release(self, name);
    const std::string label = "variable '" + std::string{name} + "'";
    if (bytes > self.size()) {
      return fail(Outcome::invalid, "the block has no room for " + label + ": it has " +
                                        std::to_string(self.size()) + " bytes, and that takes " +
                                        std::to_string(bytes) + "; use a cluster with a larger --size");
    }
    if (overlaps_block(reinterpret_cast<std::uintptr_t>(pointer), bytes))
      return fail(Outcome::invalid, label + " lies in the block, which every checkpoint keeps already");
    return self.private_state.protect(self, name, {static_cast<std::byte*>(pointer), bytes});
  });
}

int fdsm_keep_file(fdsm_t* dsm, const char* path) {
  return with_attachment(dsm, [&](Attachment& self) -> int {
    if (path == nullptr) return given_null("fdsm_keep_file");
    if (self.link->inherited()) return raw(Caller{*self.link, {}}.standing());
    return self.private_state.keep_file(self, path);
  });
}
