#include "launch/inputs_read.h"

#include <fmt/format.h>

#include <sstream>

#include "launch/descriptors.h"
#include "launch/source.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

constexpr std::size_t longest_line = 80;  // The first, or a stream's.
constexpr std::size_t longest_glance = 26;

std::string lines_of(const std::map<std::string, std::uint64_t>& files) {
  std::string text;
  for (const auto& [path, digest] : files) text += fmt::format("{:016x} {}\n", digest, path);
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
  std::size_t streams = 0;
  std::size_t glances = 0;
  in >> std::hex >> found.attempt >> found.shrunk >> streams >> glances;
  for (int fd = 0; glances-- != 0 && in >> fd;) {
    if ((in >> found.glances[fd]).get() == '?') found.unconfirmed.insert(fd);
  }
  for (int fd = 0; streams-- != 0 && in >> fd;) {
    InputStart& start = found.streams[fd];
    std::uint64_t size_and_one = 0;
    in >> start.length >> start.digest >> size_and_one >> start.file >> start.sample;
    if (size_and_one != 0) start.size = size_and_one - 1;
  }
  std::uint64_t digest = 0;
  for (std::string path; std::getline((in >> digest).ignore(), path);) found.files[path] = digest;
  return found;
}

job::Tried<> InputsRead::store(Connection& connection, Timeout timeout) const {
  job::Text<page_size> text;
  std::string lines =
      fmt::format("{} {:d} {:x} {:x}\n", first_word(attempt), shrunk, streams.size(), glances.size());
  for (const auto& [fd, glance] : glances)
    lines += fmt::format("{:x} {:x}{}\n", fd, glance, unconfirmed.contains(fd) ? "?" : "");
  for (const auto& [fd, start] : streams) {
    lines += fmt::format("{:x} {:x} {:x} {:x} {:d} {:x}\n", fd, start.length, start.digest,
                         start.size ? *start.size + 1 : 0, start.file, start.sample);
  }
  text.set(lines + lines_of(files));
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

job::Tried<> InputsRead::confirm(Connection& connection, const job::JobRecord& record, Timeout timeout) {
  if (record.attempts != 1) return {};
  if (streams.size() <= 1 && glances.size() == glances.count(STDIN_FILENO)) return {};
  unconfirmed.clear();
  for (const auto& [fd, glance] : glances) {
    if (fd != STDIN_FILENO && glance_at(fd, Source::time_to_end) != glance) unconfirmed.insert(fd);
  }
  if (other_descriptor(false).empty()) attempt = record.attempt;
  return store(connection, timeout);
}

bool InputsRead::has_room_for(const std::string& path) const {
  return path.find('\n') == std::string::npos &&
         (1 + streams.size()) * longest_line + glances.size() * longest_glance + lines_of(files).size() +
                 lines_of({{path, 0}}).size() <
             page_size;
}

bool InputsRead::has_same_streams() const {
  return std::ranges::all_of(streams,
                             [](const auto& one) { return Source{one.first}.surely_is(one.second); }) &&
         std::ranges::all_of(glances, [](const auto& one) {
           return glance_at(one.first, Source::time_to_end) == one.second;
         });
}

std::string InputsRead::other_descriptor(bool only_files) const {
  for (const auto& [fd, start] : streams) {
    Source source{fd};
    if (fd != STDIN_FILENO && (!only_files || source.kind() == Source::Kind::file) &&
        !source.surely_is(start))
      return path_of_descriptor(fd);
  }
  return "";
}

std::string InputsRead::changed_file(bool all) const {
  for (const auto& [path, digest] : files) {
    if (const auto now = digest_of_input(path); now != digest && (now || all)) return path;
  }
  return other_descriptor(true);
}

std::optional<std::uint64_t> digest_of_input(const std::string& path) {
  // Opening a named pipe would wake its writer.
  struct stat status{};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  const Fd file{::open(path.c_str(), O_RDONLY | O_CLOEXEC)};
  return digest_of_pieces(file.get());
}

}  // namespace fdsm::launch
