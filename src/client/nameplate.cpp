#include "client/nameplate.h"

#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include "client/connection/caller.h"
#include "client/interpose/interposed.h"
#include "paging/userfault.h"

namespace fdsm {
namespace {

constexpr std::uintptr_t nameplate_address = block_address + Layout::max_block_bytes;

template <class T>
std::optional<T> read_from(pid_t process, std::uintptr_t address) {
  T value{};
  const iovec here{&value, sizeof value};
  const iovec there{at<void>(address), sizeof value};
  const long length = unchecked_syscall(SYS_process_vm_readv,
                                        {static_cast<unsigned>(process), word(&here), 1, word(&there), 1});
  return length == sizeof value ? std::optional{value} : std::nullopt;
}

/// No incarnation serves two clusters, and no cluster runs on two starts at once.
std::optional<bool> one_cluster(NodeLink& first, NodeLink& second) {
  constexpr int patience_in_leases = 8;
  const Caller::Whole whole{first, std::chrono::ceil<Timeout>(patience_in_leases * first.lease())};
  const auto view_of = [](NodeLink& link) {
    const Answer answer = link.call(call::Where{link.layout().control_page(0)});
    const auto* found = std::get_if<Whereabouts>(&answer.report);
    return found != nullptr ? std::optional{found->view} : std::nullopt;
  };
  for (;;) {
    const auto before = view_of(first);
    const auto between = view_of(second);
    const auto after = view_of(first);
    if (!before || !between || !after) return std::nullopt;
    if (before->steward == between->steward) return true;
    if (before->unanimous == after->unanimous && between->unanimous != after->unanimous) return false;
  }
}

}  // namespace

Nameplate Nameplate::of(const NodeLink& link) {
  Nameplate plate{.block_bytes = link.layout().block_pages() * page_size,
                  .cluster = link.cluster_name(),
                  .deadline_address = word(&link.channel().deadline),
                  .surroundings = link.surroundings()};
  link.socket_path().native().copy(plate.socket.data(), plate.socket.size() - 1);
  return plate;
}

std::optional<Nameplate> Nameplate::of(pid_t process) {
  auto plate = read_from<Nameplate>(process, nameplate_address);
  if (!plate || plate->magic != expected_magic) return std::nullopt;
  plate->socket.back() = '\0';
  return plate;
}

bool Nameplate::is_beside(const NodeLink& link) const {
  return link.cluster_name() == cluster && link.surroundings().overlap(surroundings);
}

std::unique_ptr<NodeLink> Nameplate::visit(pid_t process, Timeout patience) const {
  const auto open = [&](const std::string& root) {
    Outcome outcome{};
    auto link = NodeLink::open((root + socket.data()).c_str(), outcome, patience, NodeLink::Role::visitor);
    if (!link || is_beside(*link)) return link;
    fail(Outcome::invalid, "its socket leads to another cluster here");
    return decltype(link){};
  };
  if (auto link = open(""); link || process == ::getpid()) return link;
  // A process in a container has other files under the same names.
  const std::string cause = last_error();
  auto link = open("/proc/" + std::to_string(process) + "/root");
  if (!link) fail(Outcome::unavailable, cause);
  return link;
}

Result<bool> Nameplate::shares_block(NodeLink& link, pid_t process, Timeout patience) const {
  if (link.cluster_name() != cluster) return false;
  if (is_beside(link)) return true;
  const auto own = visit(process, patience);
  if (!own) return fail(std::string{"cannot tell its cluster from a running copy: "} + last_error());
  const std::optional<bool> same = one_cluster(*own, link);
  if (!same)
    return fail("cannot tell its cluster from a running copy, since its first shard does not answer");
  return *same;
}

std::optional<Time> Nameplate::deadline(pid_t process) const {
  // The kernel may copy it a byte at a time while it rises, which can spoil one look of the two.
  const auto first = read_from<Time>(process, deadline_address);
  const auto second = read_from<Time>(process, deadline_address);
  return first && second ? std::optional{std::min(*first, *second)} : std::nullopt;
}

Result<Region> Nameplate::show() const {
  const auto file = create_memory_file("fdsm-nameplate", sizeof *this);
  FDSM_TRY(file);
  auto region = Region::map(file->get(), sizeof *this, PROT_READ | PROT_WRITE, at<void>(nameplate_address));
  if (region) new (region->data()) Nameplate{*this};
  return region;
}

}  // namespace fdsm
