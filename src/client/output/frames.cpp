#include "client/output/frames.h"

#include <array>

namespace fdsm {
namespace {

/// Reads zeros beyond the end, and after a failure.
struct Reader {
  const AppendedFile& file;
  std::uint64_t at = 0;
  Result<> result{};

  [[nodiscard]] bool has_more() const { return result && at < file.end().length; }

  std::uint32_t take(std::size_t bytes) {
    std::uint32_t number = 0;
    if (const auto text = file.read(std::exchange(at, at + bytes), bytes)) {
      text->copy(reinterpret_cast<char*>(&number), bytes);
    } else {
      result = fail(text.error());
    }
    return number;
  }
};

bool skip_zstd(Reader& reader) {
  const std::uint32_t flags = reader.take(1);
  const bool has_window = (flags & 0x20) == 0;
  const int dictionary_bytes = std::array{0, 1, 2, 4}[flags & 3];
  const int size_bytes = std::array{has_window ? 0 : 1, 2, 4, 8}[flags >> 6];
  reader.at += (has_window ? 1 : 0) + dictionary_bytes + size_bytes;
  while (reader.has_more()) {
    const std::uint32_t block = reader.take(3);
    const bool repeats_one_byte = (block & 6) == 2;
    reader.at += repeats_one_byte ? 1 : block >> 3;
    const std::uint32_t checksum_bytes = flags & 4;
    if (const bool is_last = (block & 1) != 0; is_last) return reader.at += checksum_bytes, true;
  }
  return false;
}

bool skip_lz4(Reader& reader) {
  enum Field : std::uint8_t { dictionary = 1, checksum = 4, size = 8, block_checksum = 16 };
  const auto bytes_of = [flags = reader.take(1)](Field field, unsigned bytes) {
    return (flags & field) != 0 ? bytes : 0;
  };
  reader.at += 2 + bytes_of(size, 8) + bytes_of(dictionary, 4);
  while (reader.has_more()) {
    const std::uint32_t block = reader.take(4);
    if (block == 0) return reader.at += bytes_of(checksum, 4), true;
    reader.at += (block & INT32_MAX) + bytes_of(block_checksum, 4);
  }
  return false;
}

}  // namespace

Result<bool> ends_within_frame(const AppendedFile& file, std::uint64_t& from) {
  constexpr std::uint32_t zstd = 0xfd2fb528;
  constexpr std::uint32_t lz4 = 0x184d2204;
  for (Reader reader{file, from}; reader.has_more(); from = reader.at) {
    const std::uint32_t kind = reader.take(4);
    const bool has_end = kind == zstd ? skip_zstd(reader) : kind == lz4 && skip_lz4(reader);
    FDSM_TRY(reader.result);
    if (!has_end || reader.at > file.end().length) return kind == zstd || kind == lz4;
  }
  return false;
}

}  // namespace fdsm
