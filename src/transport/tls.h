// A TLS 1.3 handshake under the cluster's key, and then pieces that are sealed with the secrets which it
// exports. All goes from buffer to buffer, with no system call.
#pragma once

#include <openssl/types.h>

#include <memory>

#include "config/config.h"
#include "wire/cipher.h"
#include "wire/greeting.h"
#include "wire/splitter.h"

namespace fdsm::net {

/// What all sessions of one process share. It must outlive them.
class TlsContext {
 public:
  [[nodiscard]] static Result<TlsContext> create(const ClusterKey& key);

  /// Holds a handshake with itself, since the site's OpenSSL settings can forbid one in many ways.
  [[nodiscard]] Result<> check_settings() const;

 private:
  friend class TlsSession;
  ClusterKey key_{};
  std::shared_ptr<SSL_CTX> context_;
};

class TlsSession {
 public:
  /// Both ends must name the same `identity`: the dialler's greeting.
  TlsSession(const TlsContext& context, const wire::Greeting& identity, bool dialler);
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// The other end has proved that it has the key.
  [[nodiscard]] bool established() const { return theirs_.has_value(); }
  /// For an acceptor this holds once it has had the dialler's hello.
  [[nodiscard]] Result<> check_key_shown() const;
  /// The size of the record that holds a dialler's hello, for a Splitter.
  [[nodiscard]] static Result<std::size_t> hello_size(wire::Bytes start);
  /// Consumes all of `received`, which may be empty or end inside a record. Appends what it decrypts to
  /// `plain`, and what must be sent in reply, after a failure too, to `to_send`.
  [[nodiscard]] Result<> receive(wire::Bytes received, wire::Buffer& plain, wire::Buffer& to_send);
  /// Once established.
  [[nodiscard]] Result<> encrypt(wire::Bytes plain, wire::Buffer& to_send);

 private:
  friend struct TlsCallbacks;
  [[nodiscard]] Result<> shake_hands();
  [[nodiscard]] Result<> check(int status) const;

  const ClusterKey& key_;
  wire::Greeting identity_;
  SSL* ssl_ = nullptr;  ///< Until it is established.
  std::optional<wire::Cipher> ours_;
  std::optional<wire::Cipher> theirs_;
  wire::Splitter pieces_;
  wire::Bytes input_;
  wire::Buffer* output_ = nullptr;
};

}  // namespace fdsm::net
