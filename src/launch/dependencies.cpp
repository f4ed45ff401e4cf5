#include "launch/dependencies.h"

#include <glob.h>
#include <link.h>
#include <sys/auxv.h>
#include <sys/mman.h>

#include <boost/algorithm/string.hpp>
#include <fstream>

#include "launch/process.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;
using Files = std::vector<fs::path>;

std::vector<std::string> split(const std::string& text, const char* separators) {
  std::vector<std::string> parts;
  boost::split(parts, text, boost::is_any_of(separators));
  std::erase(parts, "");
  return parts;
}

void add_if_own(const fs::path& file, Files& files) {
  std::error_code error;
  const fs::path real = fs::canonical(file, error);
  struct stat status{};
  if (error || ::stat(real.c_str(), &status) != 0 || !S_ISREG(status.st_mode) || status.st_uid != ::geteuid())
    return;
  const bool systems = std::ranges::any_of(std::array{"/usr/", "/lib", "/opt/"},
                                           [&](const char* top) { return real.string().starts_with(top); });
  if (!systems && !real.filename().string().starts_with("libfdsm") && std::ranges::count(files, real) == 0)
    files.push_back(real);
}

/// The dynamic loader that started us, or nothing if none did.
std::string own_loader() {
  std::string name;
  const auto look = [](dl_phdr_info* object, std::size_t, void* found) {
    if (object->dlpi_addr == ::getauxval(AT_BASE)) *static_cast<std::string*>(found) = object->dlpi_name;
    return 0;
  };
  ::dl_iterate_phdr(look, &name);
  return name;
}

/// As the program will have it, also behind `env NAME=value`.
std::string variable(const std::string& name, const std::vector<std::string>& command) {
  const char* inherited = std::getenv(name.c_str());
  std::string value = inherited != nullptr ? inherited : "";
  for (const std::string& word : command) {
    if (word.starts_with(name + '=')) value = word.substr(name.size() + 1);
  }
  return value;
}

void add_libraries(const fs::path& program, const std::string& search_path, Files& files) {
  const std::string loader = own_loader();
  const Fd list{::memfd_create("libraries", MFD_CLOEXEC)};
  std::error_code ignored;
  const auto process = Process::start(
      {.program = loader,
       .arguments = {loader, "--library-path", search_path, "--list", fs::canonical(program, ignored)},
       .input = null_device(),
       .output = list.get(),
       .errors = null_device()});
  if (!process) return;
  process->reap();
  ::lseek(list.get(), 0, SEEK_SET);
  // Each line is "NAME => PATH (ADDRESS)", or "PATH (ADDRESS)".
  for (std::string line : split(read_all(list.get(), loader).value_or(""), "\t\n")) {
    if (const std::size_t arrow = line.find(" => "); arrow != std::string::npos) line.erase(0, arrow + 4);
    add_if_own(line.substr(0, line.rfind(" (")), files);
  }
}

/// Compiled modules are called NAME.so or NAME.TAG.so.
void add_extensions(const fs::path& folder, const std::string& name, Files& files) {
  if (name.find_first_of("*?[\\") != std::string::npos) return;
  const std::string start = boost::replace_all_copy((folder / name).string(), "[", "[[]");
  for (const char* ending : {".so", ".*.so"}) {
    glob_t found{};
    if (::glob((start + ending).c_str(), 0, nullptr, &found) != 0) continue;
    for (const char* file : std::span{found.gl_pathv, found.gl_pathc}) add_if_own(file, files);
    ::globfree(&found);
  }
}

/// With the packages that hold it.
void add_module(const std::string& name, const Files& roots, Files& files) {
  const std::vector<std::string> parts = split(name, ".");
  if (!parts.empty() && parts.front() == "fdsm") return;
  for (fs::path place : roots) {
    for (const std::string& part : parts) {
      add_extensions(place, part, files);
      place /= part;
      add_if_own(place.string() + ".py", files);
      add_if_own(place / "__init__.py", files);
    }
  }
}

/// Without its comment. An import comes with the lines that continue it.
bool read_statement(std::istream& in, std::string& text) {
  text.clear();
  for (std::string line; std::getline(in, line);) {
    text += boost::trim_copy(line.substr(0, line.find('#')));
    const bool imports = text.starts_with("from ") || text.starts_with("import ");
    const bool open = text.find('(') != std::string::npos && text.find(')') == std::string::npos;
    if (!imports || !(open || text.ends_with('\\'))) return true;
    text += ' ';
  }
  return !text.empty();
}

void add_imports(const fs::path& script, const Files& roots, Files& files) {
  std::ifstream in{script};
  for (std::string line; read_statement(in, line);) {
    for (const std::string& statement : split(line, ";:")) {
      const std::vector<std::string> words = split(statement, " \t\r,()\\");
      if (words.size() < 2 || (words[0] != "import" && words[0] != "from")) continue;
      const std::string package = words[0] == "from" ? words[1] + '.' : "";
      const Files near{script.parent_path() / (words[1].starts_with("..") ? ".." : ".")};
      for (const std::string& word : std::span{words}.subspan(1))
        add_module(package + word, package.starts_with('.') ? near : roots, files);
    }
  }
}

bool is_python(const fs::path& file) {
  std::string start(80, '\0');
  std::ifstream{file}.getline(start.data(), std::ssize(start));
  return file.extension() == ".py" || (start.starts_with("#!") && start.find("python") != std::string::npos);
}

/// As in `python3 -u -m model` or `python3 -um model`. Empty if there is none.
std::string main_module(const std::vector<std::string>& command) {
  const auto word = std::ranges::find_if(command, [](const std::string& one) {
    return fs::path{one}.filename().string().starts_with("python");
  });
  for (auto rest = std::span{word, command.end()}; rest.size() > 1 && rest[1].starts_with('-');) {
    rest = rest.subspan(1);
    const std::size_t at = rest[0].starts_with("--") ? std::string::npos : rest[0].find_first_of("cmWX");
    if (at == std::string::npos) continue;
    const char option = rest[0][at];
    std::string value = rest[0].substr(at + 1);
    if (value.empty() && rest.size() > 1) {
      rest = rest.subspan(1);
      value = rest[0];
    }
    if (option == 'm' || option == 'c') return option == 'm' ? value : "";
  }
  return "";
}

}  // namespace

Dependencies own_dependencies(const Files& programs, const std::vector<std::string>& command) {
  const std::string search_path = variable("LD_LIBRARY_PATH", command);
  Files roots;
  std::ranges::copy(split(variable("PYTHONPATH", command), ":"), std::back_inserter(roots));
  Dependencies found;
  Files files;
  for (const fs::path& program : programs) {
    if (is_python(program)) {
      std::error_code ignored;
      roots.push_back(fs::canonical(program, ignored).parent_path());
      add_imports(program, roots, files);
    } else {
      add_libraries(program, search_path, found.fixed);
    }
  }
  if (const std::string module = main_module(command); !module.empty()) {
    roots.emplace_back(".");
    add_module(module + ".__main__", roots, files);
  }
  for (std::size_t next = 0; next < files.size(); ++next) {
    const fs::path file = files[next];
    if (file.extension() == ".py") {
      found.fixed.push_back(file);
      add_imports(file, roots, files);
    } else {
      found.compiled.push_back(file);
      add_libraries(file, search_path, found.compiled);
    }
  }
  return found;
}

}  // namespace fdsm::launch
