#include "coherence/fingerprint.h"

#include <algorithm>
#include <functional>

#include "core/hashing.h"
#include "core/planted.h"

namespace fdsm {

Fingerprinter::Fingerprinter(std::mt19937_64 random) {
  for (Key& key : keys_) std::ranges::generate(key, std::ref(random));
}

Fingerprint Fingerprinter::operator()(const PageBytes& bytes) const {
  static constexpr PageBytes zeros{};
  if (bytes == zeros) return {};
  const auto pass = [&](const Key& key) {
    if (planted("unkeyed-fingerprint")) return XXH3_64bits(bytes.data(), bytes.size());
    return XXH3_64bits_withSecret(bytes.data(), bytes.size(), key.data(), sizeof key);
  };
  return {pass(keys_[0]), pass(keys_[1])};
}

}  // namespace fdsm
