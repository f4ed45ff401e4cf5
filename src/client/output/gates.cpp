#include "client/output/gates.h"

#include <pthread.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <climits>
#include <ranges>
#include <string>
#include <thread>

#include "client/connection/process.h"
#include "client/guard/thread_list.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/output/cxx_files.h"
#include "client/output/library_files.h"
#include "client/output/mpi_files.h"
#include "client/output/pnetcdf_requests.h"
#include "client/output/rewritten_files.h"
#include "job/participant.h"

namespace fdsm::gates {

enum class Role : std::uint8_t {
  other,
  defines,
  writes_attribute,
  writes_data,
  resumes_definitions,
  ends_definitions,
  writes_hdf5,
  opens_netcdf,
  posts_request,
  awaits_requests,
  cancels_requests,
  closes_pnetcdf,
  opens_hdf5,
  flushes_hdf5,
  tidies_hdf5,
  drops_hdf5_id,
  unsynchronises_streams,
  opens_stream,
  closes_stream,
  moves_stream,
};

struct Gate {
  std::uintptr_t function = 0;
  std::uintptr_t helper = 0;  ///< The same library's call for a file's name, or for an id's type.
  Role role = Role::other;
};

namespace {

constexpr std::size_t most_gates = 2048;
constexpr std::size_t gate_bytes = 32;

constexpr pthread_rwlock_t all_open = PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP;
constinit pthread_rwlock_t passage = all_open;
constinit thread_local unsigned depth = 0;

// Of libstdc++: __basic_file's open and close, and the moves and swap of basic_filebuf.
constexpr std::array stream_calls{"_ZNSt12__basic_fileIcE4open",
                                  "_ZNSt12__basic_fileIcE5close",
                                  "_ZNSt13basic_filebufIcSt11char_traitsIcEEC1EO",
                                  "_ZNSt13basic_filebufIwSt11char_traitsIwEEC1EO",
                                  "_ZNSt13basic_filebufIcSt11char_traitsIcEEC2EO",
                                  "_ZNSt13basic_filebufIwSt11char_traitsIwEEC2EO",
                                  "_ZNSt13basic_filebufIcSt11char_traitsIcEEaSEO",
                                  "_ZNSt13basic_filebufIwSt11char_traitsIwEEaSEO",
                                  "_ZNSt13basic_filebufIcSt11char_traitsIcEE4swap",
                                  "_ZNSt13basic_filebufIwSt11char_traitsIwEE4swap"};

Role role_of(std::string_view name) {
  if (name == "H5Fopen") return Role::opens_hdf5;
  if (name == "H5Fflush") return Role::flushes_hdf5;
  constexpr auto roles =
      std::to_array<std::pair<std::string_view, Role>>({{"nc_def_", Role::defines},
                                                        {"nc_put_att", Role::writes_attribute},
                                                        {"nc_rename_", Role::writes_attribute},
                                                        {"nc_del_att", Role::writes_attribute},
                                                        {"nc_put_", Role::writes_data},
                                                        {"nc_create", Role::opens_netcdf},
                                                        {"nc__create", Role::opens_netcdf},
                                                        {"nc_open", Role::opens_netcdf},
                                                        {"nc__open", Role::opens_netcdf},
                                                        {"ncmpi_iput", Role::posts_request},
                                                        {"ncmpi_iget", Role::posts_request},
                                                        {"ncmpi_bput", Role::posts_request},
                                                        {"ncmpi_wait", Role::awaits_requests},
                                                        {"ncmpi_cancel", Role::cancels_requests},
                                                        {"ncmpi_close", Role::closes_pnetcdf},
                                                        {"nc_redef", Role::resumes_definitions},
                                                        {"nc_enddef", Role::ends_definitions},
                                                        {"nc__enddef", Role::ends_definitions},
                                                        {"nc_close", Role::ends_definitions},
                                                        {"nc_abort", Role::ends_definitions},
                                                        {"H5Fclose", Role::tidies_hdf5},
                                                        {"H5Idec_ref", Role::drops_hdf5_id},
                                                        {"H5Dflush", Role::tidies_hdf5},
                                                        {"H5Gflush", Role::tidies_hdf5},
                                                        {"H5Oflush", Role::tidies_hdf5},
                                                        {"H5Dwrite_multi", Role::other},
                                                        {stream_calls[0], Role::opens_stream},
                                                        {stream_calls[1], Role::closes_stream},
                                                        {"_ZNSt13basic_filebuf", Role::moves_stream},
                                                        {"_Z", Role::unsynchronises_streams}});
  for (const auto& [prefix, role] : roles) {
    if (name.starts_with(prefix)) return role;
  }
  // Those for attributes, datasets, groups and links take a place in the file first.
  if (!name.starts_with("H5") || name.find_first_of("ADGL", 2) != 2 || name.ends_with("_async"))
    return Role::other;
  constexpr std::array verbs{"write", "create", "set_extent", "delete", "move", "rename"};
  const auto is_verb = [&](const char* verb) { return name.substr(3).starts_with(verb); };
  return std::ranges::any_of(verbs, is_verb) ? Role::writes_hdf5 : Role::other;
}

struct Written {
  std::string name;
  Written* next;
};
constinit std::atomic<Written*> written{nullptr};
constinit bool is_forked = false;

/// These are by a file's slot, which is the upper half of its id.
constexpr std::size_t slots = 1024;
std::size_t slot_of(long file) { return (static_cast<unsigned>(file) >> 16) % slots; }
constinit std::array<std::atomic<int>, slots> definers{};
constinit std::array<std::atomic<bool>, slots> is_redefined{};
std::atomic<int>& definer_of(int file) { return definers[slot_of(file)]; }

[[gnu::noinline]] void note_write(const Gate& gate, long id) {
  std::array<char, PATH_MAX> name{};
  if (gate.role == Role::writes_hdf5) {
    at<long(long, char*, std::size_t)>(gate.helper)(id, name.data(), name.size());
  } else {
    auto* const path_of = at<int(long, std::size_t*, char*)>(gate.helper);
    if (std::size_t length = 0; path_of(id, &length, nullptr) == 0 && length < name.size())
      path_of(id, nullptr, name.data());
  }
  if (has_written_since_fork(name.data())) return;
  auto* const file = new Written{name.data(), written};
  while (!written.compare_exchange_weak(file->next, file)) {
  }
}

/// Returns the first argument to go on with.
long note_call(const Gate& gate, long first) {
  const auto file = static_cast<int>(first);
  switch (gate.role) {
    case Role::other:
    case Role::opens_hdf5:
    case Role::flushes_hdf5:
    case Role::tidies_hdf5:
    case Role::drops_hdf5_id:
    case Role::opens_netcdf:
    case Role::awaits_requests:
    case Role::cancels_requests:
    case Role::opens_stream:
    case Role::closes_stream:
    case Role::moves_stream:
      return first;
    case Role::posts_request:
      return pnetcdf_requests::note_request(file), first;
    case Role::closes_pnetcdf:
      return pnetcdf_requests::note_close(file), first;
    case Role::resumes_definitions:
      return is_redefined[slot_of(file)] = true, first;
    // A stream's own buffer has no lock, so no thread could flush it beside another that prints.
    case Role::unsynchronises_streams:
      return 1;
    case Role::ends_definitions:
      return definer_of(file) = 0, first;
    case Role::defines:
      definer_of(file) = ::gettid();
      break;
    case Role::writes_data:
      definer_of(file) = 0;
      break;
    case Role::writes_attribute:
    case Role::writes_hdf5:
      break;
  }
  if (is_forked && gate.helper != 0) note_write(gate, first);
  return first;
}

/// The library, if this call opens an HDF5 file for writing in a job that has been started again.
std::optional<flushing::Runtime> reopener(const Gate& gate, long flags) {
  if (gate.role != Role::opens_hdf5 || (flags & 1) == 0) return std::nullopt;
  const auto ticket = job::Ticket::from_environment();
  Dl_info home{};
  if (!ticket || ticket->attempt < 2 || ::dladdr(at<void>(gate.function), &home) == 0) return std::nullopt;
  return flushing::Runtime{::dlopen(home.dli_fname, RTLD_LAZY | RTLD_NOLOAD)};
}

/// What the program has flushed stays, even if its step is repeated.
[[gnu::noinline]] long note_flush(const Gate& gate, long id) {
  std::array<char, PATH_MAX> name{};
  if (at<long(long, char*, std::size_t)>(gate.helper)(id, name.data(), name.size()) <= 0) return 0;
  return rewritten_files::note_flush(name.data()) ? 0 : -1;
}

/// h5py closes a file in this way, but also drops a dataset after each store.
bool drops_file(const Gate& gate, long id) {
  constexpr int file_type = 1;
  return gate.role == Role::drops_hdf5_id && gate.helper != 0 && at<int(long)>(gate.helper)(id) == file_type;
}

void enter(int (*lock)(pthread_rwlock_t*)) {
  if (depth++ == 0) lock(&passage);
}

void leave() {
  if (--depth == 0) ::pthread_rwlock_unlock(&passage);
}

/// The arguments beyond six. None of the functions has more.
struct Stacked {
  std::array<long, 10> words;
};

}  // namespace

extern "C" {
[[gnu::visibility("hidden")]] extern const char fdsm_gates[];
[[gnu::visibility("hidden"), gnu::used]] constinit std::array<Gate, most_gates> fdsm_gated{};

/// It hands on whatever arguments there could be. The gate has put its address in a register that none uses.
[[gnu::visibility("hidden"), gnu::used, gnu::no_sanitize_address]] long fdsm_pass_gate(
    long a, long b, long c, long d, long e, long f, const Stacked rest, double x, double y, double z,
    double address) {
  const Gate& gate = *at<Gate>(std::bit_cast<std::uintptr_t>(address));
  // No flush waits for these, since the opening of a pipe may block.
  if (gate.role == Role::opens_stream) return cxx_files::open(gate.function, a, b, c, d);
  if (gate.role == Role::closes_stream) return cxx_files::close(gate.function, a);
  if (gate.role == Role::moves_stream) return cxx_files::move(gate.function, a, b);
  enter(::pthread_rwlock_rdlock);
  const AtExit passed{[] { leave(); }};
  if (const auto hdf5 = reopener(gate, b))
    return flushing::open_hdf5_after_kill(*hdf5, at<char>(static_cast<std::uintptr_t>(a)),
                                          static_cast<unsigned>(b), c);
  if (gate.role == Role::awaits_requests || gate.role == Role::cancels_requests) {
    return (gate.role == Role::awaits_requests ? pnetcdf_requests::wait : pnetcdf_requests::cancel)(
        at<pnetcdf_requests::Wait>(gate.function), static_cast<int>(a), static_cast<int>(b),
        std::bit_cast<int*>(c), std::bit_cast<int*>(d));
  }
  // It ends with the same bytes as a plain file, which a checkpoint can save.
  if (gate.role == Role::opens_netcdf && (b & flushing::saved_at_close) == flushing::saved_at_close)
    b &= ~flushing::saved_at_close;
  std::optional<rewritten_files::Rearrangement> may_move_data;
  if (gate.role == Role::flushes_hdf5 || gate.role == Role::tidies_hdf5 || drops_file(gate, a) ||
      (gate.role == Role::ends_definitions && is_redefined[slot_of(a)].exchange(false)))
    may_move_data.emplace();
  const long result = at<long(long, ...)>(gate.function)(note_call(gate, a), b, c, d, e, f, rest, x, y, z);
  may_move_data.reset();
  return gate.role == Role::flushes_hdf5 && static_cast<int>(result) >= 0 ? note_flush(gate, a) : result;
}
}

static_assert(most_gates == 2048 && gate_bytes == 32 && sizeof(Gate) == 24);
asm(R"(.pushsection .text
       .balign 32
       .hidden fdsm_gates
     fdsm_gates:
       .set .Lgate, 0
       .rept 2048
         endbr64
         leaq fdsm_gated + 24 * .Lgate(%rip), %r11
         movq %r11, %xmm3
         jmp fdsm_pass_gate
         .balign 32
         .set .Lgate, .Lgate + 1
       .endr
       .popsection)");

namespace {

/// Null if all are taken.
void* gate_to(const LoadedObject& library, std::string_view name, std::uintptr_t function) {
  auto* const place = std::ranges::find_if(
      fdsm_gated, [&](const Gate& gate) { return gate.function == 0 || gate.function == function; });
  if (place == fdsm_gated.end()) return nullptr;
  if (place->function == 0) {
    const Role role = role_of(name);
    const char* const of_hdf5 = role == Role::drops_hdf5_id ? "H5Iget_type" : "H5Fget_name";
    const char* const helper = name.starts_with("H5") ? of_hdf5 : "nc_inq_path";
    *place = {function, word(library.function(helper)), role};
  }
  return at<void>(word(fdsm_gates) + gate_bytes * static_cast<std::size_t>(place - fdsm_gated.begin()));
}

void set_up_for(const LoadedObject& caller, const LoadedObject& library, std::string_view prefix) {
  for (const auto rows : caller.relocations()) {
    for (const auto& row : rows) {
      const auto kind = ELF64_R_TYPE(row.r_info);
      if (kind != R_X86_64_JUMP_SLOT && kind != R_X86_64_GLOB_DAT) continue;
      const std::string_view name =
          caller.table<char>(DT_STRTAB) + caller.table<ElfW(Sym)>(DT_SYMTAB)[ELF64_R_SYM(row.r_info)].st_name;
      const std::uintptr_t function = name.starts_with(prefix) ? word(library.function(name)) : 0;
      if (function == 0) continue;
      const auto* const slot = at<const std::uintptr_t>(caller.base() + row.r_offset);
      // Until its first call, it leads to the loader. That might find another definition, such as a tracer's.
      const auto rival = [&](const LoadedObject& other) {
        return !other.contains(function) && other.function(name) != nullptr;
      };
      const bool will_lead_there = caller.contains(*slot) && !any_loaded_object(rival);
      void* const gate = *slot == function || will_lead_there ? gate_to(library, name, function) : nullptr;
      if (gate != nullptr) std::ignore = bind_slot(slot, gate);
    }
  }
}

void follow_streams(const LoadedObject& library) {
  any_loaded_object([&](const LoadedObject& caller) {
    // The opening comes last, so that no stream is listed whose end could be missed.
    if (caller.base() == library.base() || caller.needs(library)) {
      for (const char* call : stream_calls | std::views::reverse) set_up_for(caller, library, call);
    }
    return false;
  });
}

[[maybe_unused]] const bool stand_from_the_start = [] {
  is_forked = has_forked_without_exec();
  set_up();
  return run_in_children([] {
    passage = all_open;
    is_forked = true;
    for (Written* file = written; file != nullptr; file = file->next) file->name.clear();
  });
}();

}  // namespace

void set_up() {
  static constinit std::atomic<int> loads_seen{0};
  const int loads = objects_ever_loaded();
  if (loads_seen == loads) return;
  any_loaded_object([](const LoadedObject& library) {
    rewritten_files::watch(library);
    constexpr const char* sync_with_stdio = "_ZNSt8ios_base15sync_with_stdioEb";
    for (const auto& [function, prefix] : {std::pair{"nc_sync", "nc_"},
                                           {"ncmpi_sync", "ncmpi_"},
                                           {"H5Fflush", "H5"},
                                           {sync_with_stdio, sync_with_stdio}}) {
      if (library.function(function) == nullptr) continue;
      // PnetCDF's bindings for Fortran and C++ are a part of it.
      for (const char* own :
           {"ncmpi_iput", "ncmpi_iget", "ncmpi_bput", "ncmpi_wait", "ncmpi_cancel", "ncmpi_close"}) {
        if (std::string_view{own}.starts_with(prefix)) set_up_for(library, library, own);
      }
      any_loaded_object([&](const LoadedObject& caller) {
        const bool may_call = function != sync_with_stdio || caller.needs(library);
        if (may_call && caller.base() != library.base() && !caller.contains(word(&passage)))
          set_up_for(caller, library, prefix);
        return false;
      });
    }
    if (library.function("_ZNSt12__basic_fileIcE5closeEv") != nullptr) follow_streams(library);
    return false;
  });
  mpi_files::watch();
  loads_seen = loads;
}

bool has_written_since_fork(std::string_view name) {
  const Written* file = written;
  while (file != nullptr && file->name != name) file = file->next;
  return file != nullptr;
}

void await_definitions() {
  constexpr int most_naps = 1000;
  for (int naps = 0; naps < most_naps;) {
    auto* const mark =
        std::ranges::find_if(definers, [self = ::gettid()](int id) { return id != 0 && id != self; });
    if (mark == definers.end()) return;
    struct {
      int id;
      std::optional<ThreadStatus> status;
    } definer{*mark, {}};
    for_each_other_thread([&definer](ListedThread thread) {
      if (thread.id == definer.id) definer.status = status_of(thread);
    });
    if (!definer.status) {
      *mark = 0;
      continue;
    }
    naps += definer.status->asleep ? 1 : 0;
    leave();
    std::this_thread::sleep_for(std::chrono::milliseconds{1});
    enter(::pthread_rwlock_wrlock);
  }
  std::ranges::fill(definers, 0);
}

Closed::Closed() { enter(::pthread_rwlock_wrlock); }
Closed::~Closed() { leave(); }

}  // namespace fdsm::gates
