#include "archive/claim.h"

#include <fmt/format.h>

#include <sstream>

#include "archive/aside.h"
#include "archive/sweeping.h"
#include "system/clock.h"
#include "system/files.h"

namespace fdsm::archive {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr Duration between_beats = 1s;
constexpr Duration time_to_let_go = 2s;
// By the hosts' clocks. If those are further apart, a job may lose its archive, but no copy is harmed.
constexpr std::time_t seconds_until_dead = 300;
constexpr std::string_view writer_stem = "writer-";
constexpr std::string_view applicant_stem = "applicant-";
constexpr const char* holder_name = "holder";

Path writer_folder(const Path& archive, std::uint32_t number) {
  return archive / fmt::format("{}{}", writer_stem, number);
}

/// Within which a pid means one process.
std::string own_pid_space() {
  std::error_code unknown;
  std::string boot;
  std::istringstream{read_file("/proc/sys/kernel/random/boot_id").value_or("")} >> boot;
  return fmt::format("{}/{}", boot, fs::read_symlink("/proc/self/ns/pid", unknown).string());
}

struct Holder {
  std::time_t beat = std::time(nullptr);  ///< Zero once it has let go.
  Writer writer;
  std::string pid_space = own_pid_space();
  int pid = ::getpid();

  [[nodiscard]] std::string text() const {
    return fmt::format("{:020} {} {} {} {}\n", beat, writer.cluster, pid_space, pid, writer.place);
  }
  /// Empty unless that is a writer's folder, whatever its name.
  [[nodiscard]] static std::optional<Holder> of(const Path& folder) {
    Holder holder;
    std::istringstream line{read_file(folder / holder_name).value_or("")};
    if (!(line >> holder.beat >> holder.writer.cluster >> holder.pid_space >> holder.pid))
      return std::nullopt;
    std::getline(line >> std::ws, holder.writer.place);
    return holder;
  }
  /// Another file system may have been mounted over the one in which it has made that folder.
  [[nodiscard]] bool holds(const Path& folder) const {
    const auto found = of(folder);
    return found && found->writer.cluster == writer.cluster && found->pid_space == pid_space &&
           found->pid == pid;
  }
  [[nodiscard]] bool surely_gone() const {
    return std::time(nullptr) - beat > seconds_until_dead ||
           (pid_space == own_pid_space() && ::kill(pid, 0) != 0 && errno == ESRCH);
  }
};

/// The highest among the folders that are named like a writer's, and that `count`.
Result<std::uint32_t> last_number(const Path& archive, const std::function<bool(const Path&)>& counts) {
  return names_in(archive).map([&](const std::vector<std::string>& names) {
    std::uint32_t last = 0;
    for (const std::string& name : names) {
      const auto number = static_cast<std::uint32_t>(std::strtoul(&name[name.find('-') + 1], nullptr, 10));
      if (archive / name == writer_folder(archive, number) && counts(archive / name))
        last = std::max(last, number);
    }
    return last;
  });
}

Result<std::uint32_t> last_writer(const Path& archive) {
  return last_number(archive, [](const Path& folder) { return Holder::of(folder).has_value(); });
}

tl::unexpected<Error> taken(const Path& archive, std::string_view place = {}) {
  return fail(Error{fmt::format("another job is writing to the archive {}{}{}; give each job its own",
                                archive.string(), place.empty() ? "" : ", from ", place),
                    EBUSY});
}

bool shows_life(const Path& folder, const Holder& first) {
  for (const Time due = boot_time() + Claim::time_to_watch; boot_time() < due;) {
    const auto now = Holder::of(folder);
    if (!now || now->surely_gone()) return false;
    if (now->beat != first.beat) return true;
    std::this_thread::sleep_for(between_beats / 4);
  }
  return false;
}

/// Of those who try for one number, one succeeds: a folder does not replace one that holds a file.
Result<> become_writer(const Path& archive, std::uint32_t number, const Writer& writer) {
  std::string own = archive / fmt::format("{}XXXXXX", applicant_stem);
  if (::mkdtemp(own.data()) == nullptr) return fail_errno("cannot write in " + archive.string());
  Result<> made = write_new_file(Path{own} / holder_name, Holder{.writer = writer}.text());
  if (made && ::rename(own.c_str(), writer_folder(archive, number).c_str()) != 0)
    made = errno == ENOTEMPTY || errno == EEXIST || errno == ENOENT ? taken(archive)
                                                                    : fail_errno("cannot rename " + own);
  std::error_code ignored;
  fs::remove_all(own, ignored);
  FDSM_TRY(made);
  // That number may be free only because later writers have come meanwhile.
  return last_writer(archive) == number ? Result<>{} : taken(archive);
}

Result<> depose_earlier_writers(const Path& archive, const Path& own) {
  const auto names = names_in(archive);
  FDSM_TRY(names);
  for (const std::string& name : *names) {
    const Path other = archive / name;
    const bool is_writer =
        (name.starts_with(writer_stem) || name.starts_with(applicant_stem)) && Holder::of(other);
    if (is_writer && other != own && ::rename(other.c_str(), (own / name).c_str()) != 0 && errno != ENOENT)
      return fail_errno("cannot remove " + other.string());
  }
  return {};
}

void sweep_folder(const Path& folder) {
  for (const std::string& name : names_in(folder).value_or(std::vector<std::string>{})) {
    if (name != holder_name) remove_own_files(folder.parent_path(), folder / name);
  }
}

}  // namespace

