#include "node/succession.h"

#include <fmt/format.h>
#include <sys/file.h>

#include <charconv>

#include "system/files.h"

namespace fdsm {
namespace {

constexpr Duration look_pause = std::chrono::milliseconds{2};

// A copy of the file, or the same one seen from another machine, is unlocked although the programs run.
std::optional<std::string> identity_of(int file) {
  struct stat status{};
  const auto boot = read_file("/proc/sys/kernel/random/boot_id");
  if (!boot || boot->empty() || ::fstat(file, &status) != 0) return std::nullopt;
  return fmt::format("{} {} {}", status.st_dev, status.st_ino, *boot);
}

std::optional<Incarnation> incarnation_in(int file) {
  const auto identity = identity_of(file);
  const auto text = read_all(file, {});
  if (!identity || !text || !text->starts_with(*identity) || !text->ends_with('\n')) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(text->data() + identity->size(), text->data() + text->size(), number);
  return Incarnation{number};
}

}  // namespace

Succession::Succession(const std::filesystem::path& path, Incarnation self, Time give_up_at)
    : last_(::open(path.c_str(), O_RDWR | O_CLOEXEC)), give_up_at_(give_up_at) {
  predecessor_ = incarnation_in(last_.get()).value_or(Incarnation{});
  if (predecessor_ == Incarnation{}) last_.reset();

  ::unlink(path.c_str());
  Fd file{::open(path.c_str(), O_RDWR | O_CREAT | O_EXCL | O_CLOEXEC, 0600)};
  const auto identity = identity_of(file.get());
  if (!identity || ::flock(file.get(), LOCK_EX | LOCK_NB) != 0) return;
  const std::string text = fmt::format("{}{}\n", *identity, raw(self));
  if (::write(file.get(), text.data(), text.size()) > 0) own_ = std::move(file);
}

std::optional<Incarnation> Succession::look(Time now) {
  if (now < next_look()) return std::nullopt;
  next_look_ = now + look_pause;
  const bool ended = ::flock(last_.get(), LOCK_EX | LOCK_NB) == 0;
  if (ended || now > give_up_at_) last_.reset();
  return ended ? std::optional{predecessor_} : std::nullopt;
}

}  // namespace fdsm
