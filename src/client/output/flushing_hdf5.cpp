// The files that HDF5 has open for writing.
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <map>
#include <set>

#include "client/connection/process.h"
#include "client/guard/program_threads.h"
#include "client/interpose/interposed.h"
#include "client/interpose/loaded_object.h"
#include "client/output/file_bytes.h"
#include "client/output/gates.h"
#include "client/output/library_files.h"
#include "client/output/rewritten_files.h"

namespace fdsm::flushing {
namespace {

using rewritten_files::is_hdf5;

bool has_hdf5_file_open() {
  bool found = false;
  for_each_open_file([&](Inode, int descriptor) { found = found || is_hdf5(descriptor); });
  return found;
}

bool has_python() {
  return any_loaded_object(
      [](const LoadedObject& object) { return object.function("PySys_GetObject") != nullptr; });
}

using Id = std::int64_t;

Id new_access_list(Runtime runtime) {
  auto* const create = runtime.find<Id(Id)>("H5Pcreate");
  // The program's copy of a variable comes before the library's.
  const Runtime program{RTLD_DEFAULT};
  const Runtime home = program.find<Id(Id)>("H5Pcreate") == create ? program : runtime;
  const Id* const kind = home.find<Id>("H5P_CLS_FILE_ACCESS_ID_g");
  return create != nullptr && kind != nullptr ? create(*kind) : -1;
}

class Hdf5 {
 public:
  explicit Hdf5(Runtime runtime) : runtime_(runtime) {
    if (auto* const ask = runtime.find<int(unsigned*)>("H5is_library_threadsafe")) ask(&is_thread_safe_);
  }

  Result<> operator()(std::size_t processes) const {
    const auto save = [] { return rewritten_files::save_all(rewritten_files::Format::hdf5); };
    if (linked_in_ && is_thread_safe_ == 0 && other_threads_may_run(word(flush_))) {
      const Result<bool> may = has_hdf5_file_open() ? may_flush_unguarded("a static HDF5") : false;
      if (!may || !*may) return may.and_then([&](bool) { return save(); });
    }
    const gates::Closed to_other_threads;
    return flush_all(processes).and_then(save);
  }

  [[nodiscard]] Result<> flush_all(std::size_t processes) const {
    const Hushed hushed{*this};
    const rewritten_files::Rearrangement writes_metadata;
    Result<> result;
    std::set<std::string> flushed;
    std::set<std::string> left_alone;
    // A file that the program has closed stays open for as long as something in it does.
    for (const unsigned kinds : {files, contents}) {
      ByName<Id> objects;
      for (const Id id : open_objects(kinds)) {
        Path name;  // NOLINT(*-member-init): filled next.
        if (name_of_(id, name.data(), name.size()) >= 0) objects.emplace(name.data(), id);
      }
      for (const auto& [name, id] : objects) {
        const bool is_due = flushed.insert(name).second || kinds == files;
        if (kinds == files && is_left_alone(id, processes)) {
          left_alone.insert(name);
          continue;
        }
        if (!is_due || (kinds == files && is_read_only(id))) continue;
        const Result<bool> own = is_own(name.data());
        if (!own) result = own.map([](bool) {});
        if (own.value_or(false) && flush_(id, 0) < 0) result = fail("cannot flush " + name);
      }
    }
    const bool has_sources = std::ranges::any_of(open_objects(datasets), [&](Id dataset) {
      Path name{};
      return name_of_(dataset, name.data(), name.size()) >= 0 && !left_alone.contains(name.data()) &&
             is_virtual(dataset);
    });
    return result && has_sources ? flush_sources(flushed) : result;
  }

  [[nodiscard]] bool is_shared_with_outsiders(std::string_view path, std::size_t processes) const {
    const Hushed hushed{*this};
    return ask_mpi_ != nullptr && std::ranges::any_of(open_objects(files), [&](Id file) {
             Path name{};
             return name_of_(file, name.data(), name.size()) >= 0 && name.data() == path &&
                    is_left_alone(file, processes);
           });
  }

