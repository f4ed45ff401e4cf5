#include "launch/inputs_read.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>
#include <sstream>

#include "system/files.h"

namespace fdsm::launch {
namespace {

constexpr std::size_t piece_size = std::size_t{64} << 10;
constexpr std::size_t most_pieces = 256;
constexpr std::size_t longest_heading = 64;  // And so much again for each descriptor.

constexpr std::string_view end_note = "ranks-killed";

std::string lines_of(const std::map<std::string, InputFile>& files) {
  std::string text;
  for (const auto& [path, file] : files)
    text += fmt::format("{:016x} {:x} {}\n", file.digest, file.size, path);
  return text;
}

/// It fills the page's first word.
std::string first_word(std::uint32_t attempt) { return fmt::format("{:08x}", attempt); }

}  // namespace

job::Tried<InputsRead> InputsRead::load(Connection& connection, Timeout timeout) {
  const auto page =
      job::ask(connection, call::Read{connection.layout().control_page(job::inputs_page)}, timeout);
  JOB_TRY(page);
  job::Text<page_size> text;
  if (page->bytes) std::memcpy(text.letters.data(), page->bytes->data(), page_size);
  std::istringstream in{text.get()};
  InputsRead found;
  std::size_t count = 0;
  in >> std::hex >> found.attempt >> count;
  InputStart start;
  bool sized = false;
  std::uint64_t size = 0;
  for (int number = 0; count != 0 && in >> number >> start.length >> start.digest >> sized >> size; --count) {
    start.size = sized ? std::optional{size} : std::nullopt;
    found.descriptors[number] = start;
  }
  InputFile file;
  for (std::string path; std::getline((in >> file.digest >> file.size).ignore(), path);)
    found.files[path] = file;
  return found;
}

job::Tried<> InputsRead::store(Connection& connection, Timeout timeout) const {
  job::Text<page_size> text;
  std::string lines = fmt::format("{} {:x}\n", first_word(attempt), descriptors.size());
  for (const auto& [number, start] : descriptors)
    lines += fmt::format("{:x} {:x} {:x} {:d} {:x}\n", number, start.length, start.digest,
                         start.size.has_value(), start.size.value_or(0));
  lines += lines_of(files);
  // A later run may have more descriptors than the files left room for.
  text.set(lines.substr(0, lines.rfind('\n', page_size - 2) + 1));
  const call::Modify write{connection.layout().control_page(job::inputs_page), {.data = job::bytes_of(text)}};
  JOB_TRY(job::ask(connection, write, timeout));
  return {};
}

job::Tried<> InputsRead::drop_if_void(Connection& connection, const job::JobRecord& record, bool resume,
                                      Timeout timeout) {
  if (record.attempt == 0 || record.attempts != 0 || (record.has_checkpoint && !resume)) return {};
  const auto old = load(connection, timeout);
  JOB_TRY(old);
  // Had we been paused, another host may have begun the attempt and its list.
  if (old->attempt == 0 || old->attempt > record.attempt) return {};
  Operation drop{.kind = Operation::Kind::compare_write, .data = job::bytes_of(job::Text<page_size>{})};
  std::memcpy(&drop.operand, first_word(old->attempt).data(), sizeof drop.operand);
  JOB_TRY(
      job::ask(connection, call::Modify{connection.layout().control_page(job::inputs_page), drop}, timeout));
  return {};
}

bool InputsRead::has_room_for(const std::string& path) const {
  return path.find('\n') == std::string::npos && longest_heading * (1 + descriptors.size()) +
                                                         lines_of(files).size() +
                                                         lines_of({{path, {.size = UINT64_MAX}}}).size() <
                                                     page_size;
}

std::string InputsRead::changed_since_job(const std::filesystem::path& folder) const {
  std::error_code ignored;
  const auto ranks_ended = std::filesystem::last_write_time(folder / end_note, ignored);
  for (const auto& [path, file] : files) {
    if (const auto now = InputFile::at(path); now && now->digest == file.digest) continue;
    if (!file.has_grown(path) || std::filesystem::last_write_time(path, ignored) > ranks_ended) return path;
  }
  return "";
}

std::string InputsRead::changed_during_job(const job::JobRecord& record) const {
  if (record.attempts == 0) return "";
  for (const auto& [path, file] : files) {
    if (const auto now = InputFile::at(path); now && now->digest != file.digest && !file.has_grown(path))
      return path;
  }
  return "";
}

void note_unwatched_end(const std::filesystem::path& folder) { std::ofstream{folder / end_note} << '\n'; }

bool InputFile::has_grown(const std::string& path) const { return size != 0 && at(path, size) == *this; }

std::optional<InputFile> InputFile::at(const std::string& path, std::uint64_t most) {
  // Opening a named pipe would wake its writer.
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  const std::size_t size = std::min(static_cast<std::uint64_t>(status.st_size), most);
  const std::size_t stride = std::max(piece_size, size / most_pieces);
  std::string piece(piece_size, '\0');
  std::uint64_t digest = size;
  for (std::size_t at = 0; at < size; at += stride) {
    const ssize_t count =
        ::pread(file.get(), piece.data(), std::min(piece.size(), size - at), static_cast<off_t>(at));
    if (count < 0) return std::nullopt;
    digest = XXH3_64bits_withSeed(piece.data(), static_cast<std::size_t>(count), digest);
  }
  return InputFile{digest, size};
}

}  // namespace fdsm::launch
