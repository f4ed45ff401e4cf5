#include "transport/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

namespace fdsm::net {
namespace {

std::string take_openssl_error() {
  const char* reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown cause";
}

bool means_wrong_key(unsigned long error) {
  const int reason = ERR_GET_REASON(error);
  return reason == SSL_R_BINDER_DOES_NOT_VERIFY || reason == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
         reason == SSL_R_TLSV1_ALERT_DECRYPT_ERROR;
}

}  // namespace

class TlsHandshake {
 public:
  TlsHandshake(const TlsContext& context, const wire::Greeting& identity, bool dialler,
               TlsRecords::Options options)
      : key_(context.key_),
        identity_(identity),
        options_(options),
        ssl_(SSL_new(context.context_.get()), SSL_free) {
    BIO* bio = ssl_ ? BIO_new(buffers()) : nullptr;
    if (bio == nullptr) throw std::bad_alloc{};
    BIO_set_data(bio, this);
    BIO_set_init(bio, 1);
    SSL_set_bio(ssl_.get(), bio, bio);
    // No certificate is trusted or offered, so only the key will do.
    if (dialler) SSL_set_verify(ssl_.get(), SSL_VERIFY_PEER, nullptr);
    (dialler ? SSL_set_connect_state : SSL_set_accept_state)(ssl_.get());
  }
  ~TlsHandshake() { OPENSSL_cleanse(&secrets_, sizeof secrets_); }
  TlsHandshake(const TlsHandshake&) = delete;
  TlsHandshake& operator=(const TlsHandshake&) = delete;

  static void set_callbacks(SSL_CTX* context) {
    SSL_CTX_set_psk_use_session_callback(context, offer_key);
    SSL_CTX_set_psk_find_session_callback(context, find_key);
    SSL_CTX_set_keylog_callback(context, note_secret);
  }

  /// Fills `records` once it is over. OpenSSL reads no further than its last record, and the rest stays in
  /// `received`.
  Result<> advance(wire::Bytes& received, wire::Buffer& to_send, std::optional<TlsRecords>& records) {
    input_ = received;
    output_ = &to_send;
    // SSL_get_error would take anything that is left in this thread's queue for this session's failure.
    ERR_clear_error();
    const int status = SSL_do_handshake(ssl_.get());
    received = input_;
    if (status != 1) return check(status);
    if (SSL_session_reused(ssl_.get()) != 1) return fail("it did not prove that it has the cluster key");
    const auto& own = secrets_[SSL_is_server(ssl_.get()) == 1 ? 1 : 0];
    const auto& theirs = secrets_[SSL_is_server(ssl_.get()) == 1 ? 0 : 1];
    if (!own || !theirs) return fail("TLS failed: OpenSSL did not hand over the traffic secrets");
    records.emplace(*own, *theirs, options_);
    return {};
  }

 private:
  [[nodiscard]] Result<> check(int status) const {
    if (SSL_get_error(ssl_.get(), status) == SSL_ERROR_WANT_READ) return {};
    if (!means_wrong_key(ERR_peek_error())) return fail("TLS failed: " + take_openssl_error());
    ERR_clear_error();
    return fail("it has a different cluster key; copy the file `key` of the cluster's folder to every host");
  }

  static TlsHandshake& of(BIO* bio) { return *static_cast<TlsHandshake*>(BIO_get_data(bio)); }
  static TlsHandshake& of(const SSL* ssl) { return of(SSL_get_rbio(ssl)); }

  // OpenSSL's one way to hand secrets over is a line of text: a label, the session, and the secret in hex.
  static void note_secret(const SSL* ssl, const char* line) {
    const std::string_view text{line};
    const bool servers = text.starts_with("SERVER_TRAFFIC_SECRET_0 ");
    if (!servers && !text.starts_with("CLIENT_TRAFFIC_SECRET_0 ")) return;
    std::optional<TrafficSecret>& secret = of(ssl).secrets_[servers ? 1 : 0];
    std::size_t size = 0;
    if (OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(&secret.emplace()), sizeof(TrafficSecret),
                              &size, line + text.rfind(' ') + 1, '\0') != 1 ||
        size != sizeof(TrafficSecret)) {
      secret.reset();
    }
  }

