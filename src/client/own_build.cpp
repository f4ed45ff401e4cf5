#include "client/own_build.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <ranges>
#include <sstream>

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/numerics.h"
#include "job/refused_inputs.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

const fs::file_time_type loaded_at = fs::file_time_type::clock::now();

bool is_ours(std::string_view path) { return fs::path{path}.filename().native().starts_with("libfdsm"); }

bool may_be_upgraded(const std::string& path) {
  std::error_code missing;
  const std::string file = fs::weakly_canonical(path, missing);
  return is_ours(path) || std::ranges::any_of(std::array{"/usr/lib/", "/usr/lib64/", "/usr/libexec/",
                                                         "/usr/bin/", "/lib/", "/lib64/", "/bin/"},
                                              [&](const char* folder) { return file.starts_with(folder); });
}

std::string linkers_id_of(const LoadedObject& object) {
  for (const auto& segment : object.segments()) {
    if (segment.p_type != PT_NOTE || segment.p_align != 4) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* const notes = reinterpret_cast<const char*>(object.base() + segment.p_vaddr);
    for (std::size_t at = 0; at + sizeof(ElfW(Nhdr)) <= segment.p_memsz;) {
      const auto& note = *reinterpret_cast<const ElfW(Nhdr)*>(notes + at);
      at += sizeof note + ((note.n_namesz + 3) & ~3U);
      if (note.n_type == NT_GNU_BUILD_ID && note.n_namesz == sizeof ELF_NOTE_GNU)
        return {notes + at, note.n_descsz};
      at += (note.n_descsz + 3) & ~3U;
    }
  }
  return {};
}

struct Found {
  std::string path;
  std::string id{};        ///< If it has none, the file's bytes count.
  bool is_linked = false;  ///< The program, or a library that some object needs.
  bool is_recent = false;  ///< It may have taken the place of another with its path.
};

/// Loaded since the last look. Use it only in a visit of the loaded objects, which keeps other threads out.
std::vector<Found>& recent_modules() {
  static auto& modules = *new std::vector<Found>;
  return modules;
}

std::vector<Found> loaded_objects(const std::string& program) {
  std::vector<Found> found;
  any_loaded_object([&](const LoadedObject&) { return found.swap(recent_modules()), true; });
  any_loaded_object([&](const LoadedObject& object) {
    const auto needs_it = [&](const LoadedObject& user) { return user.needs(object); };
    found.push_back(object.path().empty() ? Found{program, linkers_id_of(object), true}
                                          : Found{std::string{object.path()}, linkers_id_of(object),
                                                  any_loaded_object(needs_it)});
    return false;
  });
  return found;
}

/// The paths of the program and of all that it needs, directly or not. Other objects may come and go with a
/// rank's host. The program's is empty.
std::set<std::string> linked_objects() {
  std::vector<std::string> paths{""};
  for (std::size_t next = 0; next < paths.size(); ++next) {
    // What only libfdsm needs may change with it.
    if (is_ours(paths[next])) continue;
    any_loaded_object([&](const LoadedObject& user) {
      if (user.path() != paths[next]) return false;
      any_loaded_object([&](const LoadedObject& object) {
        if (user.needs(object) && std::ranges::count(paths, object.path()) == 0)
          paths.emplace_back(object.path());
        return false;
      });
      return true;
    });
  }
  return {paths.begin(), paths.end()};
}

/// A search may find a module in another folder next time, so its name is what was searched for. Modules that
/// are loaded by their paths share file names.
std::string name_of_module(const std::string& path, bool of_system) {
  if (const std::size_t packages = path.rfind("/site-packages/"); packages != std::string::npos)
    return path.substr(packages);
  if (const std::size_t packages = path.rfind("/dist-packages/"); of_system && packages != std::string::npos)
    return "/site" + path.substr(path.find('-', packages));
  if (of_system) return "/" / fs::path{path}.filename();
  std::error_code missing;
  for (const char* variable : {"LD_LIBRARY_PATH", "PYTHONPATH"}) {
    std::vector<fs::path> earlier;
    std::istringstream list{std::string{environment_variable(variable)}};
    for (std::string folder; std::getline(list, folder, ':');) {
      const fs::path name = fs::path{path}.lexically_relative(fs::absolute(folder, missing));
      const auto hides = [&](const fs::path& other) { return fs::exists(other / name, missing); };
      const bool is_sought = variable[0] == 'P' || !name.has_parent_path();
      if (!name.empty() && *name.begin() != ".." && is_sought && std::ranges::none_of(earlier, hides))
        return "/" / name;
      earlier.emplace_back(folder);
    }
  }
  return path;
}

