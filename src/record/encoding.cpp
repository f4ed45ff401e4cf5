#include "record/encoding.h"

#include <climits>

#include "core/invariant.h"
#include "record/ancestry.h"
#include "record/older_formats.h"
#include "record/placement.h"

namespace fdsm::job {
namespace {

struct Format {
  std::uint64_t name;
  std::size_t sets_at;  ///< The fields of fixed size end before here, and zeros follow them.
};
constexpr Format fourth_format{0x3462'6f6a'6d73'6466, 512};   // "fdsmjob4"
constexpr Format current_format{0x3562'6f6a'6d73'6466, 414};  // "fdsmjob5"
/// These come before the end of the command. It is the room that the fourth format left empty.
constexpr std::size_t fewest_legs = 6;
using Length = std::uint16_t;
/// Of their count. The libraries come after the ranges, where earlier records have their restarts.
constexpr std::size_t libraries_at = current_format.sets_at - sizeof(Length);

/// The stored order. A new field goes at the end, and is zero in the records from before it.
template <class Record, class Visit>
void for_each_field(Record& r, Visit&& visit) {
  const auto all = [&](auto&... field) { (visit(field), ...); };
  all(r.run, r.attempt, r.checkpoint, r.restore, r.exclusive, r.lender, r.settled, r.pinned.number,
      r.pinned.checkpoint);
  all(r.state, r.status, r.previous_state, r.previous_status, r.cluster, r.command_digest, r.program_digest,
      r.terms, r.ranks, r.homes, r.attempts, r.stalls);
  for (auto& hosts : r.host_runs) all(hosts.hosts, hosts.slots);
  all(r.fresh, r.begun, r.unlaunched, r.strict, r.after_loss);
  all(r.last_job.command_digest, r.last_job.program_digest, r.last_job.ranks, r.last_job.finished);
  all(r.surroundings, r.input, r.erasures.batch_job, r.erasures.requeues, r.erasures.count, r.erased_for);
  all(r.restores, r.moved_cells);
  all(r.block.changes, r.block.now, r.block.claim, r.contents, r.has_checkpoint, r.step,
      r.changes_at_checkpoint, r.rewinding, r.load.target, r.load.names_before, r.load.names);
  all(r.unattached, r.cadence.max_lost, r.cadence.cost, r.cadence.uptime, r.cadence.between_failures);
  all(r.stop, r.lineage, r.origin, r.filling, r.branches, r.at_start, r.move, r.copy_seen, r.steps_before);
  all(r.run_id, r.job_id, r.stopper, r.blame, r.fewest_hosts, r.resumed);
  all(r.stake.kind, r.stake.command_digest, r.stake.guarded);
  all(r.build.processor, r.build_noted_in, r.sockets);
  all(r.memory_policy, r.memory.line, r.memory.taken_up.restore, r.memory.taken_up.serial, r.memory.in_use,
      r.memory.ahead, r.memory.step);
  all(r.keeps_files);
}

/// A bit a node, without the zero bytes at the end.
std::string bits_of(const NodeSet& set) {
  std::string bits;
  for (std::size_t node = 0, left = set.count(); left > 0; ++node) {
    if (!set[node]) continue;
    bits.resize(node / CHAR_BIT + 1);
    bits.back() = static_cast<char>(bits.back() | 1 << node % CHAR_BIT);
    --left;
  }
  return bits;
}

struct Writer {
  std::array<std::byte, page_size> page{};
  std::size_t at = 0;

  template <class T>
  void operator()(T value) {
    for (std::size_t byte = 0; byte < sizeof value; ++byte)
      page.at(at++) = static_cast<std::byte>(static_cast<std::uint64_t>(value) >> CHAR_BIT * byte);
  }
  void operator()(Duration time) { (*this)(time.count()); }
  /// As many as fit, with `spare` bytes left.
  void bytes(std::string_view all, std::size_t spare = 0) {
    all = all.substr(0, page.size() - at - sizeof(Length) - spare);
    (*this)(static_cast<Length>(all.size()));
    for (const char one : all) (*this)(one);
  }
  void ranges(const NodeSet& set) {
    const NodeSet edges = edges_of(set);
    if (edges.none() && at + sizeof(Length) > page.size()) return;
    (*this)(static_cast<Length>(edges.count()));
    if (edges.none()) return;
    for (const NodeId edge : members(edges)) (*this)(static_cast<Length>(edge));
  }
  /// The last ones: as many as leave `spare` bytes, but no fewer than `fewest_legs`.
  void legs(std::span<const Leg> all, std::size_t spare) {
    const std::size_t room = page.size() - std::min(page.size(), at + sizeof(Length) + spare);
    all = all.last(std::min(all.size(), std::max(room / sizeof(Leg), fewest_legs)));
    (*this)(static_cast<Length>(all.size()));
    for (const auto& [run_id, from] : all) {
      (*this)(run_id);
      (*this)(from);
    }
  }
  /// The first ones, as many as fit.
  void libraries(std::span<const Library> all) {
    all = all.first(std::min(all.size(), (page.size() - at) / sizeof(Library)));
    for (const auto& [name, code] : all) {
      (*this)(name);
      (*this)(code);
    }
    const std::size_t end = std::exchange(at, libraries_at);
    (*this)(static_cast<Length>(all.size()));
    at = end;
  }
  /// The newest first, and as many as fit.
  void restarts(const std::vector<Restart>& all) {
    for (std::size_t i = all.size(); i-- > 0;) {
      const auto& [number, step, planned, cause] = all[i];
      if (at + sizeof number + sizeof step + sizeof planned + sizeof(Length) + cause.size() > page.size())
        return;
      (*this)(number);
      (*this)(step);
      (*this)(planned);
      bytes(cause);
    }
  }
};

struct Reader {
  std::span<const std::byte> rest;
  bool whole = true;

  std::span<const std::byte> take(std::size_t count) {
    whole = whole && count <= rest.size();
    const auto taken = rest.first(whole ? count : 0);
    rest = rest.subspan(taken.size());
    return taken;
  }
  template <class T>
  void operator()(T& value) {
    std::uint64_t number = 0;
    for (int shift = 0; const std::byte one : take(sizeof value)) {
      number |= std::to_integer<std::uint64_t>(one) << shift;
      shift += CHAR_BIT;
    }
    value = static_cast<T>(number);
  }
  std::string bytes() {
    Length length = 0;
    (*this)(length);
    std::string all;
    for (const std::byte one : take(length)) all.push_back(std::to_integer<char>(one));
    return all;
  }
  NodeSet nodes() {
    const std::string bits = bytes();
    whole = whole && bits.size() * CHAR_BIT <= most_nodes;
    NodeSet set;
    for (std::size_t node = 0; whole && node < bits.size() * CHAR_BIT; ++node)
      set[node] = (bits[node / CHAR_BIT] >> node % CHAR_BIT & 1) != 0;
    return set;
  }
  NodeSet ranges() {
    NodeSet set;
    Length edges = 0;
    for ((*this)(edges); edges > 0; --edges) {
      Length edge = 0;
      (*this)(edge);
      set ^= ~NodeSet{} << edge;
    }
    return set;
  }
  std::vector<Leg> legs() {
    Length count = 0;
    (*this)(count);
    whole = whole && count <= most_legs;
    std::vector<Leg> all(whole ? count : 0);
    for (auto& [run_id, from] : all) {
      (*this)(run_id);
      (*this)(from);
    }
    return all;
  }
  std::vector<Library> libraries(std::size_t count) {
    std::vector<Library> all(std::min({count, most_libraries, rest.size() / sizeof(Library)}));
    for (auto& [name, code] : all) {
      (*this)(name);
      (*this)(code);
    }
    return all;
  }
  std::vector<Restart> restarts() {
    for (std::vector<Restart> all;;) {
      Restart one;
      (*this)(one.number);
      (*this)(one.step);
      (*this)(one.planned);
      one.cause = bytes();
      if (!whole || one.number == 0) return all;
      all.insert(all.begin(), std::move(one));
    }
  }
};

void infer_stake(JobRecord& record) {
  const bool unfinished =
      record.held() || record.contents == Contents::kept || (record.restores && !record.last_job.finished);
  if (record.has_checkpoint && unfinished) record.stake = record.stake_of_last_job();
}

void upgrade_fourth(JobRecord& record) {
  infer_stake(record);
  infer_ancestry(record);
  if (record.filling == 0 || record.erasing() || record.loading()) return;
  record.block = record.block.followed_by(Block::filling);
  if (record.has_checkpoint) record.contents = Contents::mid_step;
}

}  // namespace

std::array<std::byte, page_size> encode(const JobRecord& record) {
  Writer writer;
  writer(record.revision);
  writer(current_format.name);
  for_each_field(record, writer);
  INVARIANT(writer.at <= libraries_at, "the job record has too many fields");
  writer.at = current_format.sets_at;
  for (const NodeSet* set : {&record.launchers, &record.usable, &record.placed}) writer.bytes(bits_of(*set));
  writer.bytes(record.reason.get());
  const std::size_t edges = edges_of(record.drained).count() + edges_of(record.slow).count();
  const std::size_t for_ranges = edges == 0 ? 0 : sizeof(Length) * (2 + edges);
  const std::string command = record.command.get();
  writer.legs(record.legs, sizeof(Length) + command.size() + for_ranges);
  writer.bytes(command, for_ranges);
  for (const NodeSet* set : {&record.drained, &record.slow}) writer.ranges(*set);
  writer.libraries(record.build.entries());
  writer.restarts(record.restarts);
  return writer.page;
}

std::optional<JobRecord> decode(std::span<const std::byte, page_size> page) {
  Reader reader{page};
  JobRecord record;
  std::uint64_t format = 0;
  reader(record.revision);
  reader(format);
  if (record.revision == 0) return record;
  const bool is_fourth = format == fourth_format.name;
  if (format != current_format.name && !is_fourth) {
    std::optional<JobRecord> older = decode_older(page);
    if (older) infer_stake(*older);
    return older;
  }
  for_each_field(record, reader);
  reader.rest = page.subspan((is_fourth ? fourth_format : current_format).sets_at);
  for (NodeSet* set : {&record.launchers, &record.usable, &record.placed}) *set = reader.nodes();
  record.reason.set(reader.bytes());
  if (!is_fourth) record.legs = reader.legs();
  record.command.set(reader.bytes());
  if (!reader.whole) return std::nullopt;
  // An earlier version's page may end here, and the rest then reads as zeros.
  for (NodeSet* set : {&record.drained, &record.slow}) *set = reader.ranges();
  Length libraries = 0;
  Reader{page.subspan(libraries_at)}(libraries);
  record.build.set_entries(reader.libraries(libraries));
  record.restarts = reader.restarts();
  if (is_fourth) upgrade_fourth(record);
  return record;
}

call::Modify bell_ring(const Layout& layout) {
  return {layout.control_page(bell_page), {.kind = Operation::Kind::fetch_add, .operand = 1}};
}

call::Modify swap_in(const JobRecord& record, const Layout& layout) {
  return {layout.control_page(record_page),
          {.kind = Operation::Kind::compare_write,
           .operand = record.revision - 1,
           .data = bytes_of(encode(record))}};
}

}  // namespace fdsm::job
