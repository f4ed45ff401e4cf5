// Keeps all its state in private memory, and checks it at every step. Its ranks append to one log, and each
// to one of its own, until FOLDER/stop appears.
#include <fdsm.hpp>
#include <filesystem>
#include <fstream>
#include <iostream>

namespace {

/// Only every third page ever changes.
char expected(std::size_t index, int rank, std::uint64_t step) {
  return static_cast<char>(index * 7 + static_cast<std::size_t>(rank) + (index / 4096 % 3 == 0 ? step : 0));
}

}  // namespace

int main(int argc, char** argv) try {
  if (argc != 2) return 2;
  const std::string folder = argv[1];
  fdsm::Block block;
  const int rank = block.rank();
  std::vector<char> memory(100'001 * static_cast<std::size_t>(rank + 1), 'g');
  const std::span field = std::span{memory}.subspan(1, memory.size() - 2);
  const auto fill = [&](std::uint64_t step) {
    for (std::size_t index = 0; index < field.size(); ++index) field[index] = expected(index, rank, step);
  };
  fill(0);
  block.protect("field", field);
  const std::string own_name = folder + "/log" + std::to_string(rank);
  std::ofstream{own_name, std::ios::app}.close();
  std::ofstream own{own_name, std::ios::in | std::ios::ate};
  block.keep_file(own_name, own);

  block.protect_later("count");
  std::uint64_t step = block.restore();
  std::uint64_t count = 0;
  block.protect("count", count);
  std::ofstream shared{folder + "/log", std::ios::app};
  block.keep_file(folder + "/log", shared);
  if (rank == 0) std::cout << "begins at step " << step << '\n' << std::flush;
  for (int stops = 0; stops == 0;) {
    bool right = count == step && memory.front() == 'g' && memory.back() == 'g';
    for (std::size_t index = 0; index < field.size(); ++index)
      right &= field[index] == expected(index, rank, step);
    if (!right) throw std::runtime_error{"WRONG state at step " + std::to_string(step)};
    fill(count = ++step);
    own << step << '\n';
    shared << std::to_string(step) + " " + std::to_string(rank) + "\n" << std::flush;
    if (step % 9 == 0) {
      block.checkpoint(step);
      if (rank == 0) std::cout << "passed " << step << '\n' << std::flush;
    } else if (step % 3 == 0) {
      block.checkpoint_start(step);
    } else {
      block.step(step);
    }
    stops = block.allreduce(std::filesystem::exists(folder + "/stop") ? 1 : 0);
  }
  if (rank == 0) std::cout << "ends at step " << step << '\n';
} catch (const std::exception& error) {
  std::cerr << "REFUSED: " << error.what() << '\n';
  return 1;
}