  static int read(BIO* bio, char* to, std::size_t room, std::size_t* count) {
    wire::Bytes& input = of(bio).input_;
    *count = std::min(room, input.size());
    if (*count == 0) {
      BIO_set_retry_read(bio);
      return 0;
    }
    std::memcpy(to, input.data(), *count);
    input = input.subspan(*count);
    return 1;
  }

  static int write(BIO* bio, const char* from, std::size_t size, std::size_t* count) {
    of(bio).output_->append(from, size);
    *count = size;
    return 1;
  }

  static long control(BIO* /*bio*/, int command, long /*number*/, void* /*pointer*/) {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  }

  static const BIO_METHOD* buffers() {
    static const BIO_METHOD* const method = [] {
      BIO_METHOD* made = BIO_meth_new(BIO_get_new_index() | BIO_TYPE_SOURCE_SINK, "fdsm buffers");
      BIO_meth_set_read_ex(made, read);
      BIO_meth_set_write_ex(made, write);
      BIO_meth_set_ctrl(made, control);
      return made;
    }();
    return method;
  }

  static SSL_SESSION* session_from_key(SSL* ssl) {
    static constexpr std::array<unsigned char, 2> aes_128_gcm_sha256{0x13, 0x01};
    const ClusterKey& key = of(ssl).key_;
    SSL_SESSION* session = SSL_SESSION_new();
    if (session != nullptr && SSL_SESSION_set1_master_key(session, key.data(), key.size()) == 1 &&
        SSL_SESSION_set_cipher(session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256.data())) == 1 &&
        SSL_SESSION_set_protocol_version(session, TLS1_3_VERSION) == 1) {
      return session;
    }
    SSL_SESSION_free(session);
    return nullptr;
  }

  static int offer_key(SSL* ssl, const EVP_MD* /*digest*/, const unsigned char** identity, std::size_t* size,
                       SSL_SESSION** session) {
    *identity = reinterpret_cast<const unsigned char*>(&of(ssl).identity_);
    *size = sizeof(wire::Greeting);
    *session = session_from_key(ssl);
    return *session != nullptr ? 1 : 0;
  }

  static int find_key(SSL* ssl, const unsigned char* identity, std::size_t size, SSL_SESSION** session) {
    const bool as_greeted =
        size == sizeof(wire::Greeting) && std::memcmp(identity, &of(ssl).identity_, size) == 0;
    *session = as_greeted ? session_from_key(ssl) : nullptr;
    return *session != nullptr ? 1 : 0;
  }

  const ClusterKey& key_;
  wire::Greeting identity_;
  TlsRecords::Options options_;
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_;
  std::array<std::optional<TrafficSecret>, 2> secrets_;  ///< The dialler's, then the other end's.
  wire::Bytes input_;
  wire::Buffer* output_ = nullptr;
};

Result<TlsContext> TlsContext::create(const ClusterKey& key) {
  TlsContext result;
  result.key_ = key;
  result.context_ = {SSL_CTX_new(TLS_method()), SSL_CTX_free};
  SSL_CTX* context = result.context_.get();
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, "X25519") != 1) {
    return fail("OpenSSL cannot provide TLS 1.3 with X25519 and AES-128-GCM: " + take_openssl_error());
  }
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT);
  TlsHandshake::set_callbacks(context);
  return result;
}

TlsSession::TlsSession(const TlsContext& context, const wire::Greeting& identity, bool dialler,
                       TlsRecords::Options options)
    : handshake_(std::make_unique<TlsHandshake>(context, identity, dialler, options)) {}

TlsSession::~TlsSession() = default;

Result<> TlsSession::receive(wire::Bytes received, wire::Buffer& plain, wire::Buffer& to_send) {
  if (!records_) FDSM_TRY(handshake_->advance(received, to_send, records_));
  if (!records_) return {};
  handshake_.reset();
  return records_->open(received, plain);
}

}  // namespace fdsm::net
