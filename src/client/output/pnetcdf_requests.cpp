#include "client/output/pnetcdf_requests.h"

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>

namespace fdsm::pnetcdf_requests {
namespace {

constexpr int all_requests = -1;
constexpr int no_request = -1;
constexpr int in_independent_mode = -203;
constexpr int invalid_request = -212;

enum class Numbers : std::uint8_t { unseen, valid, outdated };
constinit std::array<std::atomic<Numbers>, 1 << 14> numbers{};
std::atomic<Numbers>& numbers_of(int file) { return numbers[static_cast<unsigned>(file) % numbers.size()]; }

}  // namespace

void note_request(int file) {
  if (numbers_of(file) == Numbers::unseen) numbers_of(file) = Numbers::valid;
}

void note_close(int file) { numbers_of(file) = Numbers::unseen; }

int wait(Wait* plain, int file, int count, int* requests, int* statuses) {
  if (count <= 0 || numbers_of(file) != Numbers::outdated) return plain(file, count, requests, statuses);
  const int code = plain(file, all_requests, nullptr, nullptr);
  std::fill_n(requests, count, no_request);
  if (statuses != nullptr) std::fill_n(statuses, count, code);
  return code;
}

int cancel(Wait* plain, int file, int count, int* requests, int* statuses) {
  if (count <= 0 || numbers_of(file) != Numbers::outdated) return plain(file, count, requests, statuses);
  if (statuses != nullptr) std::fill_n(statuses, count, invalid_request);
  return invalid_request;
}

int end(Wait* together, Wait* alone, int file, int pending) {
  const bool ends_any = pending != 0 && numbers_of(file) != Numbers::unseen;
  if (ends_any) numbers_of(file) = Numbers::outdated;
  const int count = ends_any ? all_requests : 0;
  const int code = together(file, count, nullptr, nullptr);
  return code == in_independent_mode ? alone(file, count, nullptr, nullptr) : code;
}

}  // namespace fdsm::pnetcdf_requests
