#include "messages/tls.hpp"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <charconv>

#include "base/json.hpp"

namespace millrace::inline messages {
namespace {

constexpr std::string_view kOfGeneration = " key ";

void require(bool succeeded) {
  if (succeeded) return;
  const auto error = ERR_peek_error();
  ERR_clear_error();
  if (ERR_GET_REASON(error) == SSL_R_DECRYPTION_FAILED_OR_BAD_RECORD_MAC) throw DamagedMessage();
  // OpenSSL's versions answer a wrong key with one or the other.
  if (ERR_GET_REASON(error) == SSL_R_SSLV3_ALERT_ILLEGAL_PARAMETER ||
      ERR_GET_REASON(error) == SSL_R_TLSV1_ALERT_DECRYPT_ERROR)
    throw AnotherKey();
  const char* const reason = ERR_reason_error_string(error);
  fail<LinkError>("TLS failed: {}", reason != nullptr ? reason : "the peer ended it");
}

SSL_CTX* shared_context() {
  static SSL_CTX* const context = [] {
    SSL_CTX* const made = SSL_CTX_new(TLS_method());
    require(made != nullptr && SSL_CTX_set_min_proto_version(made, TLS1_3_VERSION) == 1 &&
            SSL_CTX_set_ciphersuites(made, "TLS_AES_128_GCM_SHA256") == 1 &&
            // Some systems prefer a curve that makes each handshake 14 times as costly.
            SSL_CTX_set1_groups_list(made, "X25519:P-256") == 1 &&
            SSL_CTX_set_num_tickets(made, 0) == 1);
    SSL_CTX_set_session_cache_mode(made, SSL_SESS_CACHE_OFF);
    SSL_CTX_set_mode(made, SSL_MODE_RELEASE_BUFFERS);  // a leader has thousands of idle sessions
    return made;
  }();
  return context;
}

unsigned copy_secret(const TlsKey& key, unsigned char* into, unsigned room) {
  if (key.secret.size() > room) return 0;
  std::ranges::copy(key.secret, into);
  return key.secret.size();
}

}  // namespace

MILLRACE_JSON(TlsKey, identity, secret)

std::string derive_secret(const std::string& secret, const std::string& identity) {
  return to_hex(keyed_digest(bytes_of(secret), bytes_of("millrace tls 1 " + identity)));
}

TlsKey derive_key(const KeyRing& ring, Index generation, std::string identity) {
  if (generation > 0) identity += fmt::format("{}{}", kOfGeneration, generation);
  return {identity, derive_secret(ring.secret(generation), identity)};
}

TlsKey derive_key(const ClusterKey& key, std::string identity) {
  const KeyRing ring = key.ring();
  return derive_key(ring, ring.generation(), std::move(identity));
}

struct TlsSession::State {
  State() {
    require(ssl != nullptr);
    SSL_set_bio(ssl.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    require(SSL_get_rbio(ssl.get()) != nullptr && SSL_get_wbio(ssl.get()) != nullptr);
    SSL_set_app_data(ssl.get(), this);
  }

  static unsigned offer_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned identity_room,
                            unsigned char* secret, unsigned secret_room) {
    const TlsKey& key = static_cast<State*>(SSL_get_app_data(ssl))->key;
    if (key.identity.size() >= identity_room) return 0;
    *std::ranges::copy(key.identity, identity).out = '\0';
    return copy_secret(key, secret, secret_room);
  }

  static unsigned find_key(SSL* ssl, const char* identity, unsigned char* secret, unsigned room) {
    State& state = *static_cast<State*>(SSL_get_app_data(ssl));
    try {
      state.split(identity);
      state.key = derive_key(state.cluster_key.ring(), state.generation, state.identity);
    } catch (const AnotherKey&) {
      // The caller then gets the alert for a wrong key, and can say so.
      state.key.secret = to_hex(random_bytes(32));
    } catch (const std::exception&) {
      return 0;
    }
    return copy_secret(state.key, secret, room);
  }

  void split(std::string_view named) {
    identity = named.substr(0, named.rfind(kOfGeneration));
    generation = 0;
    if (identity.size() < named.size())
      std::from_chars(named.data() + identity.size() + kOfGeneration.size(),
                      named.data() + named.size(), generation);
  }

  // Whether the call that returned `result` did its work.
  bool is_done(int result) const {
    require(result > 0 || SSL_get_error(ssl.get(), result) == SSL_ERROR_WANT_READ);
    return result > 0;
  }

  std::unique_ptr<SSL, decltype(&SSL_free)> ssl{SSL_new(shared_context()), &SSL_free};
  TlsKey key;
  ClusterKey cluster_key;
  // The two parts of the key's identity.
  std::string identity;
  Index generation = 0;
};

TlsSession::TlsSession(std::unique_ptr<State> state) : state_(std::move(state)) {}
TlsSession::TlsSession(TlsSession&&) noexcept = default;
TlsSession& TlsSession::operator=(TlsSession&&) noexcept = default;
TlsSession::~TlsSession() = default;

TlsSession TlsSession::caller(TlsKey key) {
  auto state = std::make_unique<State>();
  state->split(key.identity);
  state->key = std::move(key);
  SSL_set_psk_client_callback(state->ssl.get(), State::offer_key);
  // No authority is trusted, so a peer that offers a certificate in place of the key is refused.
  SSL_set_verify(state->ssl.get(), SSL_VERIFY_PEER, nullptr);
  SSL_set_connect_state(state->ssl.get());
  return TlsSession(std::move(state));
}

TlsSession TlsSession::answerer(ClusterKey key) {
  auto state = std::make_unique<State>();
  state->cluster_key = std::move(key);
  SSL_set_psk_server_callback(state->ssl.get(), State::find_key);
  SSL_set_accept_state(state->ssl.get());
  return TlsSession(std::move(state));
}

bool TlsSession::greet() {
  ERR_clear_error();
  return state_->is_done(SSL_do_handshake(state_->ssl.get()));
}

const std::string& TlsSession::identity() const { return state_->identity; }
Index TlsSession::generation() const { return state_->generation; }

void TlsSession::encrypt(ByteView plain) {
  std::size_t count = 0;
  require(plain.empty() || SSL_write_ex(state_->ssl.get(), plain.data(), plain.size(), &count) > 0);
}

Index TlsSession::decrypt(std::span<std::uint8_t> plain) {
  ERR_clear_error();
  std::size_t count = 0;
  const int result = SSL_read_ex(state_->ssl.get(), plain.data(), plain.size(), &count);
  return state_->is_done(result) ? static_cast<Index>(count) : 0;
}

void TlsSession::feed(ByteView arrived) {
  std::size_t count = 0;
  require(arrived.empty() || BIO_write_ex(SSL_get_rbio(state_->ssl.get()), arrived.data(),
                                          arrived.size(), &count) > 0);
}

ByteView TlsSession::output() const {
  char* bytes = nullptr;
  const auto size = BIO_get_mem_data(SSL_get_wbio(state_->ssl.get()), &bytes);
  return bytes_of(std::span(bytes, size));
}

void TlsSession::clear_output() { require(BIO_reset(SSL_get_wbio(state_->ssl.get())) > 0); }

}  // namespace millrace::inline messages
