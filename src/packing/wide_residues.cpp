#include "packing/wide_residues.h"

#ifdef __x86_64__
// GCC 12 warns of its own headers' idiom for an undefined vector.
#pragma GCC diagnostic ignored "-Wuninitialized"
#ifndef __clang__
#pragma GCC diagnostic ignored "-Wmaybe-uninitialized"
#endif
#include <immintrin.h>

#include <bit>
#include <cstring>

#define FDSM_WIDE [[gnu::target("avx512f,avx512bw,avx512cd,avx512vbmi2,popcnt")]]

// NOLINTBEGIN(portability-simd-intrinsics, *-member-init)
namespace fdsm::wide {
namespace {

using Word = std::uint64_t;
constexpr std::size_t words = page_size / sizeof(Word);
constexpr std::size_t lanes = 8;
constexpr std::size_t vector_size = 64;

/// The low bytes of each lane, as many as the length that is in all its bytes.
FDSM_WIDE __mmask64 kept_bytes(__m512i lengths) {
  return _mm512_cmpgt_epu8_mask(lengths, _mm512_set1_epi64(0x0706050403020100));
}

FDSM_WIDE __m512i spread_lowest_bytes(__m512i values) {
  return _mm512_shuffle_epi8(values, _mm512_broadcast_i32x4(_mm_set_epi64x(0x0808080808080808, 0)));
}

// The words that are not zero are gathered first, so that each has the two before it as its neighbours.
FDSM_WIDE std::size_t pack(const PageBytes& page, std::byte* const start) {
  alignas(vector_size) std::array<Word, lanes + words + lanes> dense;
  alignas(vector_size) std::array<std::uint8_t, words + vector_size> lengths;
  std::array<std::uint8_t, words / lanes> present;
  Word* const first = &dense[lanes];
  first[-2] = first[-1] = 0;
  std::size_t count = 0;
  for (std::size_t at = 0; at < present.size(); ++at) {
    const __m512i value = _mm512_loadu_si512(&page[at * vector_size]);
    present[at] = _mm512_test_epi64_mask(value, value);
    _mm512_storeu_si512(first + count, _mm512_mask_compress_epi64(value, present[at], value));
    count += std::popcount(present[at]);
  }

  std::byte* out = start + residue_lengths_size;
  for (std::size_t at = 0; at < count; at += lanes) {
    const __mmask8 real = count - at >= lanes ? 0xff : (1U << (count - at)) - 1;
    const __m512i last = _mm512_loadu_si512(first + at - 1);
    const __m512i error =
        _mm512_sub_epi64(_mm512_add_epi64(_mm512_load_si512(first + at), _mm512_loadu_si512(first + at - 2)),
                         _mm512_add_epi64(last, last));
    const __m512i folded =
        _mm512_maskz_xor_epi64(real, _mm512_slli_epi64(error, 1), _mm512_srai_epi64(error, 63));
    const __m512i length =
        _mm512_srli_epi64(_mm512_sub_epi64(_mm512_set1_epi64(64 + 7), _mm512_lzcnt_epi64(folded)), 3);
    const __mmask64 kept = kept_bytes(spread_lowest_bytes(length));
    _mm512_storeu_si512(out, _mm512_mask_compress_epi8(folded, kept, folded));
    out += std::popcount(kept);
    _mm_storel_epi64(reinterpret_cast<__m128i*>(&lengths[at]), _mm512_cvtepi64_epi8(length));
  }

  std::size_t used = 0;
  auto* nibbles = reinterpret_cast<__m256i_u*>(start);
  for (const Word mask : std::bit_cast<std::array<Word, words / vector_size>>(present)) {
    const __m512i spread =
        _mm512_mask_expand_epi8(_mm512_set1_epi8(zero_word), mask, _mm512_loadu_si512(&lengths[used]));
    _mm256_storeu_si256(nibbles++,
                        _mm512_cvtepi16_epi8(_mm512_maddubs_epi16(spread, _mm512_set1_epi16(0x1001))));
    used += std::popcount(mask);
  }
  return static_cast<std::size_t>(out - start);
}

FDSM_WIDE __m512i running_sum(__m512i value, __m512i before) {
  const __m512i zero = _mm512_setzero_si512();
  value = _mm512_add_epi64(value, _mm512_alignr_epi64(value, zero, 7));
  value = _mm512_add_epi64(value, _mm512_alignr_epi64(value, zero, 6));
  value = _mm512_add_epi64(value, _mm512_alignr_epi64(value, zero, 4));
  return _mm512_add_epi64(value, _mm512_permutexvar_epi64(_mm512_set1_epi64(7), before));
}

FDSM_WIDE std::size_t unpack(const std::byte* const start, PageBytes& page) {
  alignas(vector_size) std::array<Word, words + lanes> dense;
  alignas(vector_size) std::array<std::uint8_t, words + vector_size> lengths;
  std::array<Word, words / vector_size> present;
  std::size_t count = 0;
  const auto* nibbles = reinterpret_cast<const __m256i_u*>(start);
  for (Word& mask : present) {
    const __m512i pairs = _mm512_cvtepu8_epi16(_mm256_loadu_si256(nibbles++));
    const __m512i spread =
        _mm512_and_si512(_mm512_or_si512(pairs, _mm512_slli_epi16(pairs, 4)), _mm512_set1_epi8(15));
    mask = _mm512_cmpneq_epu8_mask(spread, _mm512_set1_epi8(zero_word));
    if (_mm512_mask_cmpgt_epu8_mask(mask, spread, _mm512_set1_epi8(sizeof(Word))) != 0) return 0;
    _mm512_storeu_si512(&lengths[count], _mm512_maskz_compress_epi8(mask, spread));
    count += std::popcount(mask);
  }
  std::memset(&lengths[count], 0, lanes);

  const std::byte* in = start + residue_lengths_size;
  const __m512i zero = _mm512_setzero_si512();
  __m512i slope = zero;
  __m512i value = zero;
  for (std::size_t at = 0; at < count; at += lanes) {
    const __m128i eight = _mm_loadl_epi64(reinterpret_cast<const __m128i*>(&lengths[at]));
    const __mmask64 kept = kept_bytes(spread_lowest_bytes(_mm512_cvtepu8_epi64(eight)));
    const __m512i folded = _mm512_maskz_expand_epi8(kept, _mm512_loadu_si512(in));
    in += std::popcount(kept);
    const __m512i sign = _mm512_sub_epi64(zero, _mm512_and_si512(folded, _mm512_set1_epi64(1)));
    slope = running_sum(_mm512_xor_si512(_mm512_srli_epi64(folded, 1), sign), slope);
    value = running_sum(slope, value);
    _mm512_store_si512(&dense[at], value);
  }

  std::size_t used = 0;
  std::byte* out = page.data();
  for (const std::uint8_t mask : std::bit_cast<std::array<std::uint8_t, words / lanes>>(present)) {
    _mm512_storeu_si512(out, _mm512_maskz_expand_epi64(mask, _mm512_loadu_si512(&dense[used])));
    out += vector_size;
    used += std::popcount(mask);
  }
  return static_cast<std::size_t>(in - start);
}

constexpr ResidueCoder coder{pack, unpack};

}  // namespace
}  // namespace fdsm::wide
// NOLINTEND(portability-simd-intrinsics, *-member-init)
#endif

const fdsm::ResidueCoder* fdsm::wide_residue_coder() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512cd") &&
      __builtin_cpu_supports("avx512vbmi2"))
    return &wide::coder;
#endif
  return nullptr;
}
