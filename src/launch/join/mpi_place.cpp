#include "launch/join/mpi_place.h"

#include <fmt/format.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <boost/algorithm/string/split.hpp>
#include <boost/lexical_cast/try_lexical_convert.hpp>

#include "launch/slurm/slurm.h"
#include "system/environment.h"
#include "system/files.h"

namespace fdsm::launch {
namespace {

bool read_number(const char* name, std::uint32_t& number) {
  const std::string_view text = environment_variable(name);
  return boost::conversion::try_lexical_convert(text.data(), text.size(), number);
}

std::optional<MpiPlace> place_from(const char* rank, const char* ranks, const char* local_rank) {
  MpiPlace place;
  if (!read_number(rank, place.rank) || !read_number(ranks, place.ranks) || place.rank >= place.ranks)
    return std::nullopt;
  if (!read_number(local_rank, place.local_rank)) place.local_rank = place.rank;
  return place;
}

/// Hydra names its launch in no variable, and ends a job whose process has asked through PMI and then runs no
/// MPI program. But each of its proxies is told where mpiexec listens, and made the socket in $PMI_FD.
std::string hydra_control_port() {
  std::uint32_t socket = 0;
  ucred proxy{};
  socklen_t size = sizeof proxy;
  if (!read_number("PMI_FD", socket) ||
      ::getsockopt(static_cast<int>(socket), SOL_SOCKET, SO_PEERCRED, &proxy, &size) != 0)
    return "";
  std::vector<std::string> words;
  boost::split(words, read_file(fmt::format("/proc/{}/cmdline", proxy.pid)).value_or(""),
               [](char letter) { return letter == '\0'; });
  const auto option = std::ranges::find(words, "--control-port");
  return words.end() - option > 1 ? option[1] : "";
}

/// For a launch with no name at all. If ranks differ in more than these, they wait for each other in vain.
std::string digest_of_environment() {
  constexpr auto own = std::to_array<std::string_view>(
      {"PMI", "MPI_LOCAL", "MPIR_", "HYD", "MV2_COMM_", "SLURM", "SSH_", "XDG_", "DBUS_", "KRB5", "HOSTNAME=",
       "DISPLAY=", "TMPDIR=", "OLDPWD=", "SHLVL=", "_=", "CUDA_VISIBLE_DEVICES=", "ROCR_VISIBLE_DEVICES="});
  std::vector<std::string> entries{slurm::step()};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    if (std::ranges::none_of(own, [&](std::string_view start) { return text.starts_with(start); }))
      entries.emplace_back(text);
  }
  std::ranges::sort(entries);
  return std::to_string(digest_of(entries));
}

/// Any one variable may be inherited from a job in which several launches run.
std::string name_of_pmi_launch() {
  if (std::string port = hydra_control_port(); !port.empty()) return port;
  std::string names;
  for (const char* name : {"PMI_KVSNAME", "PMI_JOBID", "I_MPI_HYDRA_UUID", "PALS_APID", "FLUX_JOB_ID"}) {
    if (const std::string_view value = environment_variable(name); !value.empty())
      names += fmt::format("{} ", value);
  }
  return names.empty() ? digest_of_environment() : names;
}

Result<MpiPlace> place_as_launched() {
  // Slurm's variables come last, because under it mpirun's processes inherit those of mpirun's own helpers.
  if (auto place = place_from("OMPI_COMM_WORLD_RANK", "OMPI_COMM_WORLD_SIZE", "OMPI_COMM_WORLD_LOCAL_RANK")) {
    place->under_mpi = true;
    place->step = fmt::format("{} {}", environment_variable("PMIX_NAMESPACE"),
                              environment_variable("OMPI_MCA_ess_base_jobid"));
    return *place;
  }
  const auto pmi = place_from("PMI_RANK", "PMI_SIZE", "MPI_LOCALRANKID");
  auto task = place_from("SLURM_PROCID", "SLURM_STEP_NUM_TASKS", "SLURM_LOCALID");
  const bool by_srun = task && (!pmi || (environment_variable("MPI_LOCALRANKID").empty() &&
                                         pmi->rank == task->rank && pmi->ranks == task->ranks));
  if (by_srun) {
    task->under_mpi = pmi || !environment_variable("PMIX_RANK").empty();
    task->step = slurm::step();
    return *task;
  }
  if (pmi) return MpiPlace{pmi->rank, pmi->ranks, pmi->local_rank, true, name_of_pmi_launch()};
  return fail(
      "this process has no rank; start it with mpirun, mpiexec or srun, or give --launcher, or use `fdsm "
      "run`");
}

}  // namespace

Result<MpiPlace> mpi_place() {
  Result<MpiPlace> place = place_as_launched();
  if (const std::string_view name = environment_variable("FDSM_LAUNCH"); place && !name.empty())
    place->step = name;
  return place;
}

}  // namespace fdsm::launch
