// TLS 1.3's records (RFC 8446, section 5) under the secrets of a finished handshake: the part that the kernel
// takes over in kTLS. OpenSSL's own costs more for each record than the cipher does for a page.
#pragma once

#include <cstdint>

#include "system/result.h"
#include "transport/gcm.h"
#include "wire/splitter.h"

namespace fdsm::net {

using TrafficSecret = std::array<std::byte, 32>;

/// The key of one direction, and its count of records.
class TrafficKey {
 public:
  TrafficKey(const TrafficSecret& secret, Gcm::Library library);
  ~TrafficKey();
  TrafficKey(const TrafficKey&) = delete;
  TrafficKey& operator=(const TrafficKey&) = delete;

  [[nodiscard]] Gcm& cipher() { return *cipher_; }
  [[nodiscard]] std::uint64_t records() const { return records_; }
  /// Counts a record. No nonce comes twice under one key.
  [[nodiscard]] Gcm::Nonce next_nonce();
  /// Moves on to the next secret.
  void update();

 private:
  void derive();

  std::unique_ptr<Gcm> cipher_;
  std::uint64_t records_ = 0;
  Gcm::Nonce first_nonce_{};
  Gcm::Library library_;
  TrafficSecret secret_;
};

class TlsRecords {
 public:
  struct Options {
    /// AES-GCM is good for 2^24.5 records a key (section 5.5).
    std::uint64_t records_per_key = 1U << 23;
    Gcm::Library library = Gcm::Library::fastest;
  };

  TlsRecords(const TrafficSecret& own, const TrafficSecret& theirs, Options options);

  void seal(wire::Bytes plain, wire::Buffer& to_send);
  /// Consumes all of `received`, which may end inside a record. Appends only what it has authenticated to
  /// `plain`. After a failure the connection must be closed.
  [[nodiscard]] Result<> open(wire::Bytes received, wire::Buffer& plain);

 private:
  enum class Content : std::uint8_t { alert = 21, handshake = 22, data = 23 };

  void seal_record(Content content, wire::Bytes plain, wire::Buffer& to_send);
  [[nodiscard]] Result<> open_record(wire::Bytes record, wire::Buffer& plain);

  TrafficKey own_;
  TrafficKey theirs_;
  std::uint64_t records_per_key_;
  bool update_requested_ = false;
  wire::Splitter records_;
};

}  // namespace fdsm::net