/// For a child of fork, which must keep out of the loader.
std::vector<Found> mapped_code() {
  std::vector<Found> found;
  std::istringstream lines{read_file("/proc/self/maps").value_or("")};
  for (std::string line; std::getline(lines, line);) {
    if (line.find(" r-xp ") != std::string::npos && line.find('/') != std::string::npos)
      found.push_back({line.substr(line.find('/'))});
  }
  return found;
}

std::uint32_t short_digest_of(std::string_view text) {
  return static_cast<std::uint32_t>(XXH3_64bits(text.data(), text.size())) | 1;
}

/// Apart from the names that the record keeps for itself.
std::uint32_t name_of_choice(std::string_view text) { return short_digest_of(text) | 4; }

/// Its host may be lost, so no checkpoint may have work from an input that is in no note.
job::Tried<> await_launcher(Timeout timeout) {
  end_if_input_is_refused();
  if (await_note_of_inputs(timeout)) return {};
  fail(Outcome::unavailable, "this rank's launcher has not yet noted its inputs; it may be stopped");
  return tl::unexpected{Outcome::unavailable};
}

}  // namespace

void end_if_input_is_refused() {
  if (job::used_refused_input()) end_process("it has read an input that its launcher refuses");
}

void note_module(std::uintptr_t address) {
  constexpr std::size_t most_unseen = 4096;  // A process may never look.
  any_loaded_object([&](const LoadedObject& object) {
    if (!object.contains(address)) return false;
    if (!object.path().empty() && recent_modules().size() < most_unseen) {
      const auto needs_it = [&](const LoadedObject& user) { return user.needs(object); };
      recent_modules().push_back(
          {std::string{object.path()}, linkers_id_of(object), any_loaded_object(needs_it), true});
    }
    return true;
  });
}

void OwnBuild::look_at_loaded_objects() {
  own_.processor = numerics::kind_of_processor();
  std::error_code missing;
  std::string program = fs::read_symlink("/proc/self/exe", missing);
  if (program.ends_with(" (deleted)")) program.erase(program.rfind(' '));
  // Ranks may run different programs, and a wrapper may find one in another folder next time. A child of fork
  // goes by other digests.
  const std::string owner = fs::path{program}.filename().string() + (fork_depth() == 0 ? "/" : "//");
  const std::vector<Found> found = fork_depth() == 0 ? loaded_objects(program) : mapped_code();

  const bool starts = fork_depth() == 0 && seen_.empty();
  const std::set<std::string> linked = starts ? linked_objects() : std::set<std::string>{};
  std::vector<std::string> systems_modules;
  std::set<std::uint32_t> linked_codes;

  // If the record has no room for all, it gets those that somebody has built last.
  std::multimap<fs::file_time_type, job::Library, std::greater<>> newest_first;
  for (const auto& [given, id, is_linked, is_recent] : found) {
    // A name under /proc is a descriptor's, and means other code the next time.
    if (given.starts_with("linux-vdso") || given.starts_with("/proc/")) continue;
    const std::string path = fs::absolute(given, missing);
    if (!seen_.insert(path).second && !is_recent) continue;
    // The system's go by name alone, so that none can stand in for the job's own, or the other way round.
    const bool of_system = may_be_upgraded(path);
    // The loader may find a linked library in another folder next time.
    const std::string file_name = fs::path{path}.filename();
    const std::string name = is_linked ? file_name : name_of_module(path, of_system);
    const std::string code = id.empty() && !of_system ? read_file(path).value_or("") : id;
    if (code.empty() && !of_system) continue;
    const job::Library library{short_digest_of(owner + name),
                               of_system ? job::Library::of_system : short_digest_of(code)};
    if (linked.contains(given == program ? "" : given) && !of_system) linked_codes.insert(library.code);
    const auto [known, is_first] = paths_.emplace(library.name, path);
    if (known->second != path) continue;
    const auto built = fs::last_write_time(path, missing);
    if (!is_linked && !of_system && (!is_first || built > loaded_at)) {
      own_.made.push_back(library);
      continue;
    }
    newest_first.emplace(built, library);
    // Another search may find it next time, which gives it another name.
    if (starts && !is_linked && !of_system) choose(owner + file_name, library.code, path);
    if (starts && !is_linked && of_system) systems_modules.push_back(path);
  }
  // These get the room that is left.
  for (const std::string& path : systems_modules)
    choose(owner + fs::path{path}.filename().string(), short_digest_of("the system's"), path);
  for (const auto& [built, library] : newest_first) own_.libraries.push_back(library);
  if (starts) note_start(program, {linked_codes.begin(), linked_codes.end()});
  if (fork_depth() == 0) look_at_numerics(owner, linked);
}

