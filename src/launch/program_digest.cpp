#include "launch/program_digest.h"

#include <fmt/format.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>
#include <fstream>

#include "launch/processes/process.h"
#include "system/environment.h"

namespace fdsm::launch {
namespace {

namespace fs = std::filesystem;

bool is_code(const fs::path& file) {
  std::error_code ignored;
  if (!fs::is_regular_file(file, ignored)) return false;
  constexpr auto endings = std::to_array<std::string_view>({".py", ".sh", ".jl", ".R"});
  if (std::ranges::count(endings, file.extension().string()) != 0) return true;
  std::string start(4, '\0');
  std::ifstream{file, std::ios::binary}.read(start.data(), std::ssize(start));
  return start.starts_with("#!") || start == "\177ELF";
}

bool belongs_to_system(const fs::path& file) {
  std::error_code ignored;
  const fs::path folder = fs::canonical(file, ignored).parent_path();
  return folder == "/usr/bin" || folder == "/bin";
}

std::vector<fs::path> code_in(const std::string& path, const std::vector<std::string>& command) {
  std::vector<fs::path> files;
  for (std::size_t i = 1; i < command.size(); ++i) {
    const fs::path file = is_code(command[i]) ? command[i] : find_program(command[i]).value_or("");
    if (is_code(file) && !belongs_to_system(file)) files.push_back(file);
  }
  if (files.empty() || !belongs_to_system(path)) files.emplace_back(path);
  return files;
}

}  // namespace

std::uint64_t digest_of_file(const fs::path& file, std::uint64_t digest,
                             const std::function<void()>& after_chunk) {
  std::ifstream in{file, std::ios::binary};
  std::string chunk(std::size_t{1} << 18, '\0');
  while (in.read(chunk.data(), std::ssize(chunk)).gcount() > 0) {
    digest = XXH3_64bits_withSeed(chunk.data(), static_cast<std::size_t>(in.gcount()), digest);
    if (after_chunk) after_chunk();
  }
  return digest;
}

std::uint64_t digest_of_program(const std::string& path, const std::vector<std::string>& command) {
  std::uint64_t digest = 0;
  for (const fs::path& file : code_in(path, command)) digest = digest_of_file(file, digest);
  return digest | 1;
}

std::uint32_t digest_of_surroundings(std::string_view array_index) {
  const std::string words =
      array_index.empty() ? working_folder() : fmt::format("{}\n{}", working_folder(), array_index);
  return static_cast<std::uint32_t>(XXH3_64bits(words.data(), words.size())) | 1;
}

std::vector<std::string> steady_environment() {
  constexpr auto varying = std::to_array<std::string_view>(
      {"SLURM",     "SRUN_",        "SBATCH_",      "SSH_",         "XDG_",         "DBUS_",
       "KRB5",      "TERM_PROGRAM", "TERM_SESSION", "CUDA_VISIBLE", "ROCR_VISIBLE", "GPU_DEVICE",
       "HOSTNAME=", "DISPLAY=",     "TERM=",        "TERMCAP=",     "TMUX=",        "TMUX_PANE=",
       "STY=",      "WINDOWID=",    "TMPDIR=",      "OLDPWD=",      "SHLVL=",       "_="});
  std::vector<std::string> entries;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (std::ranges::none_of(varying, [&](std::string_view start) { return text.starts_with(start); }))
      entries.emplace_back(text);
  }
  return entries;
}

std::string working_folder() {
  static const std::string name = [] {
    std::error_code ignored;
    const fs::path entered = environment_variable("PWD");
    return (fs::equivalent(entered, ".", ignored) ? entered : fs::current_path(ignored)).string();
  }();
  return name;
}

}  // namespace fdsm::launch
