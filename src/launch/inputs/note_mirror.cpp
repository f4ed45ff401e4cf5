#include "launch/inputs/note_mirror.h"

#include <fmt/format.h>

#include <cstring>
#include <sstream>

#include "job/spare_pages.h"
#include "launch/program_digest.h"

namespace fdsm::launch {
namespace {

// Each page is a note of its own, with the host after the job, and a zero at its end. An empty one is the
// last.
PageId page_of(const Connection& connection, std::size_t index) {
  return job::spare_page(connection.layout(), job::spare_pages_for_cores + index);
}

}  // namespace

bool has_room_for_mirror(const job::JobRecord& record) {
  return job::has_spare_pages(record, job::spare_pages_for_cores + job::spare_pages_for_inputs);
}

job::Tried<MirroredNote> read_mirror(Connection& connection, const job::JobRecord& record, Timeout timeout) {
  MirroredNote mirrored{.note = {record.job_id}};
  for (std::size_t index = 0; index < job::spare_pages_for_inputs; ++index) {
    const auto page = job::ask(connection, call::Read{page_of(connection, index)}, timeout);
    JOB_TRY(page);
    const auto* const start = page->bytes ? reinterpret_cast<const char*>(page->bytes->data()) : "";
    const std::string text{start, ::strnlen(start, page_size)};
    InputNote part = InputNote::parse(text, record.job_id);
    if (part.files.empty()) break;
    std::istringstream{text} >> part.job_id >> mirrored.host;
    mirrored.note.files.merge(part.files);
  }
  return mirrored;
}

std::vector<std::string> NoteMirror::pages_for(const InputNote& note) const {
  const std::string heading = fmt::format("{} {}\n", note.job_id, host_);
  const std::string here = working_folder() + "/";
  std::vector<std::string> pages{heading};
  for (const bool is_near : {true, false}) {
    for (const auto& [path, file] : note.files) {
      if (file.varies || file.digest == 0 || path.starts_with(here) != is_near) continue;
      const std::string line = InputNote::line_of(path, file);
      if (pages.back().size() + line.size() >= page_size) {
        if (pages.size() == job::spare_pages_for_inputs) return pages;
        pages.push_back(heading);
      }
      if (pages.back().size() + line.size() < page_size) pages.back() += line;
    }
  }
  if (pages.size() < job::spare_pages_for_inputs && pages.back() != heading) pages.emplace_back();
  return pages;
}

bool NoteMirror::write(const std::vector<std::string>& pages) {
  std::unique_ptr<Connection> connection;
  for (std::size_t index = 0; index < pages.size(); ++index) {
    if (written_.contains(index) && written_.at(index) == pages[index]) continue;
    written_.erase(index);
    if (!connection) connection = Connection::attach(socket_.c_str(), nullptr, timeout_);
    const auto bytes = std::as_bytes(std::span{pages[index].c_str(), pages[index].size() + 1});
    if (!connection ||
        !job::ask(*connection,
                  call::Modify{page_of(*connection, index), {.data = {bytes.begin(), bytes.end()}}},
                  timeout_))
      return false;
    written_[index] = pages[index];
  }
  return true;
}

}  // namespace fdsm::launch