void OwnBuild::look_at_numerics(const std::string& owner, const std::set<std::string>& linked) {
  std::vector<numerics::Trait> traits = numerics::results_of_libm(linked);
  std::ranges::copy(numerics::kernels_of_blas(), std::back_inserter(traits));
  for (const auto& [name, value, difference] : traits) {
    const job::Library entry{short_digest_of(owner + name), short_digest_of(value)};
    if (traits_.emplace(entry.name, difference).second) own_.libraries.insert(own_.libraries.begin(), entry);
  }
  lack_ = numerics::lack_of_threads();
  own_.is_unfit = !lack_.empty();
}

void OwnBuild::choose(const std::string& name, std::uint32_t code, const std::string& path) {
  own_.choices.push_back({name_of_choice(name), code});
  chosen_.push_back(path);
}

// One digest stands for the program with all its libraries, whatever their names and however many they are.
void OwnBuild::note_start(const std::string& program, const std::vector<std::uint32_t>& codes) {
  const std::uint32_t start =
      short_digest_of({reinterpret_cast<const char*>(codes.data()), codes.size() * sizeof(std::uint32_t)});
  const job::Library by_name{short_digest_of(fs::path{program}.filename().native()), start};
  paths_.emplace(by_name.name, program + " or its libraries");
  // Both come first, so that they find room.
  own_.libraries.insert(own_.libraries.begin(), by_name);
  own_.choices.insert(own_.choices.begin(), {name_of_choice(""), start});
  chosen_.insert(chosen_.begin(), program);
  own_.is_sequel = record_.attempt_restored();
}

std::string OwnBuild::difference() const {
  const job::Build& jobs = record_.build;
  if (!jobs.conflicts_with(own_)) return "";
  if (own_.is_unfit) return lack_;
  if (jobs.processor != 0 && jobs.processor != own_.processor)
    return "another kind of processor, on which libm gives other bits";
  // The start and the traits come first, and say least.
  for (const job::Library& own : std::views::reverse(own_.libraries)) {
    if (!jobs.conflicts_with(own)) continue;
    if (traits_.contains(own.name)) return traits_.at(own.name);
    return "another build of " + fs::path{paths_.at(own.name)}.filename().string();
  }
  const auto choice =
      std::ranges::find_if(own_.choices, [&](const job::Library& one) { return jobs.rules_out(one); });
  return "code that the job did not begin with: " + chosen_.at(choice - own_.choices.begin());
}

job::Tried<> OwnBuild::compare(Connection& connection, Timeout timeout) {
  const int objects = fork_depth() == 0 ? objects_ever_loaded() : -1;
  if (objects == objects_compared_) return {};
  look_at_loaded_objects();
  const job::NoteBuild event{attempt_, connection.node(), own_};
  const auto after = job::change_record(connection, record_, event, timeout);
  JOB_TRY(after);
  record_ = *after;
  objects_compared_ = objects;
  // Another rank may replace what this one has loaded earlier.
  if (!record_.build.conflicts_with(own_)) own_ = {.processor = own_.processor};
  return {};
}

void OwnBuild::leave_if_different(Connection& connection, bool at_restore) const {
  const std::string what = difference();
  if (what.empty()) return;
  const std::string why = "the host of node " + std::to_string(raw(connection.node())) + " has " + what;
  // If this fails, the process's end does the same.
  (void)job::change_record(connection, record_, job::ShunHosts{attempt_, why, at_restore});
  end_process(why);
}

job::Tried<> OwnBuild::before_restore(Connection& connection, Timeout timeout) {
  const std::scoped_lock lock{mutex_};
  if (objects_compared_ == 0) JOB_TRY(await_launcher(timeout));
  return compare(connection, timeout);
}

void OwnBuild::after_restore(Connection& connection) const {
  const std::scoped_lock lock{mutex_};
  leave_if_different(connection, true);
}

job::Tried<> OwnBuild::before_step(Connection& connection, Timeout timeout) {
  const std::scoped_lock lock{mutex_};
  note_end_of_start();
  if (!has_stepped_) JOB_TRY(await_launcher(timeout));
  has_stepped_ = true;
  const int before = objects_compared_;
  if (before == 0) return {};
  JOB_TRY(compare(connection, timeout));
  if (objects_compared_ != before) leave_if_different(connection, false);
  return {};
}

}  // namespace fdsm
