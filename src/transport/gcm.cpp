#include "transport/gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "core/invariant.h"

#ifdef FDSM_IPSEC_MB
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>

// The library exports these beside the ones that its header names.
extern "C" {
decltype(aes_gcm_pre_128_avx_gen4) aes_gcm_pre_128_vaes_avx512;
decltype(aes_gcm_enc_128_avx_gen4) aes_gcm_enc_128_vaes_avx512;
decltype(aes_gcm_dec_128_avx_gen4) aes_gcm_dec_128_vaes_avx512;
}
#endif

namespace fdsm::net {
namespace {

const unsigned char* in(const std::byte* bytes) { return reinterpret_cast<const unsigned char*>(bytes); }
unsigned char* out(std::byte* bytes) { return reinterpret_cast<unsigned char*>(bytes); }

class OpensslGcm final : public Gcm {
 public:
  explicit OpensslGcm(const Key& key) {
    INVARIANT(context_ && EVP_EncryptInit_ex2(context_.get(), EVP_aes_128_gcm(), in(key.data()), nullptr,
                                              nullptr) == 1,
              "OpenSSL cannot provide AES-128-GCM");
  }

  Tag seal(const Nonce& nonce, Bytes header, std::span<std::byte> text) override {
    Tag tag{};
    const bool sealed = run(true, nonce, header, text, text.data()) && finish() &&
                        EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, sizeof tag, &tag) == 1;
    INVARIANT(sealed, "OpenSSL cannot encrypt");
    return tag;
  }

  bool open(const Nonce& nonce, Bytes header, Bytes text, const Tag& tag, std::byte* plain) override {
    Tag expected = tag;
    return run(false, nonce, header, text, plain) &&
           EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, sizeof tag, &expected) == 1 && finish();
  }

 private:
  bool run(bool encrypt, const Nonce& nonce, Bytes header, Bytes text, std::byte* to) {
    return EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, in(nonce.data()), encrypt ? 1 : 0, nullptr) ==
               1 &&
           update(header, nullptr) && update(text, to);
  }
  bool update(Bytes from, std::byte* to) {
    int count = 0;
    return EVP_CipherUpdate(context_.get(), out(to), &count, in(from.data()),
                            static_cast<int>(from.size())) == 1;
  }
  bool finish() {
    int count = 0;
    Tag nothing{};
    return EVP_CipherFinal_ex(context_.get(), out(nothing.data()), &count) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{EVP_CIPHER_CTX_new(),
                                                                      EVP_CIPHER_CTX_free};
};

#ifdef FDSM_IPSEC_MB
class MultiBufferGcm final : public Gcm {
 public:
  struct Functions {
    aes_gcm_pre_t expand = nullptr;
    aes_gcm_enc_dec_t encrypt = nullptr;
    aes_gcm_enc_dec_t decrypt = nullptr;
  };

  /// Null on a processor without AVX2. The library's own way to choose would page in 3 MB of other ciphers.
  static const Functions& functions() {
    static const Functions found = []() -> Functions {
      const auto has = [](std::uint64_t features) {
        return (imb_get_feature_flags() & features) == features;
      };
      if (has(IMB_CPUFLAGS_AVX512_T2) && __builtin_cpu_supports("avx512f"))
        return {aes_gcm_pre_128_vaes_avx512, aes_gcm_enc_128_vaes_avx512, aes_gcm_dec_128_vaes_avx512};
      if (has(IMB_CPUFLAGS_AVX2) && __builtin_cpu_supports("avx2"))
        return {aes_gcm_pre_128_avx_gen4, aes_gcm_enc_128_avx_gen4, aes_gcm_dec_128_avx_gen4};
      return {};
    }();
    return found;
  }

  explicit MultiBufferGcm(const Key& key) { functions().expand(key.data(), &keys_); }
  ~MultiBufferGcm() override { OPENSSL_cleanse(&keys_, sizeof keys_); }
  MultiBufferGcm(const MultiBufferGcm&) = delete;
  MultiBufferGcm& operator=(const MultiBufferGcm&) = delete;

  Tag seal(const Nonce& nonce, Bytes header, std::span<std::byte> text) override {
    return run(functions().encrypt, nonce, header, text, text.data());
  }

  bool open(const Nonce& nonce, Bytes header, Bytes text, const Tag& tag, std::byte* plain) override {
    const Tag found = run(functions().decrypt, nonce, header, text, plain);
    return CRYPTO_memcmp(&found, &tag, sizeof tag) == 0;
  }

 private:
  Tag run(aes_gcm_enc_dec_t cipher, const Nonce& nonce, Bytes header, Bytes text, std::byte* to) const {
    gcm_context_data context{};
    Tag tag{};
    cipher(&keys_, &context, out(to), in(text.data()), text.size(), in(nonce.data()), in(header.data()),
           header.size(), out(tag.data()), sizeof tag);
    return tag;
  }

  alignas(64) gcm_key_data keys_{};
};
#endif

}  // namespace

std::unique_ptr<Gcm> Gcm::create(const Key& key, [[maybe_unused]] Library library) {
#ifdef FDSM_IPSEC_MB
  if (library == Library::fastest && MultiBufferGcm::functions().expand != nullptr)
    return std::make_unique<MultiBufferGcm>(key);
#endif
  return std::make_unique<OpensslGcm>(key);
}

}  // namespace fdsm::net
