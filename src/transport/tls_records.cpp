#include "transport/tls_records.h"

#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/kdf.h>
#include <openssl/params.h>

#include <string>

#include "core/invariant.h"

namespace fdsm::net {
namespace {

/// Every protected record starts as application data of TLS 1.2. Its length follows, high byte first.
constexpr std::array record_start{std::byte{23}, std::byte{3}, std::byte{3}};
constexpr std::size_t header_size = record_start.size() + 2;
constexpr std::size_t longest_content = 1 << 14;
/// The content is followed by its type, and then the tag.
constexpr std::size_t trailer_size = 1 + sizeof(Gcm::Tag);

constexpr std::array<std::byte, 5> key_update(bool requests_update) {
  return {std::byte{24}, std::byte{0}, std::byte{0}, std::byte{1}, static_cast<std::byte>(requests_update)};
}

/// HKDF-Expand-Label, with no context.
template <class Output>
Output expand(TrafficSecret& secret, std::string label) {
  static EVP_KDF* const function = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_3_KDF, nullptr);
  const std::unique_ptr<EVP_KDF_CTX, void (*)(EVP_KDF_CTX*)> context{EVP_KDF_CTX_new(function),
                                                                     EVP_KDF_CTX_free};
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  std::string digest = "SHA256";
  std::string prefix = "tls13 ";
  const std::array parameters{
      OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, secret.data(), secret.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_PREFIX, prefix.data(), prefix.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_LABEL, label.data(), label.size()),
      OSSL_PARAM_construct_end()};
  Output output{};
  const bool derived = context && EVP_KDF_derive(context.get(), reinterpret_cast<unsigned char*>(&output),
                                                 sizeof output, parameters.data()) == 1;
  INVARIANT(derived, "OpenSSL cannot derive a key");
  return output;
}

/// The size of the record that `bytes` start, or of a header while they are shorter than that.
Result<std::size_t> record_size(wire::Bytes bytes) {
  if (bytes.size() < header_size) return header_size;
  const auto length = std::to_integer<std::size_t>(bytes[3]) << 8 | std::to_integer<std::size_t>(bytes[4]);
  if (!std::ranges::equal(bytes.first(record_start.size()), record_start) || length < trailer_size ||
      length > longest_content + trailer_size) {
    return fail("TLS failed: a record has an impossible header");
  }
  return header_size + length;
}

}  // namespace

TrafficKey::TrafficKey(const TrafficSecret& secret, Gcm::Library library)
    : library_(library), secret_(secret) {
  derive();
}

TrafficKey::~TrafficKey() { OPENSSL_cleanse(&secret_, sizeof secret_); }

void TrafficKey::derive() {
  auto key = expand<Gcm::Key>(secret_, "key");
  cipher_ = Gcm::create(key, library_);
  OPENSSL_cleanse(&key, sizeof key);
  first_nonce_ = expand<Gcm::Nonce>(secret_, "iv");
  records_ = 0;
}

void TrafficKey::update() {
  secret_ = expand<TrafficSecret>(secret_, "traffic upd");
  derive();
}

Gcm::Nonce TrafficKey::next_nonce() {
  Gcm::Nonce nonce = first_nonce_;
  auto byte = nonce.rbegin();
  for (std::uint64_t rest = records_++; rest != 0; rest >>= 8) *byte++ ^= static_cast<std::byte>(rest);
  return nonce;
}

TlsRecords::TlsRecords(const TrafficSecret& own, const TrafficSecret& theirs, Options options)
    : own_(own, options.library),
      theirs_(theirs, options.library),
      records_per_key_(options.records_per_key) {}

void TlsRecords::seal(wire::Bytes plain, wire::Buffer& to_send) {
  while (!plain.empty()) {
    if (std::exchange(update_requested_, false) || own_.records() >= records_per_key_) {
      seal_record(Content::handshake, key_update(false), to_send);
      own_.update();
    }
    const wire::Bytes piece = plain.first(std::min(plain.size(), longest_content));
    seal_record(Content::data, piece, to_send);
    plain = plain.subspan(piece.size());
  }
}

void TlsRecords::seal_record(Content content, wire::Bytes plain, wire::Buffer& to_send) {
  const std::size_t length = plain.size() + trailer_size;
  std::byte* const record = to_send.room(header_size + length);
  to_send.append(record_start);
  to_send.append(std::array{static_cast<std::byte>(length >> 8), static_cast<std::byte>(length)});
  to_send.append(plain);
  to_send.append(&content, sizeof content);
  to_send.append(
      own_.cipher().seal(own_.next_nonce(), {record, header_size}, {record + header_size, plain.size() + 1}));
}

Result<> TlsRecords::open(wire::Bytes received, wire::Buffer& plain) {
  for (;;) {
    const auto record = records_.next(received, record_size);
    FDSM_TRY(record);
    if (!*record) return {};
    FDSM_TRY(open_record(**record, plain));
  }
}

Result<> TlsRecords::open_record(wire::Bytes record, wire::Buffer& plain) {
  Gcm::Tag tag{};
  std::memcpy(&tag, record.last(sizeof tag).data(), sizeof tag);
  const wire::Bytes text = record.subspan(header_size, record.size() - header_size - sizeof tag);
  std::byte* const room = plain.room(text.size());
  if (!theirs_.cipher().open(theirs_.next_nonce(), record.first(header_size), text, tag, room))
    return fail("TLS failed: a record was changed on its way");

  std::size_t size = text.size() - 1;
  while (size > 0 && room[size] == std::byte{0}) --size;  // Padding.
  const auto content = static_cast<Content>(room[size]);
  if (content == Content::data) return plain.extend(size), Result<>{};
  const wire::Bytes message{room, size};
  const bool requests_update = std::ranges::equal(message, key_update(true));
  if (content != Content::handshake || !(requests_update || std::ranges::equal(message, key_update(false))))
    return fail(content == Content::alert ? "TLS failed: it sent an alert"
                                          : "TLS failed: unexpected message");
  update_requested_ = update_requested_ || requests_update;
  theirs_.update();
  return {};
}

}  // namespace fdsm::net
