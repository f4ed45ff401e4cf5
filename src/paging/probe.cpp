#include "paging/probe.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/random.h>

namespace fdsm {
namespace {

/// The kernel stores there on the caller's behalf, so a refusal is an error and not a signal.
bool store_lands(std::byte* place) { return ::getrandom(place, 1, GRND_INSECURE) == 1; }

Result<PagingSupport> try_features(const Disturbance& disturb) {
  constexpr std::uint64_t bytes = 2 * page_size;
  const auto file = create_memory_file("fdsm-probe", bytes);
  FDSM_TRY(file);
  auto region = Region::map(file->get(), bytes, PROT_READ | PROT_WRITE);
  FDSM_TRY(region);
  const auto userfault = Userfault::watch(*region, Userfault::Mode::probing);
  FDSM_TRY(userfault);

  static constexpr PageBytes zeros{};
  if (userfault->copy({PageId{0}}, zeros.data(), Access::write) != 1 || !store_lands(region->data()) ||
      userfault->protect({PageId{0}}) != 0) {
    return fail_errno("userfaultfd cannot install a page and write-protect it");
  }
  FDSM_TRY(disturb(*region, *userfault));
  if (store_lands(region->data())) {
    return cannot_map(
        "this kernel makes write-protected shared memory writable when it moves a page, which would lose "
        "stores; update it to one with commit 51d3d5eb74ff, as Linux 6.1.8 and later have");
  }
  // Mapping a page that is already in the file write-protected has no feature bit, so try it.
  // A memory file is made to append, and could not be written as it is.
  const bool shared_copies = ::fcntl(file->get(), F_SETFL, 0) == 0 &&
                             ::pwrite(file->get(), zeros.data(), page_size, page_size) == page_size &&
                             userfault->map({PageId{1}}, Access::read) == 0;
  return PagingSupport{.shared_copies = shared_copies, .kernel_faults = userfault->serves_kernel_faults()};
}

}  // namespace

// Migration and NUMA balancing cannot be brought about at will. They rebuild an entry from the mapping's
// default rights, and so does mprotect. The fault was that those rights included writing.
Result<> rebuild_page_table(Region& region, const Userfault& /*userfault*/) {
  FDSM_TRY(region.set_protection(PROT_READ));
  return region.set_protection(PROT_READ | PROT_WRITE);
}

PagingSupport probe_paging(const Disturbance& disturb) {
  auto support = try_features(disturb);
  return support ? *support : PagingSupport{.problem = support.error().message};
}

}  // namespace fdsm