 private:
  static constexpr unsigned files = 1;
  static constexpr unsigned datasets = 2;
  static constexpr unsigned contents = 0x1e;  ///< Those, and groups, named types and attributes.

  /// While it lives, HDF5 prints no errors.
  class Hushed {
   public:
    explicit Hushed(const Hdf5& library)
        : library_(library),
          is_hushed_(library.get_reporter_(0, &reporter_, &argument_) >= 0 &&
                     library.set_reporter_(0, nullptr, nullptr) >= 0) {}
    Hushed(const Hushed&) = delete;
    Hushed& operator=(const Hushed&) = delete;
    ~Hushed() {
      if (is_hushed_) library_.set_reporter_(0, reporter_, argument_);
    }

   private:
    const Hdf5& library_;
    void* reporter_ = nullptr;
    void* argument_ = nullptr;
    bool is_hushed_;
  };

  /// One that a static library lacks has failed.
  template <class Value = int, class... Arguments>
  Value call(const char* name, Arguments... arguments) const {
    auto* const function = runtime_.find<Value(Arguments...)>(name);
    return function != nullptr ? function(arguments...) : -1;
  }

  [[nodiscard]] bool is_virtual(Id dataset) const {
    constexpr int virtual_layout = 3;
    const Id properties = call<Id>("H5Dget_create_plist", dataset);
    const AtExit closed{[&] { call("H5Pclose", properties); }};
    return call("H5Pget_layout", properties) == virtual_layout;
  }

  /// A virtual dataset's sources are open with no identifier. A second opening shares the first one's state.
  [[nodiscard]] Result<> flush_sources(const std::set<std::string>& others) const {
    std::map<Inode, std::string> sources;
    for_each_open_file([&](Inode file, int descriptor) {
      if (is_hdf5(descriptor)) sources[file] = path_behind(descriptor);
    });
    for (const std::string& name : others) {
      if (struct stat file{}; ::stat(name.c_str(), &file) == 0) sources.erase({file.st_dev, file.st_ino});
    }
    for (const auto& [inode, path] : sources) {
      const Result<bool> own = is_own(path.c_str());
      FDSM_TRY(own);
      const Id file = *own ? call<Id>("H5Fopen", path.c_str(), 0U, Id{0}) : -1;
      if (file < 0) continue;  // It is open in another copy of the library.
      const AtExit closed{[&] { call("H5Fclose", file); }};
      if (flush_(file, 0) < 0) return fail("cannot flush " + path);
    }
    return {};
  }

  /// Those drivers want to be told which part's handle is meant. Asking for the file's own list would run the
  /// driver's code.
  [[nodiscard]] bool has_several_parts(Id file) const {
    constexpr int superblock = 1;
    const Id access = new_access_list(runtime_);
    const AtExit closed{[&] { call("H5Pclose", access); }};
    void* handle = nullptr;
    return call("H5Pset_multi_type", access, superblock) >= 0 && handle_of_(file, access, &handle) >= 0;
  }

  [[nodiscard]] std::vector<Id> open_objects(unsigned kinds) const {
    constexpr Id in_all_files = 0x1f;
    std::vector<Id> ids(static_cast<std::size_t>(std::max(count_open_(in_all_files, kinds), 0L)));
    if (!ids.empty()) list_open_(in_all_files, kinds, ids.size(), ids.data());
    return ids;
  }

  [[nodiscard]] bool is_read_only(Id file) const {
    constexpr unsigned writable = 1;
    unsigned intent = writable;
    return intent_of_ != nullptr && intent_of_(file, &intent) >= 0 && (intent & writable) == 0;
  }

