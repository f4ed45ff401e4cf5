#include "record/build.h"

#include <algorithm>
#include <utility>

namespace fdsm::job {
namespace {

constexpr std::size_t most_choices = 32;
/// The code of a choice that has had more than there is room for.
constexpr std::uint32_t any_code = 0;

// Among the entries, even names are not those of libraries. A choice has its own less one.
constexpr std::uint32_t name_of_since = 0;
constexpr std::uint32_t name_of_settled = 2;

bool has_name(const std::vector<Library>& all, std::uint32_t name) {
  return std::ranges::count(all, name, &Library::name) != 0;
}

bool allows(const std::vector<Library>& choices, const Library& one) {
  return std::ranges::count(choices, one) != 0 ||
         std::ranges::count(choices, Library{one.name, any_code}) != 0;
}

// The list never gets shorter, so no name comes in after one of its codes has found no room.
void add_choice(std::vector<Library>& choices, const Library& one) {
  if (allows(choices, one)) return;
  if (choices.size() < most_choices) return choices.push_back(one);
  if (const auto known = std::ranges::find(choices, one.name, &Library::name); known != choices.end())
    known->code = any_code;
}

/// The system's files give up their room first, and then those that have come last.
void make_fit(Build& build) {
  std::ranges::stable_partition(build.libraries,
                                [](const Library& one) { return one.code != Library::of_system; });
  const std::size_t others = build.entries().size() - build.libraries.size();
  build.libraries.resize(std::min(build.libraries.size(), most_libraries - others));
}

}  // namespace

bool Build::conflicts_with(const Library& other) const {
  const auto known = std::ranges::find(libraries, other.name, &Library::name);
  return known != libraries.end() && known->code != other.code;
}

bool Build::rules_out(const Library& choice) const {
  // The job may have made it, or have loaded it later.
  return settled && has_name(choices, choice.name) && !allows(choices, choice) &&
         std::ranges::count(libraries, choice.code, &Library::code) == 0;
}

bool Build::conflicts_with(const Build& other) const {
  return other.is_unfit || (processor != 0 && processor != other.processor) ||
         std::ranges::any_of(other.libraries, [&](const Library& one) { return conflicts_with(one); }) ||
         (!other.is_sequel &&
          std::ranges::any_of(other.choices, [&](const Library& one) { return rules_out(one); }));
}

bool Build::take_in(const Build& other) {
  const Build before = *this;
  processor = other.processor;
  for (const Library& one : other.choices) {
    // Other ranks might have another code for a new name.
    if (!settled || has_name(choices, one.name)) add_choice(choices, one);
  }
  for (const Library& one : other.libraries) {
    if (!has_name(libraries, one.name)) libraries.push_back(one);
  }
  for (const Library& one : other.made) {
    const auto is_own = [](const Library& known) { return known.code != Library::of_system; };
    if (const auto known = std::ranges::find(libraries, one.name, &Library::name); known != libraries.end()) {
      *known = one;
    } else if (std::cmp_less(std::ranges::count_if(libraries, is_own), most_libraries / 2)) {
      libraries.push_back(one);  // A job may make new names without end.
    }
  }
  make_fit(*this);
  return *this != before;
}

void Build::settle() {
  // With no choices, the ranks have an earlier version's library, or are children of fork.
  settled = !choices.empty();
  make_fit(*this);
}

void Build::take_up(std::uint64_t run_id) {
  if (since == 0) since = static_cast<std::uint32_t>(run_id);
  make_fit(*this);
}

bool Build::dates_from(std::uint64_t run_id) const { return since == static_cast<std::uint32_t>(run_id); }

std::vector<Library> Build::entries() const {
  std::vector<Library> all;
  if (since != 0) all.push_back({name_of_since, since});
  for (const auto& [name, code] : choices) all.push_back({name - 1, code});
  if (settled) all.push_back({name_of_settled});
  all.insert(all.end(), libraries.begin(), libraries.end());
  return all;
}

void Build::set_entries(std::span<const Library> all) {
  *this = {processor};
  for (const auto& [name, code] : all) {
    if (name == name_of_since) {
      since = code;
    } else if (name == name_of_settled) {
      settled = true;
    } else {
      (name % 2 == 0 ? choices : libraries).push_back({name | 1, code});
    }
  }
}

}  // namespace fdsm::job
