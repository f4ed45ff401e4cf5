#include "launch/reports/job_note.h"

#include <fmt/format.h>

#include "launch/reports/deadlock_check.h"
#include "record/encoding.h"
#include "record/placement.h"
#include "system/files.h"
#include "wire/codec.h"

namespace fdsm::launch {
namespace {

constexpr std::size_t most_commits_noted = 32;

struct StoredJobNote {
  std::uint64_t cluster = 0;
  std::vector<std::byte> record;
  Duration committed_at{};  ///< Zero if unknown.
  std::vector<RankProgress> ranks;
};

std::string job_note_of(const Site& site, NodeId writer) {
  return site.folder.root / fmt::format("launcher-{}.job", raw(writer));
}

}  // namespace

std::map<NodeId, NodeProgress> progress_on(const Site& site, const job::NodeSet& nodes, Duration patience) {
  std::map<NodeId, NodeProgress> all;
  if (nodes.none()) return all;
  for (auto& [node, report] : reports_from(site, job::members(nodes), {.progress = true}, patience)) {
    if (report.cluster == site.config.id) all[node] = std::move(report.progress);
  }
  return all;
}

bool JobNote::is_stale(const Site& site) const {
  const Duration longest_pause =
      std::chrono::minutes{1} + site.config.hosts.size() * std::chrono::milliseconds{100};
  return record.state == job::State::running && time_of_day() - written_at > longest_pause;
}

void JobNote::learn(const std::map<NodeId, NodeProgress>& nodes) {
  for (const auto& [node, progress] : nodes) {
    for (const RankProgress& rank : progress.ranks) learn(rank);
    if (progress.checkpoint != 0) learn_commit(progress.checkpoint, time_of_day() - progress.checkpoint_age);
  }
}

void JobNote::learn(const RankProgress& rank) {
  RankProgress& known = ranks[rank.rank];
  const bool older =
      rank.attempt == known.attempt && rank.pid == known.pid && rank.in_all.total < known.in_all.total;
  if (rank.attempt >= known.attempt && !older) known = rank;
}

void JobNote::learn_commit(std::uint32_t checkpoint, Duration time) {
  Duration& known = commits.try_emplace(checkpoint, time).first->second;
  known = std::min(known, time);
  if (commits.size() > most_commits_noted) commits.erase(commits.begin());
}

void JobNote::read(const Site& site, NodeId writer) {
  const std::string bytes = read_file(job_note_of(site, writer)).value_or("");
  StoredJobNote note;
  if (wire::Decoder{std::as_bytes(std::span{bytes})}.decode(note) != nullptr ||
      note.cluster != site.config.id || note.record.size() != page_size)
    return;
  const auto noted = job::decode(std::span{note.record}.first<page_size>());
  if (!noted || noted->ranks > job::most_ranks) return;
  if (struct stat status{}; ::stat(job_note_of(site, writer).c_str(), &status) == 0)
    written_at = std::max<Duration>(written_at, std::chrono::seconds{status.st_mtime});
  if (noted->revision > record.revision) record = *noted;
  if (note.committed_at != Duration{}) learn_commit(noted->checkpoint, note.committed_at);
  for (const RankProgress& rank : note.ranks) learn(rank);
}

void JobNote::write(const Site& site, NodeId writer, Errands& errands) const {
  StoredJobNote stored{site.config.id, job::bytes_of(job::encode(record))};
  if (commits.contains(record.checkpoint)) stored.committed_at = commits.at(record.checkpoint);
  for (const auto& [number, rank] : ranks) stored.ranks.push_back(rank);
  const std::string path = job_note_of(site, writer);
  errands.run(path, [path, stored = std::move(stored)] {
    wire::Buffer bytes;
    wire::encode(stored, bytes);
    std::string draft = path + ".XXXXXX";
    const Fd file{::mkostemp(draft.data(), O_CLOEXEC)};
    if (file && (::write(file.get(), bytes.data(), bytes.size()) != std::ssize(bytes) ||
                 ::rename(draft.c_str(), path.c_str()) != 0))
      ::unlink(draft.c_str());
  });
}

JobNote notes_in(const Site& site) {
  JobNote all;
  for (std::size_t node = 0; node < site.config.hosts.size(); ++node)
    all.read(site, static_cast<NodeId>(node));
  return all;
}

}  // namespace fdsm::launch
