#include "archive/copy.h"

#include <fmt/format.h>

#include <boost/algorithm/hex.hpp>
#include <nlohmann/json.hpp>
#include <numeric>

#include "record/ancestry.h"
#include "record/encoding.h"
#include "system/files.h"
#include "system/parallel.h"

namespace fdsm::archive {

// NOLINTBEGIN(misc-use-internal-linkage): the library finds them by their arguments' namespace.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Seal, bytes, checksum)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Manifest, step, time, block_bytes, used_bytes, arrays, parts)
// NOLINTEND(misc-use-internal-linkage)

namespace {

constexpr int archive_format = 1;
constexpr const char* catalogue_name = "arrays.json";
constexpr std::size_t files_at_once = 8;

Seal seal_of(std::string_view text) { return {text.size(), checksum_of(std::as_bytes(std::span{text}))}; }

std::string with_checksum(std::string_view line) {
  return fmt::format("{}\n{:08x}\n", line, seal_of(line).checksum);
}

/// Returns the first failure.
Result<> for_each_part(std::size_t parts, const std::function<Result<>(std::size_t)>& visit) {
  std::vector<Result<>> results(parts);
  in_parallel(parts, [&](std::size_t index) { results[index] = visit(index); }, files_at_once);
  for (const Result<>& result : results) FDSM_TRY(result);
  return {};
}

Result<> check_size(const Path& file, const Seal& seal) {
  struct stat status{};
  if (::stat(file.c_str(), &status) != 0) return fail_errno("cannot open " + file.string());
  const auto size = static_cast<std::uint64_t>(status.st_size);
  if (size == seal.bytes) return {};
  return fail(fmt::format("{} is {}: it has {} bytes, not {}", file.string(),
                          size < seal.bytes ? "cut short" : "too long", size, seal.bytes));
}

std::string in_hex(const job::JobRecord& record) {
  const auto page = job::encode(record);
  std::string bytes{reinterpret_cast<const char*>(page.data()), page.size()};
  return boost::algorithm::hex_lower(bytes.erase(bytes.find_last_not_of('\0') + 1));
}

/// The record's fields that also have keys of their own. The first manifests had only those.
void for_each_key(auto& record, const auto& visit) {
  visit("/job/command_digest", record.last_job.command_digest);
  visit("/job/program_digest", record.last_job.program_digest);
  visit("/job/surroundings", record.surroundings);
  visit("/job/restores", record.restores);
  visit("/ranks", record.last_job.ranks);
  visit("/lineage", record.lineage);
  visit("/origin", record.origin);
  visit("/batch_job", record.erasures.batch_job);
  visit("/cluster", record.cluster);
  visit("/checkpoint", record.checkpoint);
  visit("/steps_before", record.steps_before);
}

job::JobRecord record_from_keys(const nlohmann::json& json) {
  job::JobRecord record{
      .revision = 1, .erasures = {.count = 1}, .has_checkpoint = true, .step = json.at("step")};
  for_each_key(record, [&](const char* key, auto& field) {
    json.at(nlohmann::json::json_pointer{key}).get_to(field);
  });
  record.command.set(json.at("command").get<std::string>());
  job::infer_ancestry(record);
  return record_for_copy(record);
}

std::optional<job::JobRecord> record_in(const nlohmann::json& json) {
  if (!json.contains("record")) return record_from_keys(json);
  std::string page = boost::algorithm::unhex(json.at("record").get<std::string>());
  page.resize(page_size);
  return job::decode(std::as_bytes(std::span{page}).first<page_size>());
}

}  // namespace

job::JobRecord record_for_copy(job::JobRecord record) {
  record.launchers = record.usable = record.placed = record.drained = record.slow = {};
  record.restarts.clear();
  // A job may have been given a checkpoint to start from, and have ended before its own restore.
  const bool goes_back =
      record.restores || record.starts_from_checkpoint() || record.contents == job::Contents::at_checkpoint;
  const bool held = goes_back && !record.last_job.finished;
  record.block = {.now = held ? Block::held : Block::settled};
  record.contents = held                       ? job::Contents::mid_step
                    : record.last_job.finished ? job::Contents::whole
                                               : job::Contents::unrestored;
  return record;
}

std::string Manifest::text() const {
  nlohmann::json json = *this;
  json["format"] = archive_format;
  json["command"] = record.command.get();
  for_each_key(record, [&](const char* key, auto field) { json[nlohmann::json::json_pointer{key}] = field; });
  json["broken_locks"] = broken_locks;
  json["cores"] = cores;
  json["record"] = in_hex(record);
  return with_checksum(json.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace));
}

std::uint64_t Manifest::stored_bytes() const {
  return std::transform_reduce(parts.begin(), parts.end(), arrays.bytes, std::plus{},
                               std::mem_fn(&Seal::bytes));
}

