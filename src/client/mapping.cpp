#include "client/mapping.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdlib>

#include "arrays/connected.h"
#include "client/connection/caller.h"
#include "client/guard/straggler.h"
#include "client/inheritance.h"
#include "client/interpose/interposed.h"
#include "client/mapped_range.h"
#include "client/nameplate.h"

namespace fdsm {
namespace {

constinit std::atomic<const Mapping*> latest{nullptr};
constinit std::atomic<bool> sees_threads{false};

/// Under these tools the kernel seems to lack what it has.
Result<> check_for_tools() {
  const char* const preloaded = std::getenv("LD_PRELOAD");
  if (preloaded != nullptr && std::string_view{preloaded}.find("vgpreload_core") != std::string_view::npos) {
    return fail(
        "a program cannot map the block under valgrind, which does not pass on userfaultfd; explicit calls "
        "work, and so does -fsanitize=address");
  }
  if (::dlsym(RTLD_DEFAULT, "__tsan_init") != nullptr) {
    return fail(
        "a program cannot map the block under ThreadSanitizer, which keeps the block's address for itself; "
        "explicit calls work, and so does -fsanitize=address");
  }
  return {};
}

}  // namespace

Result<bool> prepare_for_guard() {
  // A child of fork has what its parent did with the loader, and must keep out of it: another thread of the
  // parent may have left it locked, or half way through a change.
  if (inheritance::is_heir()) return sees_threads.load();
  FDSM_TRY(check_for_tools());
  const std::optional<bool> sees = sees_new_threads();
  if (!sees) {
    return fail(
        "the library was loaded after libc, and this system forbids rebinding the program's calls; set "
        "LD_PRELOAD=libfdsm.so.0");
  }
  step_in_front_of_exits();
  return sees_threads = *sees;
}

const Mapping* Mapping::current() { return in_block(block_address) ? latest.load() : nullptr; }

std::unique_ptr<Mapping> Mapping::create(NodeLink& link, Views& views, Timeout timeout, Outcome& outcome) {
  std::unique_ptr<Mapping> mapping{new Mapping(link)};
  outcome = Outcome::ok;
  const auto established = mapping->establish(views, timeout, outcome);
  if (established) return mapping;
  // If the call to the node failed, it has set both already.
  if (outcome == Outcome::ok) fail(outcome = Outcome::invalid, established.error().message);
  return nullptr;
}

Result<> Mapping::establish(Views& views, Timeout timeout, Outcome& outcome) {
  Caller caller{link_, timeout};
  const auto in_time = [&] { return (outcome = caller.standing()) == Outcome::ok; };
  if (!in_time()) return fail("no node");
  FDSM_TRY(prepare_for_guard());
  FDSM_TRY(link_.member().tie());

  // Closed to all access until it is watched and guarded.
  const std::uint64_t bytes = link_.layout().block_pages() * page_size;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  auto region = Region::map(link_.block_file(), bytes, PROT_NONE, reinterpret_cast<void*>(block_address));
  if (!region && region.error().code == EEXIST) {
    return fail("the block's address range, " + std::to_string(bytes) +
                " bytes from 0x300000000000, is taken; a process can map through one handle at a time");
  }
  FDSM_TRY(region);
  FDSM_TRY(straggler::outwait(in_time));
  region_ = std::move(*region);
  auto nameplate = Nameplate::of(link_).show();
  FDSM_TRY(nameplate);
  nameplate_ = std::move(*nameplate);
  auto userfault = Userfault::watch(
      region_, link_.channel().unmaps.wanted ? Userfault::Mode::unmapping : Userfault::Mode::plain);
  FDSM_TRY(userfault);
  userfault_ = std::move(*userfault);
  link_.channel().unmaps.reach.grant(userfault_.fd());

  const std::array token{std::byte{raw(Enclosure::userfault)}};
  // A node in another PID namespace could not open it. The process's own reads as zeros once its main thread
  // has ended, but serves where /proc numbers the threads otherwise.
  const std::string thread = "/proc/self/task/" + std::to_string(link_.lasting_thread());
  Fd statm{::open((thread + "/statm").c_str(), O_RDONLY | O_CLOEXEC)};
  if (!statm) statm = Fd{::open("/proc/self/statm", O_RDONLY | O_CLOEXEC)};
  const std::array files{userfault_.fd(), statm.get()};
  if (auto sent = send_with_files(link_.socket(), token, std::span{files}.first(statm ? 2 : 1)); !sent) {
    fail(outcome = Outcome::unavailable, "the node is gone: " + sent.error().message);
    return sent;
  }
  outcome = caller.ask({.kind = Request::Kind::map}).outcome;
  if (outcome != Outcome::ok) return fail("refused");

  link_.channel().mapped = true;
  inheritance::check_estate(link_);
  if (!in_time()) return fail("no node");
  relief_.emplace();
  auto guard = Guard::start(link_, userfault_.fd(), sees_threads, in_time);
  FDSM_TRY(guard);
  guard_ = std::move(*guard);
  if (!inheritance::is_heir()) follow_loading();
  if (const auto watched = views.start(); !watched) {
    outcome = static_cast<Outcome>(arrays::report(watched.error()));
    return fail("no views");
  }
  link_.member().will_map();
  FDSM_TRY(region_.set_protection(PROT_READ | PROT_WRITE));
  latest = this;
  inheritance::bequeath(link_);
  return {};
}

void Mapping::protect() const {
  link_.with_its_files([this] {
    for (const PageRun run : filled_runs(link_.block_file(), link_.layout().block_pages()))
      std::ignore = userfault_.protect(run);
  });
}

Mapping::~Mapping() {
  if (base() == nullptr) return;
  mapped_bytes = 0;
  Caller::note_change();  // A checkpoint that is repeated must take in its stores.
  (void)region_.set_protection(PROT_NONE);
  if (userfault_.fd() < 0) return;
  link_.channel().mapped = false;
  straggler::shut_out(link_);
  userfault_.stop_watching(region_);
}

}  // namespace fdsm
