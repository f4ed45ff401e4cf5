#include "client/own_build.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <sstream>

#if defined(__x86_64__) && __has_include(<sys/platform/x86.h>)
#ifndef _Bool
#define _Bool bool  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*): that header is for C.
#endif
#include <sys/platform/x86.h>
#endif

#include "client/connection/process.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm {
namespace {

namespace fs = std::filesystem;

const fs::file_time_type loaded_at = fs::file_time_type::clock::now();

/// libm has three kinds of sin, exp, pow and their like. Its other variants give the same bits.
std::uint8_t kind_of_processor() {
  enum : std::uint8_t { plain = 1, fma, fma4 };
#ifdef CPU_FEATURE_ACTIVE
  return CPU_FEATURE_ACTIVE(FMA) && CPU_FEATURE_ACTIVE(AVX2) ? fma : CPU_FEATURE_ACTIVE(FMA4) ? fma4 : plain;
#elif defined(__x86_64__)
  return __builtin_cpu_supports("fma") && __builtin_cpu_supports("avx2") ? fma
         : __builtin_cpu_supports("fma4")                                ? fma4
                                                                         : plain;
#else
  return plain;
#endif
}

bool may_be_upgraded(const std::string& path) {
  std::error_code missing;
  const std::string file = fs::weakly_canonical(path, missing);
  // A name under /proc is a descriptor's, and means other code the next time.
  return path.starts_with("linux-vdso") || path.starts_with("/proc/") ||
         fs::path{path}.filename().native().starts_with("libfdsm") ||
         std::ranges::any_of(std::array{"/usr/lib/", "/usr/lib64/", "/usr/libexec/", "/usr/bin/", "/lib/",
                                        "/lib64/", "/bin/"},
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

/// A search may find a module in another folder next time, so its name is what was searched for. Modules that
/// are loaded by their paths share file names.
std::string name_of_module(const std::string& path) {
  if (const std::size_t packages = path.rfind("/site-packages/"); packages != std::string::npos)
    return path.substr(packages);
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

}  // namespace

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
  own_.processor = kind_of_processor();
  std::error_code missing;
  std::string program = fs::read_symlink("/proc/self/exe", missing);
  if (program.ends_with(" (deleted)")) program.erase(program.rfind(' '));
  // Ranks may run different programs, and a wrapper may find one in another folder next time. A child of fork
  // goes by other digests.
  const std::string owner = fs::path{program}.filename().string() + (fork_depth() == 0 ? "/" : "//");
  const std::vector<Found> found = fork_depth() == 0 ? loaded_objects(program) : mapped_code();

  // If the record has no room for all, it gets those that somebody has built last.
  std::multimap<fs::file_time_type, job::Library, std::greater<>> newest_first;
  for (const auto& [given, id, is_linked, is_recent] : found) {
    const std::string path = given.starts_with("linux-vdso") ? given : fs::absolute(given, missing).string();
    if ((!seen_.insert(path).second && !is_recent) || may_be_upgraded(path)) continue;
    // The loader may find a linked library in another folder next time.
    const std::string name = is_linked ? fs::path{path}.filename().string() : name_of_module(path);
    const std::string code = id.empty() ? read_file(path).value_or("") : id;
    if (code.empty()) continue;
    const job::Library library{short_digest_of(owner + name), short_digest_of(code)};
    const auto [known, is_first] = paths_.emplace(library.name, path);
    if (known->second != path) continue;
    if (const auto built = fs::last_write_time(path, missing);
        !is_linked && (!is_first || built > loaded_at)) {
      own_.made.push_back(library);
    } else {
      newest_first.emplace(built, library);
    }
  }
  for (const auto& [built, library] : newest_first) own_.libraries.push_back(library);
}

std::string OwnBuild::difference() const {
  if (!record_.build.conflicts_with(own_)) return "";
  for (const job::Library& own : own_.libraries) {
    if (record_.build.conflicts_with(own))
      return "another build of " + fs::path{paths_.at(own.name)}.filename().string();
  }
  return "another kind of processor, on which libm gives other bits";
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
  return compare(connection, timeout);
}

void OwnBuild::after_restore(Connection& connection) const {
  const std::scoped_lock lock{mutex_};
  leave_if_different(connection, true);
}

job::Tried<> OwnBuild::before_step(Connection& connection, Timeout timeout) {
  const std::scoped_lock lock{mutex_};
  note_end_of_start();
  const int before = objects_compared_;
  if (before == 0) return {};
  JOB_TRY(compare(connection, timeout));
  if (objects_compared_ != before) leave_if_different(connection, false);
  return {};
}

}  // namespace fdsm
