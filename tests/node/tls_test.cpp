// A session against OpenSSL's own handshake and docs/wire-format.md's pieces, joined by buffers.
#include "transport/tls.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <random>

namespace fdsm::net {
namespace {

using Data = std::vector<std::byte>;

constexpr ClusterKey key{1};

Data random_data(std::size_t size) {
  std::mt19937 random{static_cast<unsigned>(size)};
  Data data(size);
  for (std::byte& byte : data) byte = static_cast<std::byte>(random());
  return data;
}

/// An end with OpenSSL's own buffers and defaults.
class Reference {
 public:
  explicit Reference(bool dialler) {
    SSL_set_num_tickets(ssl(), 0);
    SSL_set1_groups_list(ssl(), "P-256");
    SSL_set_psk_use_session_callback(ssl(), [](SSL* ssl, const EVP_MD*, const unsigned char** identity,
                                               std::size_t* size, SSL_SESSION** session) {
      static const wire::Greeting greeting{};
      *identity = reinterpret_cast<const unsigned char*>(&greeting);
      *size = sizeof greeting;
      return find_key(ssl, nullptr, 0, session);
    });
    SSL_set_psk_find_session_callback(ssl(), find_key);
    SSL_set_bio(ssl(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    (dialler ? SSL_set_connect_state : SSL_set_accept_state)(ssl());
  }

  SSL* ssl() { return ssl_.get(); }

  /// Returns its reply.
  Data shake_hands(wire::Bytes received) {
    BIO_write(SSL_get_rbio(ssl()), received.data(), static_cast<int>(received.size()));
    SSL_do_handshake(ssl());
    Data sent(BIO_ctrl_pending(SSL_get_wbio(ssl())));
    BIO_read(SSL_get_wbio(ssl()), sent.data(), static_cast<int>(sent.size()));
    return sent;
  }

  /// As this end sends it, or else as the other must.
  Data encrypt(wire::Bytes plain, bool own = true) {
    std::array<unsigned char, 32> secrets{};
    SSL_export_keying_material(ssl(), secrets.data(), secrets.size(), "EXPORTER-fdsm", 13, nullptr, 0, 0);
    if (own == (SSL_is_server(ssl()) == 1)) std::ranges::rotate(secrets, secrets.begin() + 16);
    std::array<unsigned char, 64> keys{};
    EVP_Q_mac(nullptr, "HMAC", nullptr, "SHA512", nullptr, secrets.data(), secrets.size(),
              reinterpret_cast<const unsigned char*>("fdsm cipher"), 11, keys.data(), keys.size(), nullptr);
    Data sent;
    for (int size = 0; !plain.empty(); plain = plain.subspan(size)) {
      size = static_cast<int>(std::min<std::size_t>(plain.size(), 16384));
      const int length = size + 16;
      sent.resize(sent.size() + 4 + length);
      auto* const text = reinterpret_cast<unsigned char*>(&sent[sent.size() - length]);
      std::memcpy(text - 4, &length, 4);
      const std::array<std::uint64_t, 2> nonce{(own ? own_pieces_ : other_pieces_)++};
      EVP_CIPHER_CTX* const gcm = EVP_CIPHER_CTX_new();
      int count = 0;
      EVP_EncryptInit(gcm, EVP_aes_128_gcm(), &keys[32], reinterpret_cast<const unsigned char*>(&nonce));
      EVP_EncryptUpdate(gcm, text, &count, reinterpret_cast<const unsigned char*>(plain.data()), size);
      EVP_EncryptFinal(gcm, text + size, &count);
      EVP_CIPHER_CTX_ctrl(gcm, EVP_CTRL_AEAD_GET_TAG, 16, text + size);
      EVP_CIPHER_CTX_free(gcm);
    }
    return sent;
  }

 private:
  static int find_key(SSL* ssl, const unsigned char* /*identity*/, std::size_t /*size*/,
                      SSL_SESSION** session) {
    static constexpr std::array<unsigned char, 2> aes_128_gcm_sha256{0x13, 0x01};
    *session = SSL_SESSION_new();
    SSL_SESSION_set1_master_key(*session, key.data(), key.size());
    SSL_SESSION_set_cipher(*session, SSL_CIPHER_find(ssl, aes_128_gcm_sha256.data()));
    return SSL_SESSION_set_protocol_version(*session, TLS1_3_VERSION);
  }

  std::unique_ptr<SSL_CTX, void (*)(SSL_CTX*)> context_{SSL_CTX_new(TLS_method()), SSL_CTX_free};
  std::unique_ptr<SSL, void (*)(SSL*)> ssl_{SSL_new(context_.get()), SSL_free};
  std::uint64_t own_pieces_ = 0;
  std::uint64_t other_pieces_ = 0;
};

struct Connection {
  explicit Connection(bool dialler) : session{context, {}, dialler}, reference{!dialler} {
    wire::Buffer reply;
    for (int round = 0; round < 3; ++round) {
      Data sent = reference.shake_hands(std::exchange(reply, {}).bytes());
      // The first piece may come with the end of the handshake.
      if (SSL_is_init_finished(reference.ssl()) == 1)
        std::ranges::copy(reference.encrypt(Data(1)), std::back_inserter(sent));
      EXPECT_TRUE(session.receive(sent, plain, reply));
    }
    EXPECT_TRUE(session.established() && !plain.empty());
  }

  void send(const Data& message) {
    wire::Buffer sent;
    EXPECT_TRUE(session.encrypt(message, sent));
    EXPECT_TRUE(std::ranges::equal(sent.bytes(), reference.encrypt(message, false)));
  }

  [[nodiscard]] bool receive(wire::Bytes sent, std::size_t at_a_time = SIZE_MAX) {
    plain.clear();
    wire::Buffer reply;
    for (std::size_t size = 0; !sent.empty(); sent = sent.subspan(size)) {
      size = std::min(at_a_time, sent.size());
      if (!session.receive(sent.first(size), plain, reply)) return false;
    }
    return true;
  }

  void expect_arrival(const Data& message, std::size_t at_a_time = SIZE_MAX) {
    EXPECT_TRUE(receive(reference.encrypt(message), at_a_time));
    EXPECT_TRUE(std::ranges::equal(plain.bytes(), message));
  }

  TlsContext context = TlsContext::create(key).value();
  TlsSession session;
  Reference reference;
  wire::Buffer plain;
};

class Tls : public testing::TestWithParam<bool> {
 protected:
  static Connection connect() { return Connection{GetParam()}; }
  Connection connection = connect();
};
INSTANTIATE_TEST_SUITE_P(EitherEnd, Tls, testing::Bool());

TEST_P(Tls, AgreesWithOpensslHoweverTheBytesAreCut) {
  for (const std::size_t size : {1, 15, 16, 255, 4096, 16383, 16384, 16385, 100'000}) {
    connection.send(random_data(size));
    for (const std::size_t at_a_time : {1, 3, 5, 22, 1500, 16406, 1'000'000})
      connection.expect_arrival(random_data(size), at_a_time);
  }
  for (int record = 0; record < 300; ++record) connection.expect_arrival(Data(7));
}

TEST_P(Tls, AnUnrelatedErrorInTheThreadDoesNotBreakAConnection) {
  ERR_raise(ERR_LIB_USER, 1);
  connect().expect_arrival(random_data(1));
}

TEST_P(Tls, NoByteOfARecordCanBeChanged) {
  const Data message = random_data(3);
  for (std::size_t at = 0; at < connection.reference.encrypt(message).size(); ++at) {
    Connection fresh = connect();
    Data sent = fresh.reference.encrypt(message);
    sent[at] ^= std::byte{1};
    sent.resize(1000);  // A longer record would wait for its end.
    EXPECT_FALSE(fresh.receive(sent)) << at;
    EXPECT_TRUE(fresh.plain.empty()) << at;
  }
}

TEST_P(Tls, ARecordCannotBeRepeatedSkippedOrSentBack) {
  const Data first = connection.reference.encrypt(random_data(9));
  EXPECT_TRUE(connection.receive(first));
  EXPECT_FALSE(connection.receive(first));

  Connection skipping = connect();
  skipping.reference.encrypt(random_data(9));
  EXPECT_FALSE(skipping.receive(skipping.reference.encrypt(random_data(9))));

  Connection mirrored = connect();
  wire::Buffer own;
  ASSERT_TRUE(mirrored.session.encrypt(random_data(9), own));
  EXPECT_FALSE(mirrored.receive(own.bytes()));
}

TEST_P(Tls, ImpossibleLengthsAndAlertsEndTheConnection) {
  for (const std::uint32_t length : {0U, 15U, 16401U, UINT32_MAX}) {
    Data piece(sizeof length + 15);
    std::memcpy(piece.data(), &length, sizeof length);
    EXPECT_FALSE(connect().receive(piece)) << length;
  }
  SSL_shutdown(connection.reference.ssl());
  EXPECT_FALSE(connection.receive(connection.reference.shake_hands({})));
  EXPECT_TRUE(connection.plain.empty());
}

}  // namespace
}  // namespace fdsm::net
