#include "dump/image.h"

#include <xxhash.h>

#include "arrays/directory.h"
#include "core/marked_locks.h"

namespace fdsm::dump {
namespace {

using arrays::Array;

constexpr std::array<char, 8> first_image_mark{'f', 'd', 's', 'm', 'i', 'm', 'g', '1'};
constexpr std::array<char, 8> image_mark{'f', 'd', 's', 'm', 'i', 'm', 'g', '2'};
/// Only for an image with broken locks, so that earlier versions load all others.
constexpr std::array<char, 8> mark_with_locks{'f', 'd', 's', 'm', 'i', 'm', 'g', '3'};
constexpr std::uint64_t no_step = UINT64_MAX;
constexpr std::uint64_t most_locks = Layout::program_lock_pages * MarkedLocks{}.locks.size();

/// The file's last bytes. Before them come the arrays, and then the broken locks.
struct Footer {
  std::uint64_t block_bytes = 0;
  std::uint64_t step = 0;
  std::uint64_t block_checksum = 0;
  std::uint64_t arrays = 0;
  std::uint64_t trailer_checksum = 0;
  std::array<char, 8> mark = image_mark;
};

std::uint64_t checksum_of(const Footer& footer, const Image& image) {
  const auto add = [](std::span<const std::byte> bytes, std::uint64_t seed) {
    return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
  };
  const std::uint64_t sum =
      add(std::as_bytes(std::span{image.arrays}), XXH3_64bits(&footer, offsetof(Footer, trailer_checksum)));
  return footer.mark == mark_with_locks ? add(std::as_bytes(std::span{image.broken_locks}), sum) : sum;
}

/// True if creating these arrays one after another gives exactly them.
bool could_be_directory(std::span<const Array> all, std::uint64_t block_bytes) {
  for (std::size_t i = 0; i < all.size(); ++i) {
    const Array& array = all[i];
    if (array.name[FDSM_NAME_MAX] != 0 || array.dimensions < 0 || array.dimensions > FDSM_DIMENSIONS_MAX)
      return false;
    const auto placed =
        arrays::specify(array.name, array.type, arrays::shape_of(array)).and_then([&](const Array& wanted) {
          return arrays::place(wanted, all.first(i), block_bytes);
        });
    if (!placed || !arrays::same(*placed, array)) return false;
  }
  return true;
}

}  // namespace

std::vector<std::byte> image_trailer(const Image& image) {
  Footer footer{image.block_bytes, image.step.value_or(no_step), image.checksum, image.arrays.size()};
  if (!image.broken_locks.empty()) footer.mark = mark_with_locks;
  footer.trailer_checksum = checksum_of(footer, image);
  std::vector<std::byte> trailer;
  std::ranges::copy(std::as_bytes(std::span{image.arrays}), std::back_inserter(trailer));
  std::ranges::copy(std::as_bytes(std::span{image.broken_locks}), std::back_inserter(trailer));
  std::ranges::copy(std::as_bytes(std::span{&footer, 1}), std::back_inserter(trailer));
  return trailer;
}

Result<Image> inspect_image(const InputFile& file) {
  Footer footer{.mark = {}};
  if (file.size() >= sizeof footer) {
    FDSM_TRY(file.read(file.size() - sizeof footer, std::as_writable_bytes(std::span{&footer, 1})));
  }
  if (footer.mark != image_mark && footer.mark != first_image_mark && footer.mark != mark_with_locks) {
    return fail(file.name() +
                " is not a dump of a whole block, or is cut short; for plain bytes, pass --format raw");
  }
  const std::string damaged = file.name() + " is damaged: ";
  const std::uint64_t locks_at = footer.block_bytes + footer.arrays * sizeof(Array);
  const std::uint64_t locks =
      footer.mark == mark_with_locks ? (file.size() - sizeof footer - locks_at) / sizeof(std::uint32_t) : 0;
  if (locks > most_locks || footer.arrays > arrays::most_arrays ||
      footer.block_bytes > Layout::max_block_bytes || footer.block_bytes % page_size != 0 ||
      locks_at + locks * sizeof(std::uint32_t) + sizeof footer != file.size()) {
    return fail(damaged + "its length is not what its trailer says");
  }
  Image image{footer.block_bytes, footer.step, footer.block_checksum, std::vector<Array>(footer.arrays)};
  if (footer.step == no_step) image.step.reset();
  image.step_unchecked = footer.mark == first_image_mark;
  FDSM_TRY(file.read(footer.block_bytes, std::as_writable_bytes(std::span{image.arrays})));
  image.broken_locks.resize(locks);
  FDSM_TRY(file.read(locks_at, std::as_writable_bytes(std::span{image.broken_locks})));
  if (checksum_of(footer, image) != footer.trailer_checksum ||
      !could_be_directory(image.arrays, image.block_bytes)) {
    return fail(damaged + "its trailer fails its check");
  }
  return image;
}

}  // namespace fdsm::dump
