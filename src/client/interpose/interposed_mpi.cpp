// Has MPI receive in ordinary memory what is meant for the block, and copies it there by plain stores. MPI
// would let a network card, XPMEM or KNEM store to the pages, which may have left the node by then.
#include <numeric>

#include "client/interpose/mpi_requests.h"

namespace fdsm {
namespace {

using mpi_requests::Completion;
using Parts = MpiLanding::Parts;

/// Set before any stand-in can be called.
constinit MpiLibrary programs_mpi;

std::int64_t int_in(std::uintptr_t argument) { return static_cast<int>(argument); }

/// With MPI_BOTTOM, which is null, only the datatype tells.
bool may_be_in_block(std::uintptr_t buffer) { return in_block(buffer) || (buffer == 0 && block_is_mapped()); }

/// Null if the call can have the program's own buffer. The count and the datatype follow that.
std::unique_ptr<MpiLanding> land_message(CallWords& words, std::size_t buffer, bool sends_it) {
  if (!may_be_in_block(words[buffer])) return nullptr;
  const Parts parts{{.count = int_in(words[buffer + 1]), .type = words[buffer + 2]}};
  auto landing = MpiLanding::make(programs_mpi, words[buffer], sends_it ? parts : Parts{}, parts);
  if (landing) words[buffer] = landing->address();
  return landing;
}

template <std::size_t buffer, std::size_t status, bool sends_it = false>
int receive_message(Foreign original, CallWords words) {
  const auto landing = land_message(words, buffer, sends_it);
  if (!landing) return original(words);
  MpiStatus own{};
  if (words[status] == programs_mpi.interface->no_status) words[status] = word(own.data());
  const int code = original(words);
  if (code == 0 || answer_of(programs_mpi.error_class, code) == programs_mpi.interface->truncated)
    landing->deliver(words[status]);
  return code;
}

template <std::size_t request, mpi_requests::Kind kind = mpi_requests::Kind::message>
int request_message(Foreign original, CallWords words) {
  auto landing = land_message(words, 0, false);
  const int code = original(words);
  if (landing && code == 0) mpi_requests::follow(programs_mpi, words[request], kind, std::move(landing));
  return code;
}

/// A collective call that receives.
struct Gathering {
  /// The root, if it has one, comes just before the communicator.
  enum class Who : std::uint8_t { all, root, all_but_root, roots_takers, all_but_first };
  /// What follows the buffer.
  enum class What : std::uint8_t {
    one,             ///< A count and a datatype.
    one_from_each,   ///< The same, for each sender.
    own_share,       ///< The same. In place, the buffer first has the shares of all.
    listed_share,    ///< Likewise, with a list of counts.
    listed,          ///< Lists of counts and of places, and a datatype.
    listed_by_type,  ///< Lists of counts, of places in bytes, and of datatypes.
  };
  std::size_t buffer;
  std::size_t communicator;
  Who who;
  What what;
};
using Who = Gathering::Who;
using What = Gathering::What;

bool receives_here(Who who, std::int64_t root, int rank, bool between_groups) {
  switch (who) {
    case Who::root:
      return root == (between_groups ? programs_mpi.interface->root : rank);
    case Who::all_but_root:
      return between_groups ? root >= 0 : root != rank;
    case Who::roots_takers:
      return root >= 0;
    case Who::all_but_first:
      return rank != 0;
    case Who::all:
      break;
  }
  return true;
}

std::int64_t stride_of(std::uintptr_t type) {
  std::int64_t first = 0;
  std::int64_t stride = 0;
  programs_mpi.type_extent({type, word(&first), word(&stride)});
  return stride;
}

Parts listed_parts(const Gathering& call, const CallWords& words, int senders) {
  const std::uintptr_t types = words[call.buffer + 3];
  const std::int64_t stride = call.what == What::listed ? stride_of(types) : 1;
  Parts parts(static_cast<std::size_t>(senders));
  for (std::size_t sender = 0; sender < parts.size(); ++sender) {
    parts[sender] = {
        .offset = at<int>(words[call.buffer + 2])[sender] * stride,
        .count = at<int>(words[call.buffer + 1])[sender],
        .type = call.what == What::listed ? types : programs_mpi.interface->handle(types, sender)};
  }
  return parts;
}

std::unique_ptr<MpiLanding> land_collective(const Gathering& call, CallWords& words) {
  if (!may_be_in_block(words[call.buffer])) return nullptr;
  const MpiLibrary& mpi = programs_mpi;
  const std::uintptr_t communicator = words[call.communicator];
  const int rank = answer_of(mpi.comm_rank, communicator);
  const bool between_groups = answer_of(mpi.comm_test_inter, communicator) != 0;
  if (!receives_here(call.who, int_in(words[call.communicator - 1]), rank, between_groups)) return nullptr;
  const int senders = answer_of(between_groups ? mpi.comm_remote_size : mpi.comm_size, communicator);

  const std::uintptr_t counts = words[call.buffer + 1];
  const auto run_of = [&](std::int64_t count) {
    return Parts{{.count = count, .type = words[call.buffer + 2]}};
  };
  Parts written = call.what >= What::listed          ? listed_parts(call, words, senders)
                  : call.what == What::listed_share  ? run_of(at<int>(counts)[rank])
                  : call.what == What::one_from_each ? run_of(int_in(counts) * senders)
                                                     : run_of(int_in(counts));
  Parts read;
  if (call.buffer != 0 && words[0] == mpi.interface->in_place) {
    read = written;
    if (call.what == What::own_share) read = run_of(int_in(counts) * senders);
    if (call.what == What::listed_share)
      read = run_of(std::accumulate(at<int>(counts), at<int>(counts) + senders, std::int64_t{0}));
    // The rank's own part stays where it is. Copying it back would undo what has been stored there meanwhile.
    if (call.what >= What::listed) written[static_cast<std::size_t>(rank)].count = 0;
    if (const std::int64_t each = int_in(counts); call.what == What::one_from_each && each > 0) {
      const std::uintptr_t type = words[call.buffer + 2];
      written = {{.count = each * rank, .type = type},
                 {.offset = each * (rank + 1) * stride_of(type),
                  .count = each * (senders - rank - 1),
                  .type = type}};
    }
  }
  auto landing = MpiLanding::make(mpi, words[call.buffer], read, std::move(written));
  if (landing) words[call.buffer] = landing->address();
  return landing;
}

template <Gathering call>
int gather(Foreign original, CallWords words) {
  const auto landing = land_collective(call, words);
  const int code = original(words);
  if (landing && code == 0) landing->deliver();
  return code;
}

template <Gathering call>
int request_gathering(Foreign original, CallWords words) {
  auto landing = land_collective(call, words);
  const int code = original(words);
  if (landing && code == 0) {
    mpi_requests::follow(programs_mpi, words[call.communicator + 1], mpi_requests::Kind::collective,
                         std::move(landing));
  }
  return code;
}

template <Completion form>
int complete_requests(Foreign original, CallWords words) {
  return mpi_requests::complete(programs_mpi, form, original, words);
}

template <auto serve>
int with_mpi(Foreign original, CallWords words) {
  return serve(programs_mpi, original, words);
}

// Fortran's bindings and profilers call the names with a P, and the others are aliases of those.
#define FDSM_GATHERING(name, nonblocking, ...)                      \
  Served{"PMPI_" #name, gather<Gathering{__VA_ARGS__}>}, Served {   \
    "PMPI_" #nonblocking, request_gathering<Gathering{__VA_ARGS__}> \
  }

// The completions come first, so that no receive begins before they are seen.
constexpr std::array mpi_calls{
    Served{"PMPI_Wait", complete_requests<Completion{.statuses = 1}>},
    Served{"PMPI_Test", complete_requests<Completion{.statuses = 2, .flag = 1}>},
    Served{"PMPI_Waitall", complete_requests<Completion{.requests = 1, .statuses = 2}>},
    Served{"PMPI_Testall", complete_requests<Completion{.requests = 1, .statuses = 3, .flag = 2}>},
    Served{"PMPI_Waitany", complete_requests<Completion{.requests = 1, .statuses = 3, .index = 2}>},
    Served{"PMPI_Testany",
           complete_requests<Completion{.requests = 1, .statuses = 4, .flag = 3, .index = 2}>},
    Served{"PMPI_Waitsome", complete_requests<Completion{.requests = 1, .statuses = 4, .indices = 3}>},
    Served{"PMPI_Testsome", complete_requests<Completion{.requests = 1, .statuses = 4, .indices = 3}>},
    Served{"PMPI_Request_get_status", with_mpi<mpi_requests::get_status>},
    Served{"PMPI_Request_free", with_mpi<mpi_requests::release>},
    Served{"PMPI_Recv", receive_message<0, 6>},
    Served{"PMPI_Mrecv", receive_message<0, 4>},
    Served{"PMPI_Sendrecv", receive_message<5, 11>},
    Served{"PMPI_Sendrecv_replace", receive_message<0, 8, true>},
    Served{"PMPI_Irecv", request_message<6>},
    Served{"PMPI_Imrecv", request_message<4>},
    Served{"PMPI_Recv_init", request_message<6, mpi_requests::Kind::persistent>},
    FDSM_GATHERING(Bcast, Ibcast, 0, 4, Who::all_but_root, What::one),
    FDSM_GATHERING(Reduce, Ireduce, 1, 6, Who::root, What::one),
    FDSM_GATHERING(Allreduce, Iallreduce, 1, 5, Who::all, What::one),
    FDSM_GATHERING(Scan, Iscan, 1, 5, Who::all, What::one),
    FDSM_GATHERING(Exscan, Iexscan, 1, 5, Who::all_but_first, What::one),
    FDSM_GATHERING(Reduce_scatter_block, Ireduce_scatter_block, 1, 5, Who::all, What::own_share),
    FDSM_GATHERING(Reduce_scatter, Ireduce_scatter, 1, 5, Who::all, What::listed_share),
    FDSM_GATHERING(Gather, Igather, 3, 7, Who::root, What::one_from_each),
    FDSM_GATHERING(Gatherv, Igatherv, 3, 8, Who::root, What::listed),
    FDSM_GATHERING(Scatter, Iscatter, 3, 7, Who::roots_takers, What::one),
    FDSM_GATHERING(Scatterv, Iscatterv, 4, 8, Who::roots_takers, What::one),
    FDSM_GATHERING(Allgather, Iallgather, 3, 6, Who::all, What::one_from_each),
    FDSM_GATHERING(Allgatherv, Iallgatherv, 3, 7, Who::all, What::listed),
    FDSM_GATHERING(Alltoall, Ialltoall, 3, 6, Who::all, What::one_from_each),
    FDSM_GATHERING(Alltoallv, Ialltoallv, 4, 8, Who::all, What::listed),
    FDSM_GATHERING(Alltoallw, Ialltoallw, 4, 8, Who::all, What::listed_by_type)};

}  // namespace

void step_in_front_of_mpi(std::optional<std::uintptr_t> address) {
  std::vector<Route> routes;
  any_loaded_object([&](const LoadedObject& object) {
    const auto mpi = !address || object.contains(*address) ? MpiLibrary::in(object) : std::nullopt;
    // Only one can run, and the loader binds calls to the first.
    const auto is_the_known_one = [](const LoadedObject& other) {
      return other.contains(word(programs_mpi.iprobe.code()));
    };
    if (!mpi || any_loaded_object(is_the_known_one)) return false;
    programs_mpi = *mpi;
    StandIns<mpi_calls, 1>::add_routes(object, routes);
    return true;
  });
  if (!routes.empty() && !divert(routes))
    end_process("this system forbids rebinding MPI's calls, whose receives into the block could be lost");
}

}  // namespace fdsm
