#include "client/numerics.h"

#include <dlfcn.h>

#include <cerrno>
#include <cfenv>
#include <charconv>
#include <cmath>
#include <random>

#if defined(__x86_64__) && __has_include(<sys/platform/x86.h>)
#ifndef _Bool
#define _Bool bool  // NOLINT(*-reserved-identifier,*-identifier-naming,cert-dcl*): that header is for C.
#endif
#include <sys/platform/x86.h>
#endif

#include "client/interpose/loaded_object.h"
#include "job/core_counts.h"
#include "system/cores.h"
#include "system/environment.h"

namespace fdsm::numerics {
namespace {

/// Those that need not be rounded exactly. Each has a twin for floats, which ends with f.
constexpr auto inexact = std::to_array<std::string_view>(
    {"acos",  "acosh", "asin", "asinh", "atan",  "atan2", "atanh", "cbrt",  "cos",
     "cosh",  "erf",   "erfc", "exp",   "exp10", "exp2",  "expm1", "hypot", "log",
     "log10", "log1p", "log2", "pow",   "sin",   "sinh",  "tan",   "tanh",  "tgamma"});

bool is_inexact(std::string_view name) { return std::ranges::binary_search(inexact, name); }
static_assert(std::ranges::is_sorted(inexact));

std::set<std::string> functions_called_by(const std::set<std::string>& callers) {
  std::set<std::string> called;
  any_loaded_object([&](const LoadedObject& object) {
    if (!callers.contains(std::string{object.path()})) return false;
    const auto* const symbols = object.table<ElfW(Sym)>(DT_SYMTAB);
    for (const auto rows : object.relocations()) {
      for (const auto& row : rows) {
        const std::size_t index = ELF64_R_SYM(row.r_info);
        if (index == 0 || symbols[index].st_shndx != SHN_UNDEF) continue;
        const std::string_view name = object.table<char>(DT_STRTAB) + symbols[index].st_name;
        if (is_inexact(name) || (name.ends_with('f') && is_inexact(name.substr(0, name.size() - 1))))
          called.emplace(name);
        if (name == "sincos") called.insert({"sin", "cos"});
        if (name == "sincosf") called.insert({"sinf", "cosf"});
      }
    }
    return false;
  });
  return called;
}

// Jobs have these results in their records, so other arguments need another name.
template <class Real>
void sample(std::string_view name, void* function, std::string& results) {
  constexpr int count = 1024;
  const bool takes_two = name.starts_with("pow") || name.starts_with("atan2") || name.starts_with("hypot");
  std::mt19937_64 random;  // NOLINT(cert-msc*): every rank must draw the same.
  for (int index = 0; index < count; ++index) {
    const auto draw = [&] { return static_cast<Real>(static_cast<double>(random() >> 11) * 0x1p-53); };
    const Real x = draw() * (index % 2 == 0 ? 1 : 16);
    const Real result = takes_two ? reinterpret_cast<Real (*)(Real, Real)>(function)(x, draw() * 4)
                                  : reinterpret_cast<Real (*)(Real)>(function)(x);
    if (!std::isnan(result)) results.append(reinterpret_cast<const char*>(&result), sizeof result);
  }
}

/// Wheels of NumPy and SciPy bring their own, whose functions have other names.
void for_each_openblas(const auto& visit) {
  for (const std::string prefix : {"openblas_", "scipy_openblas_"}) {
    for (const char* suffix : {"", "64_"}) {
      const auto find = [&](const char* name) { return first_definition(prefix + name + suffix); };
      if (find("get_corename") != nullptr) visit(prefix + suffix, find);
    }
  }
}

/// From the first of these variables that has one. Otherwise zero.
std::size_t number_in(std::initializer_list<const char*> variables) {
  std::size_t number = 0;
  for (const char* const name : variables) {
    const std::string_view text = environment_variable(name);
    if (number == 0) std::from_chars(text.begin(), text.end(), number);
  }
  return number;
}

}  // namespace

std::uint8_t kind_of_processor() {
  enum : std::uint8_t { plain = 1, fma, fma4 };
#ifdef CPU_FEATURE_ACTIVE
  return CPU_FEATURE_ACTIVE(FMA) && CPU_FEATURE_ACTIVE(AVX2) ? fma : CPU_FEATURE_ACTIVE(FMA4) ? fma4 : plain;
#elif defined(__x86_64__)
  return __builtin_cpu_supports("fma") && __builtin_cpu_supports("avx2") ? fma
         : __builtin_cpu_supports("fma4")                                ? fma4
                                                                         : plain;
#else
  return plain;
#endif
}

std::vector<Trait> results_of_libm(const std::set<std::string>& callers) {
  const std::set<std::string> called = functions_called_by(callers);
  void* const libm = called.empty() ? nullptr : ::dlopen("libm.so.6", RTLD_LAZY | RTLD_NOLOAD);
  if (libm == nullptr) return {};
  // The program may have chosen its rounding, or traps.
  const int error = errno;
  std::fenv_t programs{};
  std::fegetenv(&programs);
  std::fesetenv(FE_DFL_ENV);
  Trait trait{.name = "libm:", .difference = "a libm that gives other bits"};
  for (const std::string& name : called) {
    void* const function = ::dlsym(libm, name.c_str());
    trait.name += " " + name;
    if (function != nullptr) (is_inexact(name) ? sample<double> : sample<float>)(name, function, trait.value);
  }
  std::fesetenv(&programs);
  errno = error;
  ::dlclose(libm);
  return {trait};
}

std::vector<Trait> kernels_of_blas() {
  std::vector<Trait> traits;
  for_each_openblas([&](const std::string& kind, const auto& find) {
    const std::string kernel = reinterpret_cast<char* (*)()>(find("get_corename"))();
    traits.push_back({kind, kernel, "a processor on which OpenBLAS takes other code, for " + kernel});
  });
  return traits;
}

std::string lack_of_threads() {
  const std::size_t due = number_in({job::lacking_cores_variable});
  const std::size_t cores = own_cores().count();
  if (due <= cores) return "";
  // Neither starts more threads than it has cores, whatever its variables say.
  bool lacks = first_definition("MKL_Get_Max_Threads") != nullptr &&
               number_in({"MKL_NUM_THREADS", "OMP_NUM_THREADS"}) > cores;
  for_each_openblas([&](const std::string&, const auto& find) {
    const auto ask = [&](const char* name) {
      void* const function = find(name);
      return function != nullptr ? reinterpret_cast<int (*)()>(function)() : 0;
    };
    lacks = lacks || (ask("get_parallel") != 0 && std::cmp_equal(ask("get_num_threads"), cores) &&
                      number_in({"OPENBLAS_NUM_THREADS", "GOTO_NUM_THREADS", "OMP_NUM_THREADS"}) > cores);
  });
  if (!lacks) return "";
  return "too few cores for the threads of its BLAS: " + std::to_string(cores) + ", where a rank has had " +
         std::to_string(due);
}

}  // namespace fdsm::numerics
