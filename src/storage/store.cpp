#include "storage/store.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>

#include "core/hashing.h"
#include "storage/disk_store.h"
#include "storage/failed_store.h"
#include "storage/folder.h"
#include "storage/memory_store.h"
#include "storage/repair.h"
#include "system/files.h"

namespace fdsm::storage {
namespace {

namespace fs = std::filesystem;

Witness read_witness(const Folder& folder) {
  return {open_file(folder.witness(), Caching::buffered), folder.identity_hash()};
}

// Null if it fails. A disk that is full may have no room even for the file's name.
std::unique_ptr<Device> open_side_file(const fs::path& path, Caching caching = Caching::buffered) try {
  return open_file(path, caching);
} catch (const std::system_error&) {
  return nullptr;
}

Parity open_parity(const Folder& folder) { return {open_side_file(folder.parity()), folder.identity_hash()}; }

/// Another after a reboot, or for a copy. Zero if that cannot be told.
std::uint64_t boot_and_file(const Folder& folder) {
  const auto boot = read_file("/proc/sys/kernel/random/boot_id");
  struct stat log{};
  if (!boot || ::stat(folder.log().c_str(), &log) != 0) return 0;
  const std::string both = fmt::format("{} {} {}", *boot, log.st_dev, log.st_ino);
  return XXH3_64bits(both.data(), both.size());
}

Opened start_log(const Folder& folder, Broken broken = Broken::refuse) {
  Witness witness = read_witness(folder);
  const Geometry geometry{witness.salt()};
  std::unique_ptr<Device> log = open_file(folder.log(), Caching::direct);
  return start_disk_store(Catalogue(std::move(log), std::move(witness), geometry.segment_size,
                                    open_parity(folder), {open_side_file(folder.outline()), geometry},
                                    open_side_file(folder.mirror(), Caching::direct)),
                          {}, broken, boot_and_file(folder));
}

bool holds_bytes(const fs::path& file) { return fs::exists(file) && fs::file_size(file) != 0; }

bool restore_witness(const Folder& folder, Parity& parity) {
  const std::optional<Parity::Note> note = parity.newest_note();
  if (!note || !holds_bytes(folder.witness())) return false;
  Witness::restore(*open_file(folder.witness(), Caching::buffered), folder.identity_hash(), note->salt,
                   note->durable);
  return true;
}

void repair_witness(const Folder& folder, Parity& parity) try {
  Witness::repair(*open_file(folder.witness(), Caching::buffered), folder.identity_hash());
  std::ignore = read_witness(folder);
} catch (const Damage&) {
  if (!restore_witness(folder, parity)) throw;
} catch (const Unreadable&) {
  attempt([&] { restore_witness(folder, parity); });  // Or else the next read fails too.
}

void repair(const Folder& folder) {
  Parity parity = open_parity(folder);
  repair_witness(folder, parity);
  const Geometry geometry{read_witness(folder).salt()};
  const std::unique_ptr<Device> log = open_file(folder.log(), Caching::direct);
  AlignedBuffer buffer(geometry.segment_size);
  for (std::uint32_t segment = 0; geometry.start_of(segment) < log->size(); ++segment) {
    if (log->read_past_bad_blocks(geometry.start_of(segment), buffer.bytes()).size() <= Parity::stripes)
      parity.repair(*log, geometry, segment);
  }
  repair_log(*log, geometry);
}

// Such blocks may read again, and other keepers may have the same trouble, so nothing is given up for them.
Opened start_past_bad_blocks(const Folder& folder, const Unreadable& error) try {
  Opened opened = start_log(folder, Broken::find_later);
  opened.warning = std::string{error.what()} + "; the rest of the log is in use, but check the disk";
  return opened;
} catch (const Damage&) {
  throw Unreadable{error};
}

Opened start_or_repair_log(const Folder& folder) {
  try {
    // A node that was killed has no more reason to read its log than one that has run on.
    if (const std::uint64_t here = boot_and_file(folder);
        here != 0 && read_witness(folder).running_on() == here)
      return start_log(folder, Broken::find_later);
  } catch (const Damage&) {      // NOLINT(bugprone-empty-catch): it may be the outline's.
  } catch (const Unreadable&) {  // NOLINT(bugprone-empty-catch)
  }
  std::string trouble;
  try {
    return start_log(folder);
  } catch (const Damage& damage) {
    trouble = damage.what();
  } catch (const Unreadable& error) {
    trouble = error.what();
  }
  repair(folder);  // If it finds nothing, it may have been the reading that went wrong.
  try {
    Opened opened = start_log(folder);
    opened.warning = trouble + "; the log is whole again, but check the disk";
    return opened;
  } catch (const Damage&) {
    if (!holds_bytes(folder.log())) throw;
  } catch (const Unreadable& error) {
    return start_past_bad_blocks(folder, error);
  }
  Opened opened = start_log(folder, Broken::rebuild);
  opened.warning = fmt::format(
      "{}; {} page versions are lost, and are fetched from other keepers if they are needed. The rest of the "
      "log is kept, but check the disk",
      trouble, std::ranges::count(opened.recovered.versions, true, &StoredVersion::lost));
  return opened;
}

void create_witness(const Folder& folder) {
  fs::remove(folder.parity());
  fs::remove(folder.outline());
  fs::remove(folder.mirror());
  Witness::create(*open_file(folder.witness(), Caching::buffered), folder.identity_hash());
}

// The label changes first, so that no crash can leave a founder's label on an empty log. Nothing of the old
// log is used: a record in it would vouch for versions that may be gone.
Result<Opened> replace_log(const Folder& folder, std::string warning) {
  FDSM_TRY(folder.write_label(Origin::replacement));
  if (holds_bytes(folder.log())) {
    // Nothing in the log can be checked without its salt.
    if (holds_bytes(folder.witness())) fs::rename(folder.witness(), folder.damaged_witness());
    fs::rename(folder.log(), folder.damaged_log());
    warning += "; the old log is kept as " + folder.damaged_log().string() + ", which may be deleted";
  }
  FDSM_TRY(folder.mark_started());
  create_witness(folder);
  Opened opened = start_log(folder);
  opened.warning = warning + "; starting with an empty store";
  return opened;
}

bool has_own_witness(const Folder& folder) try {
  if (!holds_bytes(folder.witness())) return false;
  std::ignore = read_witness(folder);
  return true;
} catch (const Damage&) {
  return false;
}

Result<Opened> open_on_disk(const Folder& folder, std::optional<Label> label, bool first_start) {
  if (!folder.has_label() && holds_bytes(folder.log())) {
    if (!has_own_witness(folder)) {
      return fail(
          fmt::format("{} holds a log, but no identity file, and nothing shows that it is this node's; "
                      "put that file back, or empty the folder",
                      folder.log().parent_path().string()));
    }
  } else if (!folder.has_label() && has_own_witness(folder)) {
    // A new witness would have another salt, under which that log would read as empty once it is back.
    return fail(
        fmt::format("{} holds this node's witness, but neither its log nor its identity file; "
                    "put them back, or empty the folder",
                    folder.log().parent_path().string()));
  } else if (!label && !(folder.has_label() && fs::exists(folder.witness()))) {
    return replace_log(folder, "the data folder is blank, or its identity file is missing or damaged");
  }
  // The witness shows whose log it is. Only the origin is lost, and each shard's record makes up for that.
  if (!label) label = {.origin = Origin::replacement, .outdated = true};
  // An older fdsm must refuse the folder from now on. It would take the new entries for damage.
  if (label->outdated) FDSM_TRY(folder.write_label(label->origin));
  if (first_start) create_witness(folder);
  try {
    Opened opened = start_or_repair_log(folder);
    opened.recovered.intact = label->origin == Origin::founder;
    if (!opened.recovered.intact)
      opened.warning =
          "the data folder took the place of one that was lost, or its identity file was missing or damaged";
    return opened;
  } catch (const Damage& damage) {
    return replace_log(folder, damage.what());
  }
}

Result<Opened> open_in_memory(const Folder& folder, std::optional<Label> label, bool first_start) {
  // The log would miss this run's saves, and look intact at the next start on disk.
  if (fs::exists(folder.log())) {
    return fail(fmt::format("{} holds a store on disk; keep to durability 'disk', or use a new folder",
                            folder.log().parent_path().string()));
  }
  fs::remove(folder.witness());
  if (!label) FDSM_TRY(folder.write_label(Origin::replacement));
  return Opened{make_memory_store(),
                {.intact = first_start},
                first_start ? "" : "a store in memory keeps nothing across a restart"};
}

/// Disks and file systems fail with many codes, so these are the ones that the user or the machine causes.
bool blames_disk(int code) {
  constexpr std::array others{0,     ENOMEM, EMFILE, ENFILE,  ENOSPC, EDQUOT, EFBIG,       EACCES,
                              EPERM, ENOENT, EEXIST, ENOTDIR, EISDIR, ELOOP,  ENAMETOOLONG};
  return std::ranges::count(others, code) == 0;
}

Result<Opened> open_folder(const fs::path& path, const Identity& identity, Durability durability) try {
  Result<Folder> folder = Folder::lock(path, identity);
  FDSM_TRY(folder);
  auto label = folder->read_label();
  if (!label && blames_disk(label.error().code) && has_own_witness(*folder)) label = std::optional<Label>{};
  FDSM_TRY(label);
  const bool first_start =
      *label && (*label)->origin == Origin::founder && folder->unstarted() && !holds_bytes(folder->log());
  const bool is_new = first_start && folder->just_formatted();
  Result<Opened> opened = durability == Durability::disk ? open_on_disk(*folder, *label, first_start)
                                                         : open_in_memory(*folder, *label, first_start);
  FDSM_TRY(opened);
  FDSM_TRY(folder->mark_started());
  opened->recovered.first_start = is_new && opened->recovered.intact;
  opened->store->keep_locked(std::move(*folder).take_lock());
  return opened;
} catch (const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  const bool unreadable = dynamic_cast<const Unreadable*>(&error) != nullptr;
  return fail(Error{.message = fmt::format("cannot open the store in {}: {}", path.string(), error.what()),
                    .code = unreadable          ? EIO
                            : system != nullptr ? system->code().value()
                                                : 0});
}

}  // namespace

Result<> format(const fs::path& path, const Identity& identity) {
  const Result<Folder> folder = Folder::lock(path, identity);
  FDSM_TRY(folder);
  if (!is_blank(path))
    return fail(path.string() + " already holds a store; use a new folder, or empty this one");
  FDSM_TRY(folder->mark_unstarted());
  FDSM_TRY(folder->write_label(Origin::founder));
  folder->note_formatter();
  return {};
}

Result<Opened> open(const fs::path& path, const Identity& identity, Durability durability) {
  Result<Opened> opened = open_folder(path, identity, durability);
  if (opened || !blames_disk(opened.error().code)) return opened;
  // The error may pass, and may have met other nodes too.
  return Opened{
      make_failed_store(opened.error().message), {}, "the data folder cannot be read, and is left as it is"};
}

}  // namespace fdsm::storage
