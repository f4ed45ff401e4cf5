#include "transport/tls.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include "wire/sealed_frame.h"

namespace fdsm::net {
namespace {

/// One that arrives in parts is copied.
constexpr std::size_t longest_piece = 16 << 10;

Result<std::size_t> piece_size(wire::Bytes start) {
  Result<std::size_t> size = wire::frame_size(start);
  if (size && *size <= sizeof(wire::FrameLength) + longest_piece + wire::Cipher::tag_size) return size;
  return fail("it sent a sealed piece that is too long");
}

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

struct TlsCallbacks {
  static TlsSession& of(BIO* bio) { return *static_cast<TlsSession*>(BIO_get_data(bio)); }
  static TlsSession& of(SSL* ssl) { return of(SSL_get_rbio(ssl)); }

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
};

Result<TlsContext> TlsContext::create(const ClusterKey& key) {
  TlsContext result;
  result.key_ = key;
  result.context_ = {SSL_CTX_new(TLS_method()), SSL_CTX_free};
  SSL_CTX* context = result.context_.get();
  // Each of these is allowed in FIPS mode, as X25519 is not.
  if (context == nullptr || SSL_CTX_set_min_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_max_proto_version(context, TLS1_3_VERSION) != 1 ||
      SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256") != 1 ||
      SSL_CTX_set1_groups_list(context, "P-256") != 1) {
    return fail("OpenSSL cannot provide TLS 1.3 with P-256 and AES-128-GCM: " + take_openssl_error());
  }
  SSL_CTX_set_num_tickets(context, 0);
  SSL_CTX_set_session_cache_mode(context, SSL_SESS_CACHE_OFF);
  SSL_CTX_clear_options(context, SSL_OP_ENABLE_MIDDLEBOX_COMPAT | SSL_OP_NO_TLSv1_3);
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_psk_use_session_callback(context, TlsCallbacks::offer_key);
  SSL_CTX_set_psk_find_session_callback(context, TlsCallbacks::find_key);
  return result;
}

Result<> TlsContext::check_settings() const {
  TlsSession dialler{*this, {}, true};
  TlsSession acceptor{*this, {}, false};
  wire::Buffer sent;
  for (TlsSession* end : {&dialler, &acceptor, &dialler, &acceptor}) {
    wire::Buffer plain;
    wire::Buffer reply;
    Result<> done = end->receive(sent.bytes(), plain, reply);
    if (done && end->established()) done = end->encrypt(wire::bytes_of(wire::Greeting{}), reply);
    if (!done) {
      return fail("this host's OpenSSL settings forbid TLS 1.3 with a shared key, P-256 and AES-128-GCM (" +
                  done.error().message + "); set OPENSSL_CONF to a file that allows them");
    }
    sent = std::move(reply);
  }
  return {};
}

TlsSession::TlsSession(const TlsContext& context, const wire::Greeting& identity, bool dialler)
    : key_(context.key_), identity_(identity), ssl_(SSL_new(context.context_.get())) {
  BIO* bio = ssl_ != nullptr ? BIO_new(TlsCallbacks::buffers()) : nullptr;
  if (bio == nullptr) throw std::bad_alloc{};
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(ssl_, bio, bio);
  // No certificate is trusted or offered, so only the key will do.
  SSL_set_verify(ssl_, dialler ? SSL_VERIFY_PEER : SSL_VERIFY_NONE, nullptr);
  (dialler ? SSL_set_connect_state : SSL_set_accept_state)(ssl_);
}

TlsSession::~TlsSession() { SSL_free(ssl_); }

Result<> TlsSession::receive(wire::Bytes received, wire::Buffer& plain, wire::Buffer& to_send) {
  input_ = received;
  output_ = &to_send;
  if (!established()) FDSM_TRY(shake_hands());
  while (theirs_) {
    const auto piece = pieces_.next(input_, piece_size);
    FDSM_TRY(piece);
    if (!*piece) break;
    const auto opened = wire::open_frame(**piece, *theirs_, plain.room((*piece)->size()));
    if (!opened) return fail("its bytes were changed on their way");
    plain.extend(opened->size());
  }
  return {};
}

Result<> TlsSession::encrypt(wire::Bytes plain, wire::Buffer& to_send) {
  for (std::size_t size = 0; !plain.empty(); plain = plain.subspan(size)) {
    size = std::min(plain.size(), longest_piece);
    const std::size_t start = to_send.size();
    if (!ours_ || !wire::add_to_frame(to_send, start, *ours_, plain.first(size)) ||
        !wire::seal_frame(to_send, start, *ours_))
      return fail("cannot encrypt: " + take_openssl_error());
  }
  return {};
}

Result<> TlsSession::shake_hands() {
  // SSL_get_error would take anything that is left in this thread's queue for this session's failure.
  ERR_clear_error();
  const int status = SSL_do_handshake(ssl_);
  if (status != 1) return check(status);
  FDSM_TRY(check_key_shown());
  constexpr std::string_view label = "EXPORTER-fdsm";
  std::array<wire::Cipher::Secret, 2> secrets{};  // The dialler's is first.
  if (SSL_export_keying_material(ssl_, reinterpret_cast<unsigned char*>(&secrets), sizeof secrets,
                                 label.data(), label.size(), nullptr, 0, 0) != 1)
    return fail("TLS failed: " + take_openssl_error());
  if (SSL_is_server(ssl_) == 1) std::swap(secrets[0], secrets[1]);
  ours_.emplace(secrets[0], secrets[1]);
  theirs_.emplace(secrets[1], secrets[0]);
  // OpenSSL reads no further than the record that it needs, so nothing stays behind in it.
  SSL_free(std::exchange(ssl_, nullptr));
  return {};
}

Result<> TlsSession::check_key_shown() const {
  if (!established() && SSL_session_reused(ssl_) != 1)
    return fail("it did not prove that it has the cluster key");
  return {};
}

Result<std::size_t> TlsSession::hello_size(wire::Bytes start) {
  constexpr std::size_t header = SSL3_RT_HEADER_LENGTH;
  constexpr std::size_t longest_hello = 2048;
  if (start.size() < header) return header;
  const std::size_t length =
      std::to_integer<std::size_t>(start[3]) << 8U | std::to_integer<std::size_t>(start[4]);
  if (length > longest_hello) return fail("TLS failed: its hello is too long");
  return header + length;
}

Result<> TlsSession::check(int status) const {
  if (SSL_get_error(ssl_, status) == SSL_ERROR_WANT_READ) return {};
  if (means_wrong_key(ERR_peek_error())) {
    ERR_clear_error();
    return fail("it has a different cluster key; copy the file `key` of the cluster's folder to every host");
  }
  return fail("TLS failed: " + take_openssl_error());
}

}  // namespace fdsm::net
