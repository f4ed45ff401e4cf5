// TLS 1.3 under the cluster's key, from buffer to buffer. OpenSSL shakes hands, and TlsRecords goes on from
// there. It makes no system call.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <optional>

#include "config/config.h"
#include "transport/tls_records.h"
#include "wire/greeting.h"

namespace fdsm::net {

/// What all sessions of one process share. It must outlive them.
class TlsContext {
 public:
  [[nodiscard]] static Result<TlsContext> create(const ClusterKey& key);

 private:
  friend class TlsHandshake;
  ClusterKey key_{};
  std::shared_ptr<SSL_CTX> context_;
};

class TlsHandshake;

class TlsSession {
 public:
  /// Both ends must name the same `identity`: the dialler's greeting.
  TlsSession(const TlsContext& context, const wire::Greeting& identity, bool dialler,
             TlsRecords::Options options = {});
  ~TlsSession();
  TlsSession(const TlsSession&) = delete;
  TlsSession& operator=(const TlsSession&) = delete;

  /// The other end has proved that it has the key.
  [[nodiscard]] bool established() const { return records_.has_value(); }
  /// Consumes all of `received`, which may be empty or end inside a record. Appends what it decrypts to
  /// `plain`, and what must be sent in reply, after a failure too, to `to_send`.
  [[nodiscard]] Result<> receive(wire::Bytes received, wire::Buffer& plain, wire::Buffer& to_send);
  /// Once established.
  void encrypt(wire::Bytes plain, wire::Buffer& to_send) { records_->seal(plain, to_send); }

 private:
  std::optional<TlsRecords> records_;
  std::unique_ptr<TlsHandshake> handshake_;  ///< Until it is over.
};

}  // namespace fdsm::net
