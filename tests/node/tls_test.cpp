// A session against OpenSSL's own TLS, joined by buffers.
#include "transport/tls.h"

#include <gtest/gtest.h>
#include <openssl/err.h>
#include <openssl/ssl.h>

#include <random>

namespace fdsm::net {
namespace {

using Data = std::vector<std::byte>;

constexpr ClusterKey key{1};
constexpr std::uint64_t records_per_key = 10;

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

  Data receive(wire::Bytes received) {
    BIO_write(SSL_get_rbio(ssl()), received.data(), static_cast<int>(received.size()));
    Data plain(received.size() + 1);
    std::size_t size = 0;
    for (std::size_t count = 0; SSL_read_ex(ssl(), &plain[size], plain.size() - size, &count) == 1;)
      size += count;
    plain.resize(size);
    return plain;
  }

  /// With whatever else it had to send.
  Data encrypt(const Data& plain) {
    if (!plain.empty()) SSL_write(ssl(), plain.data(), static_cast<int>(plain.size()));
    Data sent(BIO_ctrl_pending(SSL_get_wbio(ssl())));
    BIO_read(SSL_get_wbio(ssl()), sent.data(), static_cast<int>(sent.size()));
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
};

struct Connection {
  explicit Connection(bool dialler) : session{context, {}, dialler, records_per_key}, reference{!dialler} {
    for (int round = 0; round < 3; ++round) {
      wire::Buffer reply;
      EXPECT_TRUE(session.receive(reference.encrypt({}), plain, reply));
      reference.receive(reply.bytes());
    }
    EXPECT_TRUE(session.established());
  }

  /// Returns how many bytes that took.
  std::size_t send(const Data& message) {
    wire::Buffer sent;
    EXPECT_TRUE(session.encrypt(message, sent));
    EXPECT_EQ(reference.receive(sent.bytes()), message);
    return sent.size();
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

TEST_P(Tls, PaddingIsRemovedAndZerosOfTheContentAreNot) {
  SSL_set_block_padding(connection.reference.ssl(), 512);
  connection.expect_arrival(Data(7));
}

TEST_P(Tls, AnUnrelatedErrorInTheThreadDoesNotBreakAConnection) {
  ERR_raise(ERR_LIB_USER, 1);
  connect().expect_arrival(random_data(1));
}

TEST_P(Tls, KeysChangeBeforeTheyWearOut) {
  const std::size_t usual = connection.send(random_data(1));
  std::uint64_t changes = 0;
  for (std::uint64_t record = 1; record < 4 * records_per_key; ++record) {
    if (connection.send(random_data(1)) > usual) ++changes;
  }
  EXPECT_EQ(changes, 3);
}

TEST_P(Tls, FollowsTheOtherEndsChangeOfKeyAndChangesItsOwnOnRequest) {
  const std::size_t usual = connection.send(random_data(1));
  for (const int request : {SSL_KEY_UPDATE_NOT_REQUESTED, SSL_KEY_UPDATE_REQUESTED}) {
    ASSERT_EQ(SSL_key_update(connection.reference.ssl(), request), 1);
    connection.expect_arrival(random_data(100));
    EXPECT_EQ(connection.send(random_data(1)) > usual, request == SSL_KEY_UPDATE_REQUESTED);
  }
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
  for (const unsigned length : {0U, 16U, 16402U, 65535U}) {
    Data record{std::byte{23}, std::byte{3}, std::byte{3}, static_cast<std::byte>(length >> 8),
                static_cast<std::byte>(length)};
    // A length within the standard's limit may be judged only once the body is there.
    if (length <= SSL3_RT_MAX_TLS13_ENCRYPTED_LENGTH) record.resize(record.size() + length);
    EXPECT_FALSE(connect().receive(record)) << length;
  }
  SSL_shutdown(connection.reference.ssl());
  EXPECT_FALSE(connection.receive(connection.reference.encrypt({})));
  EXPECT_TRUE(connection.plain.empty());
}

}  // namespace
}  // namespace fdsm::net
