#include "archive/claim.h"

#include <fmt/format.h>

#include <sstream>

#include "archive/aside.h"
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
  [[nodiscard]] static Holder of(const Path& folder) {
    Holder holder{.beat = 0};
    std::istringstream line{read_file(folder / holder_name).value_or("")};
    std::getline(line >> holder.beat >> holder.writer.cluster >> holder.pid_space >> holder.pid >> std::ws,
                 holder.writer.place);
    return holder;
  }
  [[nodiscard]] bool surely_gone() const {
    return std::time(nullptr) - beat > seconds_until_dead ||
           (pid_space == own_pid_space() && ::kill(pid, 0) != 0 && errno == ESRCH);
  }
};

Result<std::uint32_t> last_writer(const Path& archive) {
  return names_in(archive).map([&](const std::vector<std::string>& names) {
    std::uint32_t last = 0;
    for (const std::string& name : names) {
      const auto number = static_cast<std::uint32_t>(std::strtoul(&name[name.find('-') + 1], nullptr, 10));
      if (archive / name == writer_folder(archive, number)) last = std::max(last, number);
    }
    return last;
  });
}

tl::unexpected<Error> taken(const Path& archive, std::string_view place = {}) {
  return fail(Error{fmt::format("another job is writing to the archive {}{}{}; give each job its own",
                                archive.string(), place.empty() ? "" : ", from ", place),
                    EBUSY});
}

bool shows_life(const Path& folder, const Holder& first) {
  for (const Time due = boot_time() + Claim::time_to_watch; boot_time() < due;) {
    const Holder now = Holder::of(folder);
    if (now.surely_gone()) return false;
    if (now.beat != first.beat) return true;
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
    const bool is_writer = (name.starts_with(writer_stem) || name.starts_with(applicant_stem)) &&
                           ::access((other / holder_name).c_str(), F_OK) == 0;
    if (is_writer && other != own && ::rename(other.c_str(), (own / name).c_str()) != 0 && errno != ENOENT)
      return fail_errno("cannot remove " + other.string());
  }
  return {};
}

void sweep_folder(const Path& folder) {
  for (const std::string& name : names_in(folder).value_or(std::vector<std::string>{})) {
    // A call that has hung may yet try to publish it.
    const Path gone = (folder / name).replace_extension("gone");
    if (std::error_code ignored; name != holder_name && ::rename((folder / name).c_str(), gone.c_str()) == 0)
      fs::remove_all(gone, ignored);
  }
}

}  // namespace

Result<std::shared_ptr<Claim>> Claim::take(const Path& archive, const Writer& writer,
                                           const std::function<Result<>()>& may_follow) {
  if (std::error_code ignored; !fs::is_directory(archive, ignored)) FDSM_TRY(make_private_folder(archive));
  const auto last = last_writer(archive);
  FDSM_TRY(last);
  const Path before = writer_folder(archive, *last);
  if (const Holder holder = Holder::of(before); holder.writer.cluster != writer.cluster) {
    if (shows_life(before, holder)) return taken(archive, holder.writer.place);
    FDSM_TRY(may_follow());
  }
  sweep_folder(before);  // Its draft may have filled the file system.
  FDSM_TRY(become_writer(archive, *last + 1, writer));
  auto claim = std::make_shared<Claim>(archive, *last + 1, writer);
  FDSM_TRY(depose_earlier_writers(archive, writer_folder(archive, claim->number_)));
  return claim;
}

Claim::Claim(Path archive, std::uint32_t number, Writer writer)
    : archive_(std::move(archive)), number_(number) {
  beating_ = run_aside([note = writer_folder(archive_, number_) / holder_name,
                        holder = Holder{.writer = std::move(writer)},
                        dismissed = dismissal_.get_future()]() mutable {
    while (holder.beat != 0) {
      holder.beat = ends_within(dismissed, between_beats) ? 0 : std::time(nullptr);
      // In place, which needs no room. NFS shows it to other hosts once the file is closed.
      const Fd file{::open(note.c_str(), O_WRONLY | O_CLOEXEC | O_NOFOLLOW)};
      const std::string text = holder.text();
      [[maybe_unused]] const ssize_t written = ::write(file.get(), text.data(), text.size());
    }
  });
}

Claim::~Claim() {
  dismissal_.set_value();
  beating_.wait_for(time_to_let_go);
}

bool Claim::held() const { return last_writer(archive_) == number_; }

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

Result<> Claim::remove(const Copy& copy) const {
  const Path gone = writer_folder(archive_, number_) / copy.folder.filename();
  if (::rename(copy.folder.c_str(), gone.c_str()) != 0 || !sync_name(copy.folder))
    return fail_errno("cannot remove " + copy.folder.string());
  std::error_code left_to_sweep;
  fs::remove_all(gone, left_to_sweep);
  return {};
}

}  // namespace fdsm::archive
