// OpenSSL is loaded only by a rank that needs it, and stays out of the program's own search for symbols.
#include "wire/cipher.h"

#include <dlfcn.h>
#include <openssl/evp.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <cstring>
#include <utility>

namespace fdsm::wire {
namespace {

#define FDSM_CRYPTO_FUNCTIONS(X) \
  X(OPENSSL_init_crypto)         \
  X(EVP_CIPHER_fetch)            \
  X(EVP_CIPHER_CTX_new)          \
  X(EVP_CIPHER_CTX_free)         \
  X(EVP_CIPHER_CTX_ctrl)         \
  X(EVP_CipherInit_ex2)          \
  X(EVP_CipherUpdate)            \
  X(EVP_CipherFinal_ex)          \
  X(EVP_Q_mac)

/// OpenSSL may take itself down at exit, and a handler of the program's may meet other ranks after that.
constinit std::atomic<bool> crypto_closed{false};

struct Crypto {
#define FDSM_DECLARE(name) decltype(&::name) name = nullptr;  // NOLINT(*-macro-parentheses)
  FDSM_CRYPTO_FUNCTIONS(FDSM_DECLARE)
#undef FDSM_DECLARE
  const EVP_CIPHER* gcm = nullptr;

  Crypto() {
    void* const library =
        ::dlopen("libcrypto.so." OPENSSL_MSTR(OPENSSL_SHLIB_VERSION), RTLD_NOW | RTLD_LOCAL);
    bool whole = library != nullptr;
#define FDSM_FIND(name)                                                              \
  if (whole) this->name = reinterpret_cast<decltype(name)>(::dlsym(library, #name)); \
  whole = this->name != nullptr;
    FDSM_CRYPTO_FUNCTIONS(FDSM_FIND)
#undef FDSM_FIND
    if (!whole) (void)::dlerror();  // The program would take it for its dlopen's.
    if (!whole || OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) != 1) return;
    gcm = EVP_CIPHER_fetch(nullptr, "AES-128-GCM", nullptr);
    if (std::atexit([] { crypto_closed = true; }) != 0) gcm = nullptr;
  }
};

const Crypto& crypto() {
  static const Crypto loaded;
  return loaded;
}

}  // namespace

bool Cipher::available() { return !crypto_closed && crypto().gcm != nullptr; }

Cipher::Cipher(const Secret& senders, const Secret& receivers, std::uint64_t bytes_per_key)
    : context_(available() ? crypto().EVP_CIPHER_CTX_new() : nullptr),
      source_{senders, receivers},
      bytes_per_key_(bytes_per_key) {}

Cipher::~Cipher() {
  if (available()) crypto().EVP_CIPHER_CTX_free(context_);
}

// Each key is the second half of an HMAC, whose first half keys the next. The nonce counts the frames.
bool Cipher::begin(bool encrypts) {
  if (context_ == nullptr || crypto_closed) return false;
  std::array<unsigned char, 2 * sizeof source_> derived;  // NOLINT(*-member-init)
  const bool changes_key = wear_ >= bytes_per_key_;
  if (changes_key) {
    static constexpr std::array<unsigned char, 11> label{'f', 'd', 's', 'm', ' ', 'c',
                                                         'i', 'p', 'h', 'e', 'r'};
    if (crypto().EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA512", nullptr, &source_, sizeof source_,
                           label.data(), label.size(), derived.data(), derived.size(), nullptr) == nullptr)
      return false;
    std::memcpy(&source_, derived.data(), sizeof source_);
    wear_ = 0;
  }
  std::array<unsigned char, 12> nonce{};
  std::memcpy(nonce.data(), &frames_, sizeof frames_);
  in_frame_ = 0;
  return crypto().EVP_CipherInit_ex2(context_, changes_key ? crypto().gcm : nullptr,
                                     changes_key ? &derived[sizeof source_] : nullptr, nonce.data(),
                                     encrypts ? 1 : 0, nullptr) == 1;
}

bool Cipher::update(std::span<const std::byte> from, std::byte* to) {
  int count = 0;
  in_frame_ += from.size();
  return from.empty() || crypto().EVP_CipherUpdate(context_, reinterpret_cast<unsigned char*>(to), &count,
                                                   reinterpret_cast<const unsigned char*>(from.data()),
                                                   static_cast<int>(from.size())) == 1;
}

bool Cipher::end() {
  constexpr std::size_t least_wear = 1024;
  int count = 0;
  std::array<unsigned char, tag_size> nothing{};
  if (crypto().EVP_CipherFinal_ex(context_, nothing.data(), &count) != 1) return false;
  ++frames_;
  wear_ += std::max(in_frame_, least_wear);
  return true;
}

bool Cipher::encrypt(std::span<const std::byte> plain, std::byte* to) {
  return (std::exchange(begun_, true) ? !crypto_closed : begin(true)) && update(plain, to);
}

bool Cipher::seal(std::byte* tag) {
  return (std::exchange(begun_, false) ? !crypto_closed : begin(true)) && end() &&
         crypto().EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_GET_TAG, tag_size, tag) == 1;
}

bool Cipher::open(std::span<const std::byte> frame, std::byte* to) {
  if (frame.size() < tag_size) return false;
  std::array<std::byte, tag_size> tag{};
  std::ranges::copy(frame.last(tag_size), tag.begin());
  return begin(false) && update(frame.first(frame.size() - tag_size), to) &&
         crypto().EVP_CIPHER_CTX_ctrl(context_, EVP_CTRL_AEAD_SET_TAG, tag_size, tag.data()) == 1 && end();
}

}  // namespace fdsm::wire
