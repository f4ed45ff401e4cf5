// Refuses to register the block with a GPU, which would pin its pages and store to them on its own time.
// Runtimes keep the addresses of their driver's functions, so the stand-ins are in place from the moment that
// a driver is loaded, and are also what its own lookups give.
#include "client/interpose/stand_ins.h"
#include "client/mapped_range.h"

namespace fdsm {
namespace {

constexpr int not_supported = 801;  // In CUDA's driver and runtime, and in HIP.
constexpr int hsa_error = 0x1000;
constexpr int level_zero_unsupported = 0x7800'0003;

/// The length follows the address.
template <std::size_t address, int refusal>
int register_memory(Foreign original, CallWords words) {
  if (!overlaps_block(words[address], words[address + 1])) return original(words);
  refuse_registration("to register the block with a GPU");
  return refusal;
}

void* checked(std::string_view name, void* function);

/// The place for the function's address follows its name.
template <std::size_t name>
int look_up(Foreign original, CallWords words) {
  const int code = original(words);
  void** const found = at<void*>(words[name + 1]);
  if (code == 0 && words[name] != 0 && found != nullptr && *found != nullptr)
    *found = checked(at<const char>(words[name]), *found);
  return code;
}

constexpr std::array gpu_calls{
    Served{"cuMemHostRegister", register_memory<0, not_supported>},
    Served{"cuMemHostRegister_v2", register_memory<0, not_supported>},
    Served{"cudaHostRegister", register_memory<0, not_supported>},
    Served{"hipHostRegister", register_memory<0, not_supported>},
    Served{"hsa_amd_memory_lock", register_memory<0, hsa_error>},
    Served{"hsa_amd_memory_lock_to_pool", register_memory<0, hsa_error>},
    Served{"zexDriverImportExternalPointer", register_memory<1, level_zero_unsupported>},
    Served{"cuGetProcAddress", look_up<0>},
    Served{"cuGetProcAddress_v2", look_up<0>},
    Served{"hipGetProcAddress", look_up<0>},
    Served{"zeDriverGetExtensionFunctionAddress", look_up<1>}};

// Each binary Python package may bring its own runtime.
using GpuCalls = StandIns<gpu_calls, 32>;

void* checked(std::string_view name, void* function) {
  const auto* const known = std::ranges::find(gpu_calls, name, &Served::name);
  if (known == gpu_calls.end()) return function;
  return GpuCalls::for_function(static_cast<std::size_t>(known - gpu_calls.begin()), function);
}

[[maybe_unused]] const bool sees_loaded_drivers = (step_in_front_of_gpus(), true);

}  // namespace

void step_in_front_of_gpus(std::optional<std::uintptr_t> address) {
  std::vector<Route> routes;
  any_loaded_object([&](const LoadedObject& object) {
    if (!address || object.contains(*address)) GpuCalls::add_routes(object, routes);
    return false;
  });
  if (!routes.empty() && !divert(routes))
    say("a GPU's registration of the block will not be refused, since this system forbids rebinding it");
}

}  // namespace fdsm
