#include "node/gcm.h"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include "core/invariant.h"

#ifdef FDSM_IPSEC_MB
#define NO_COMPAT_IMB_API_053
#include <intel-ipsec-mb.h>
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
  /// The library's functions for this processor. They are null if it has no instructions for AES.
  struct Functions {
    aes_gcm_pre_t expand = nullptr;
    aes_gcm_enc_dec_t encrypt = nullptr;
    aes_gcm_enc_dec_t decrypt = nullptr;
  };

  static const Functions& functions() {
    static const Functions found = [] {
      if ((imb_get_feature_flags() & IMB_CPUFLAGS_SSE) != IMB_CPUFLAGS_SSE) return Functions{};
      const std::unique_ptr<IMB_MGR, void (*)(IMB_MGR*)> manager{alloc_mb_mgr(0), free_mb_mgr};
      if (!manager) return Functions{};
      init_mb_mgr_auto(manager.get(), nullptr);
      if (imb_get_errno(manager.get()) != 0) return Functions{};
      return Functions{manager->gcm128_pre, manager->gcm128_enc, manager->gcm128_dec};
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