  /// Any other driver with no handle is the program's own. h5py's for a Python object needs a lock that a
  /// thread may hold at a gate.
  [[nodiscard]] bool is_left_alone(Id file, std::size_t processes) const {
    void* handle = nullptr;
    if (handle_of_(file, 0, &handle) < 0) return has_python() && !has_several_parts(file);
    unsigned atomic = 0;
    return ask_mpi_ != nullptr && !all_of_mpi_flush(processes) && ask_mpi_(file, &atomic) >= 0 &&
           !is_only_sharer(*static_cast<void**>(handle));
  }

  [[nodiscard]] bool is_only_sharer(void* mpi_file) const {
    auto* const group_of = runtime_.find<int(void*, std::uintptr_t*)>("MPI_File_get_group");
    std::uintptr_t group = 0;  // A pointer or an int, by the make of MPI.
    int sharers = 0;
    if (group_of == nullptr || group_of(mpi_file, &group) != 0) return false;
    runtime_.find<int(std::uintptr_t, int*)>("MPI_Group_size")(group, &sharers);
    runtime_.find<int(std::uintptr_t*)>("MPI_Group_free")(&group);
    return sharers == 1;
  }

  Runtime runtime_;
  long (*count_open_)(Id, unsigned) = runtime_.find<long(Id, unsigned)>("H5Fget_obj_count");
  using ListOpen = long(Id, unsigned, std::size_t, Id*);
  ListOpen* list_open_ = runtime_.find<ListOpen>("H5Fget_obj_ids");
  long (*name_of_)(Id, char*, std::size_t) = runtime_.find<long(Id, char*, std::size_t)>("H5Fget_name");
  int (*flush_)(Id, int) = runtime_.find<int(Id, int)>("H5Fflush");
  int (*intent_of_)(Id, unsigned*) = runtime_.find<int(Id, unsigned*)>("H5Fget_intent");
  int (*handle_of_)(Id, Id, void**) = runtime_.find<int(Id, Id, void**)>("H5Fget_vfd_handle");
  int (*ask_mpi_)(Id, unsigned*) = runtime_.find<int(Id, unsigned*)>("H5Fget_mpi_atomicity");
  int (*get_reporter_)(Id, void**, void**) = runtime_.find<int(Id, void**, void**)>("H5Eget_auto2");
  int (*set_reporter_)(Id, void*, void*) = runtime_.find<int(Id, void*, void*)>("H5Eset_auto2");
  bool linked_in_ = is_linked_in(word(flush_), "libhdf5");
  unsigned is_thread_safe_ = 0;
};

}  // namespace

Flush hdf5_files(Runtime runtime) { return Hdf5{runtime}; }

std::function<bool(std::string_view, std::size_t)> hdf5_exceptions(Runtime runtime) {
  if (runtime.find<void()>("H5Fstart_swmr_write") == nullptr)
    return [](std::string_view, std::size_t) { return false; };
  return std::bind_front(&Hdf5::is_shared_with_outsiders, Hdf5{runtime});
}

// As h5clear does. The file's lock still keeps off a writer that lives.
std::int64_t open_hdf5_after_kill(Runtime runtime, const char* path, unsigned flags, std::int64_t access) {
  runtime.find<int()>("H5open")();
  const Id own = access == 0 ? new_access_list(runtime) : runtime.find<Id(Id)>("H5Pcopy")(access);
  const unsigned yes = 1;
  if (runtime.find<int(Id, const char*)>("H5Pexist")(own, "clear_status_flags") > 0)
    runtime.find<int(Id, const char*, const void*)>("H5Pset")(own, "clear_status_flags", &yes);
  const Id file = runtime.find<Id(const char*, unsigned, Id)>("H5Fopen")(path, flags, own);
  // Any call wipes the errors of the last.
  const Id errors = runtime.find<Id()>("H5Eget_current_stack")();
  runtime.find<int(Id)>("H5Pclose")(own);
  runtime.find<int(Id)>("H5Eset_current_stack")(errors);
  return file;
}

}  // namespace fdsm::flushing