Result<std::shared_ptr<Claim>> Claim::take(const Place& place, const Writer& writer,
                                           const std::function<Result<>()>& may_follow) {
  FDSM_TRY(place.make());
  const Path& archive = place.folder;
  const auto last = last_writer(archive);
  FDSM_TRY(last);
  const auto users = last_number(archive, [](const Path& folder) { return !Holder::of(folder); });
  FDSM_TRY(users);
  const Path before = writer_folder(archive, *last);
  const auto holder = Holder::of(before);
  if (!holder || holder->writer.cluster != writer.cluster) {
    if (holder && shows_life(before, *holder)) return taken(archive, holder->writer.place);
    FDSM_TRY(may_follow());
  }
  if (holder) sweep_folder(before);  // Its draft may have filled the file system.
  const std::uint32_t number = std::max(*last, *users) + 1;
  FDSM_TRY(become_writer(archive, number, writer));
  auto claim = std::make_shared<Claim>(archive, number, writer);
  FDSM_TRY(depose_earlier_writers(archive, writer_folder(archive, claim->number_)));
  return claim;
}

Claim::Claim(Path archive, std::uint32_t number, Writer writer)
    : archive_(std::move(archive)), number_(number), writer_(std::move(writer)) {
  beating_ = run_aside([folder = writer_folder(archive_, number_), holder = Holder{.writer = writer_},
                        dismissed = dismissal_.get_future()]() mutable {
    while (holder.beat != 0) {
      holder.beat = ends_within(dismissed, between_beats) ? 0 : std::time(nullptr);
      if (!holder.holds(folder)) continue;
      // In place, which needs no room. NFS shows it to other hosts once the file is closed.
      const Fd file{::open((folder / holder_name).c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW)};
      const std::string text = holder.text();
      [[maybe_unused]] const ssize_t written = ::write(file.get(), text.data(), text.size());
    }
  });
}

Claim::~Claim() {
  dismissal_.set_value();
  beating_.wait_for(time_to_let_go);
}

bool Claim::held() const {
  return last_writer(archive_) == number_ &&
         Holder{.writer = writer_}.holds(writer_folder(archive_, number_));
}

Path Claim::draft(const Path& archive, std::uint32_t number, std::uint64_t name) {
  return writer_folder(archive, number) / fmt::format("draft-{}", name);
}

void Claim::sweep() const { sweep_folder(writer_folder(archive_, number_)); }

Result<> Claim::publish(const Path& draft, std::uint64_t step) const {
  const auto copies = copies_in(archive_);
  FDSM_TRY(copies);
  if (!held()) return taken(archive_);
  const Path copy = archive_ / name_of_copy(copies->empty() ? 1 : copies->front().number + 1, step);
  if (::rename(draft.c_str(), copy.c_str()) != 0 || !sync_name(copy))
    return fail_errno("cannot make " + copy.string());
  return {};
}

Result<> Claim::rewrite_manifest(const Copy& copy) const {
  const Path next = writer_folder(archive_, number_) / manifest_name;
  const Path file = copy.folder / manifest_name;
  FDSM_TRY(write_new_file(next, copy.manifest.text()));
  if (::rename(next.c_str(), file.c_str()) != 0 || !sync_name(file))
    return fail_errno("cannot write " + file.string());
  return {};
}

Result<> Claim::remove(const Copy& copy) const {
  if (!held()) return taken(archive_);
  const Path gone = writer_folder(archive_, number_) / copy.folder.filename();
  if (::rename(copy.folder.c_str(), gone.c_str()) != 0 || !sync_name(copy.folder))
    return fail_errno("cannot remove " + copy.folder.string());
  remove_own_files(archive_, gone);
  return {};
}

}  // namespace fdsm::archive