Result<> Copy::open() {
  const std::string file = folder / manifest_name;
  const auto text = read_file(file);
  FDSM_TRY(text);
  const std::string line = text->substr(0, text->find('\n'));
  if (*text != with_checksum(line)) return fail(file + " fails its checksum");
  try {
    const auto json = nlohmann::json::parse(line);
    const auto record = json.at("format") == archive_format ? record_in(json) : std::nullopt;
    if (!record) return fail(Error{file + " was written by a later version of fdsm", ENOTSUP});
    json.get_to(manifest);
    manifest.record = *record;
    manifest.broken_locks = json.value("broken_locks", std::vector<std::uint32_t>{});
    manifest.cores = json.value("cores", job::CoreCounts{});
  } catch (const std::exception&) {
    return fail(file + " is not a manifest");
  }
  if (manifest.step == step && !manifest.parts.empty()) return {};
  return fail(fmt::format("{} is that of step {}", file, manifest.step));
}

Result<> Copy::inspect() {
  FDSM_TRY(open());
  FDSM_TRY(check_size(folder / catalogue_name, manifest.arrays));
  return for_each_part(manifest.parts.size(), [this](std::size_t index) {
    return check_size(folder / name_of_part(index), manifest.parts[index]);
  });
}

Result<> Copy::verify(const std::function<void(std::uint64_t)>& progress, const std::stop_token& called_off) {
  FDSM_TRY(inspect());
  FDSM_TRY(catalogue());
  std::mutex mutex;
  std::uint64_t done = 0;
  return for_each_part(manifest.parts.size(), [&](std::size_t index) -> Result<> {
    const auto reader = part(index);
    FDSM_TRY(reader);
    reader->evict();
    for (std::vector<std::byte> pages; const Piece& piece : reader->pieces()) {
      if (called_off.stop_requested()) return fail("the check was called off");
      FDSM_TRY(reader->read(piece, pages));
      const std::lock_guard lock{mutex};
      progress(done += pages.size());
    }
    return {};
  });
}

Result<PartReader> Copy::part(std::size_t index) const {
  const Path file = folder / name_of_part(index);
  FDSM_TRY(check_size(file, manifest.parts[index]));
  auto reader = PartReader::open(file);
  if (reader && reader->seal() != manifest.parts[index])
    return fail("the index of " + file.string() + " fails its checksum");
  return reader;
}

Result<std::string> Copy::catalogue() const {
  const Path file = folder / catalogue_name;
  auto text = read_file(file);
  if (text && seal_of(*text) != manifest.arrays) return fail(file.string() + " fails its checksum");
  return text;
}

std::string Copy::describe(const Error& damage) const {
  return fmt::format("the copy of step {} {}: {}", step, is_damage(damage) ? "is damaged" : "cannot be read",
                     damage.message);
}

bool is_damage(const Error& failure) {
  return std::ranges::count(std::array{0, ENOENT, ENOTDIR, EISDIR, EIO, EBADMSG, EUCLEAN}, failure.code) != 0;
}

std::string name_of_copy(std::uint32_t number, std::uint64_t step) {
  return fmt::format("copy-{:06}-step-{}", number, step);
}

std::string name_of_part(std::size_t index) { return fmt::format("part-{:04}", index); }

Result<std::vector<std::string>> names_in(const Path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry{folder, error}; !error && entry != end(entry);
       entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && error.value() != ENOENT) return fail_errno("cannot read " + folder.string(), error.value());
  return names;
}

Result<std::vector<Copy>> copies_in(const Path& archive) {
  const auto names = names_in(archive);
  FDSM_TRY(names);
  std::vector<Copy> copies;
  for (const std::string& name : *names) {
    const auto after = [&](std::size_t dash) { return std::strtoull(&name[dash + 1], nullptr, 10); };
    Copy copy{archive / name, static_cast<std::uint32_t>(after(name.find('-'))), after(name.rfind('-'))};
    if (name == name_of_copy(copy.number, copy.step)) copies.push_back(std::move(copy));
  }
  std::ranges::sort(copies, std::greater{}, &Copy::number);
  return copies;
}

std::uint32_t voucher_for(std::size_t part, const Seal& seal) {
  const std::array<std::uint64_t, 3> words{part, seal.bytes, seal.checksum};
  return checksum_of(std::as_bytes(std::span{words}));
}

Result<> seal_draft(const Path& draft, std::size_t parts, std::uint32_t vouched, std::string_view catalogue,
                    Manifest& manifest) {
  manifest.arrays = seal_of(catalogue);
  manifest.parts.resize(parts);
  std::mutex mutex;
  FDSM_TRY(for_each_part(parts, [&](std::size_t index) {
    return PartReader::open(draft / name_of_part(index)).map([&](const PartReader& part) {
      manifest.parts[index] = part.seal();
      if (part.pieces().empty()) return;
      const Piece& last = part.pieces().back();
      std::uint64_t pages = Piece::most_pages;
      while (pages > 1 && !last.present[pages - 1]) --pages;
      const std::lock_guard lock{mutex};
      manifest.used_bytes = std::max(manifest.used_bytes, (last.first_page + pages) * page_size);
    });
  }));
  for (std::size_t index = 0; index < parts; ++index) vouched -= voucher_for(index, manifest.parts[index]);
  if (vouched != 0) return fail("a part in " + draft.string() + " is not as it was written");
  FDSM_TRY(write_new_file(draft / catalogue_name, catalogue));
  FDSM_TRY(write_new_file(draft / manifest_name, manifest.text()));
  return sync_name(draft / manifest_name) ? Result<>{} : fail_errno("cannot write " + draft.string());
}

}  // namespace fdsm::archive
