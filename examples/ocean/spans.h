// Every rank's own record of where its steps went, which bench/phases reads.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

namespace ocean {

// A line for each step: its number and the Unix time of its end, and then each span as LETTER:WALL:PROCESSOR,
// in µs. The file is open only while a line is appended, so it is no part of a checkpoint.
class Spans {
 public:
  Spans(const std::filesystem::path& folder, int rank);

  void add(char letter, double seconds);
  void end_step(std::uint64_t step, double unix_time);

 private:
  std::filesystem::path file_;
  std::string line_;
  double processor_seconds_;
};

}  // namespace ocean
