#include "copies.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <future>
#include <system_error>

namespace ocean {
namespace {

constexpr std::size_t batch_pieces = 8;  // More than a step changes.

[[noreturn]] void fail(int error, const std::filesystem::path& path) {
  throw std::system_error(error, std::generic_category(), "cannot write " + path.string());
}

}  // namespace

Copies::Copy::Copy(const Plan& plan, int owner, const std::filesystem::path& file_path)
    : owner(owner), layout(plan.layout(owner)), path(file_path) {
  const Box& tile = plan.tiles[owner].box;
  std::size_t column = 0;
  for (int j = tile.south; j < tile.north; j++) {
    for (int i = tile.west; i < tile.east; i++, column += plan.grid.nz * sizeof(double)) {
      const int levels = plan.grid.wet_levels(i, j);
      if (levels == 0) continue;
      const std::size_t first = column / page_size * page_size;
      if (sea.empty() || first > sea.back().offset + sea.back().bytes) sea.push_back({first, 0});
      sea.back().bytes = whole_pages(column + levels * sizeof(double)) - sea.back().offset;
    }
  }
  for (const Run& run : sea) field_bytes += run.bytes;
  buffer = std::make_unique<Pages>(path.empty() ? slot(plan.setup.fields + 1, 0)
                                                : layout.fields + batch_pieces * field_bytes);
  if (path.empty()) return;

  file = fdsm::Fd(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (file.get() < 0) fail(errno, path);
  fcntl(file.get(), F_SETFL, O_DIRECT);  // Faster where the file system allows it.
  const auto size = static_cast<off_t>(slot(plan.setup.fields + 1, 0));
  if (const int error = posix_fallocate(file.get(), 0, size)) fail(error, path);
}

std::size_t Copies::Copy::slot(int piece, int turn) const {
  const std::size_t before = piece == 0 ? 0 : layout.fields + (piece - 1) * field_bytes;
  return 2 * before + turn * piece_bytes(piece);
}

Copies::Copies(const Plan& plan, Network& network, const std::filesystem::path& folder)
    : network_(network), turn_(plan.setup.fields + 1) {
  const int rank = network.rank(), ranks = network.ranks();
  if (ranks < copies) throw std::runtime_error("--protect needs at least three ranks");
  if (!folder.empty()) std::filesystem::create_directories(folder);
  const int stride = ranks / copies;  // Ranks far apart are on different machines.
  for (int n = 0; n < copies; n++) {
    const int owner = (rank + ranks - n * stride) % ranks;
    held_.emplace_back(plan, owner,
                       folder.empty() ? folder : folder / fmt::format("rank-{}-at-{}", owner, rank));
    if (n > 0) holders_.push_back((rank + n * stride) % ranks);
  }
}

void Copies::save(const std::byte* state, std::span<const int> changed_fields) {
  std::vector<int> pieces{0};
  for (const int field : changed_fields) pieces.push_back(field + 1);
  const bool in_memory = held_[0].path.empty();
  for (std::span<const int> rest = pieces; !rest.empty();) {
    const std::size_t count = in_memory ? 1 : std::min(rest.size(), batch_pieces);
    in_memory ? save_in_memory(state, rest[0]) : save_batch(state, rest.first(count), count == rest.size());
    rest = rest.subspan(count);
  }
  for (const int piece : pieces) turn_[piece] ^= 1;
}

std::byte* Copies::Copy::gather(const std::byte* state, int piece, std::byte* to) const {
  if (piece == 0) return std::copy_n(state, layout.fields, to);
  for (const Run& run : sea) to = std::copy_n(state + layout.field(piece - 1) + run.offset, run.bytes, to);
  return to;
}

void Copies::swap_with_others(const std::function<std::span<std::byte>(const Copy&)>& place) {
  network_.transfer(
      std::array<Message, 2>{{{holders_[0], place(held_[0])}, {holders_[1], place(held_[0])}}},
      std::array<Message, 2>{{{held_[1].owner, place(held_[1])}, {held_[2].owner, place(held_[2])}}});
}

// Each copy goes straight to its slot.
void Copies::save_in_memory(const std::byte* state, int piece) {
  const auto slot = [&](const Copy& copy) {
    return std::span(copy.buffer->data() + copy.slot(piece, turn_[piece]), copy.piece_bytes(piece));
  };
  held_[0].gather(state, piece, slot(held_[0]).data());
  swap_with_others(slot);
}

// Our own copy is written while the other two cross the network, and those two are written side by side.
void Copies::save_batch(const std::byte* state, std::span<const int> pieces, bool sync) {
  const auto batch = [&](const Copy& copy) {
    std::size_t bytes = 0;
    for (const int piece : pieces) bytes += copy.piece_bytes(piece);
    return std::span(copy.buffer->data(), bytes);
  };
  const Copy& own = held_[0];
  std::byte* next = own.buffer->data();
  for (const int piece : pieces) next = own.gather(state, piece, next);
  auto first = std::async(std::launch::async, [&] { write(own, pieces, sync); });
  swap_with_others(batch);
  auto second = std::async(std::launch::async, [&] { write(held_[1], pieces, sync); });
  write(held_[2], pieces, sync);
  first.get();
  second.get();
}

void Copies::write(const Copy& copy, std::span<const int> pieces, bool sync) const {
  const std::byte* next = copy.buffer->data();
  for (const int piece : pieces) {
    const std::size_t bytes = copy.piece_bytes(piece), slot = copy.slot(piece, turn_[piece]);
    for (std::size_t done = 0; done < bytes;) {
      const ssize_t written =
          pwrite(copy.file.get(), next + done, bytes - done, static_cast<off_t>(slot + done));
      if (written < 0) fail(errno, copy.path);
      done += written;
    }
    next += bytes;
  }
  if (sync && fdatasync(copy.file.get()) != 0) fail(errno, copy.path);
}

}  // namespace ocean
