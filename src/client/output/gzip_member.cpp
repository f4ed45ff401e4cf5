#include "client/output/gzip_member.h"

#include <zlib.h>

#include <array>

#include "client/connection/process.h"
#include "client/output/flushing.h"

namespace fdsm {
namespace {

constexpr std::string_view signature = "\x1f\x8b\x08";
constexpr std::size_t chunk_bytes = 1 << 16;
constexpr int gzip_window = MAX_WBITS + 16;
/// The `data_type` of a stream that has ended a block and a byte.
constexpr int between_blocks = 128;

std::string ending_of(const z_stream& stream) {
  const std::array trailer{static_cast<std::uint32_t>(stream.adler),
                           static_cast<std::uint32_t>(stream.total_out)};
  const std::string empty_last_block{'\3', '\0'};
  return empty_last_block + std::string{reinterpret_cast<const char*>(trailer.data()), sizeof trailer};
}

}  // namespace

Result<std::optional<OpenMember>> open_gzip_member(const AppendedFile& file, std::uint64_t from,
                                                   std::uint64_t until) {
  const auto head = file.read(from, signature.size());
  FDSM_TRY(head);
  if (*head != signature || until < from + signature.size()) return std::nullopt;
  // Not linked, since whatever the library needs would come before a plugin's own copy.
  void* const library = ::dlopen("libz.so.1", RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) return fail("a gzip file cannot be kept without libz.so.1; install zlib");
  const flushing::Runtime zlib{library};
  auto* const unpack = zlib.find<decltype(::inflate)>("inflate");
  auto* const reset = zlib.find<decltype(::inflateReset)>("inflateReset");
  z_stream stream{};
  if (zlib.find<decltype(::inflateInit2_)>("inflateInit2_")(&stream, gzip_window, ZLIB_VERSION,
                                                            sizeof stream) != Z_OK)
    return fail("cannot start zlib");
  const AtExit ended{[&] { zlib.find<decltype(::inflateEnd)>("inflateEnd")(&stream); }};

  std::vector<Bytef> unpacked(chunk_bytes);
  for (;;) {
    auto chunk = file.read(from, std::min(chunk_bytes, until - from));
    FDSM_TRY(chunk);
    if (chunk->empty()) break;
    from += chunk->size();
    stream.next_in = reinterpret_cast<Bytef*>(chunk->data());
    stream.avail_in = static_cast<uInt>(chunk->size());
    while (stream.avail_in != 0) {
      stream.next_out = unpacked.data();
      stream.avail_out = chunk_bytes;
      const int code = unpack(&stream, Z_NO_FLUSH);
      if (code == Z_DATA_ERROR) return std::nullopt;
      if (code == Z_MEM_ERROR) return fail("zlib has run out of memory");
      if (code == Z_STREAM_END) reset(&stream);
    }
  }
  if (stream.total_in == 0) return std::nullopt;
  return OpenMember{stream.total_out != 0, stream.data_type == between_blocks ? ending_of(stream) : ""};
}

}  // namespace fdsm
