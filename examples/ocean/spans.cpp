#include "spans.h"

#include <fmt/format.h>

#include <cmath>
#include <cstdio>
#include <ctime>
#include <iterator>
#include <system_error>

namespace ocean {
namespace {

double processor_seconds() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace

Spans::Spans(const std::filesystem::path& folder, int rank)
    : file_(folder / fmt::format("{}.spans", rank)), processor_seconds_(processor_seconds()) {
  std::filesystem::create_directories(folder);
}

void Spans::add(char letter, double seconds) {
  const double now = processor_seconds();
  fmt::format_to(std::back_inserter(line_), " {}:{}:{}", letter, std::llround(seconds * 1e6),
                 std::llround((now - processor_seconds_) * 1e6));
  processor_seconds_ = now;
}

void Spans::end_step(std::uint64_t step, double unix_time) {
  std::FILE* file = std::fopen(file_.c_str(), "ae");
  if (file != nullptr) fmt::print(file, "{} {:.6f}{}\n", step, unix_time, line_);
  if (file == nullptr || std::fclose(file) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot write " + file_.string());
  line_.clear();
}

}  // namespace ocean
