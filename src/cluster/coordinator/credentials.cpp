#include "cluster/coordinator/credentials.hpp"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/sha.h>
#include <openssl/x509v3.h>
#include <sys/stat.h>
#include <unistd.h>

#include <memory>
#include <set>

#include "base/error.hpp"

namespace millrace::coordinator {
namespace {

constexpr mode_t kOwnerOnly = 0600;
constexpr int kValidDays = 30 * 365;

template <auto release>
struct Releaser {
  void operator()(auto* object) const { release(object); }
};
using Key = std::unique_ptr<EVP_PKEY, Releaser<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Releaser<X509_free>>;

void require(bool succeeded) {
  if (!succeeded)
    fail("cannot make the cluster's certificates: {}", ERR_error_string(ERR_get_error(), nullptr));
}

Key new_key() {
  Key key(EVP_EC_gen("P-256"));
  require(key != nullptr);
  return key;
}

bool add_to_subject(X509* certificate, const std::string& name) {
  return X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "O", MBSTRING_ASC,
                                    bytes_of(name).data(), -1, -1, 0) != 0;
}

using Extensions = std::initializer_list<std::pair<int, std::string>>;

// Self-signed if there is no `issuer`.
Certificate issue(const std::string& subject, EVP_PKEY* key, X509* issuer, EVP_PKEY* issuer_key,
                  Extensions extensions) {
  Certificate made(X509_new());
  require(made != nullptr);
  X509* certificate = made.get();
  if (issuer == nullptr) issuer = certificate;
  const std::uint64_t serial = checksum(random_bytes(8)) >> 1;
  require(X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial) &&
          // From yesterday, for machines whose clocks are behind.
          X509_time_adj_ex(X509_getm_notBefore(certificate), -1, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), kValidDays, 0, nullptr) &&
          add_to_subject(certificate, subject) &&
          X509_set_issuer_name(certificate, X509_get_subject_name(issuer)) &&
          X509_set_pubkey(certificate, key));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer, certificate, nullptr, nullptr, 0);
  for (const auto& [kind, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, Releaser<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, kind, value.c_str()));
    require(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  require(X509_sign(certificate, issuer_key, EVP_sha256()) > 0);
  return made;
}

auto* read_pem(const Path& path, const auto& read) {
  const std::unique_ptr<BIO, Releaser<BIO_free>> file(BIO_new_file(path.c_str(), "r"));
  auto* const object = file ? read(file.get(), nullptr, nullptr, nullptr) : nullptr;
  require(object != nullptr);
  return object;
}

void write_pem(const Path& path, mode_t mode, const auto& write) {
  const std::unique_ptr<BIO, Releaser<BIO_free>> memory(BIO_new(BIO_s_mem()));
  require(memory && write(memory.get()));
  char* text = nullptr;
  const auto size = BIO_get_mem_data(memory.get(), &text);
  write_file_durably(path, bytes_of(std::string_view(text, size)), mode);
}

void write_certificate(const Path& path, mode_t mode, const Certificate& certificate) {
  write_pem(path, mode, [&](BIO* into) { return PEM_write_bio_X509(into, certificate.get()); });
}

std::string alternative_names(const ClusterSettings& settings) {
  std::set<std::string> hosts{"127.0.0.1"};
  for (const auto& coordinator : settings.coordinators)
    hosts.insert({coordinator.api.host, coordinator.etcd_client.host, coordinator.etcd_peer.host});
  std::string names = "DNS:localhost";
  for (const auto& host : hosts) names += (is_numeric_host(host) ? ",IP:" : ",DNS:") + host;
  return names;
}

// The authority signs one certificate and its key is then forgotten, so nobody can make another
// that etcd would accept.
void write_certificates(const ClusterFolder& folder, const ClusterSettings& settings) {
  const Key authority_key = new_key();
  const Certificate authority = issue("millrace cluster " + to_hex(random_bytes(4)),
                                      authority_key.get(), nullptr, authority_key.get(),
                                      {{NID_basic_constraints, "critical,CA:TRUE"},
                                       {NID_key_usage, "critical,keyCertSign"},
                                       {NID_subject_key_identifier, "hash"}});
  const Key key = new_key();
  const Certificate certificate =
      issue("millrace coordinator", key.get(), authority.get(), authority_key.get(),
            {{NID_basic_constraints, "critical,CA:FALSE"},
             {NID_key_usage, "critical,digitalSignature"},
             {NID_ext_key_usage, "serverAuth,clientAuth"},
             {NID_authority_key_identifier, "keyid"},
             {NID_subject_alt_name, alternative_names(settings)}});
  write_certificate(folder.authority_file(), 0644, authority);
  write_certificate(folder.certificate_file(), kOwnerOnly, certificate);
  write_pem(folder.private_key_file(), kOwnerOnly, [&](BIO* into) {
    return PEM_write_bio_PrivateKey(into, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

// Names and hosts go into etcd's options and the certificate, where `,` and `=` have meanings.
void require_plain(const std::string& text, std::string_view what) {
  if (!is_plain_name(text))
    fail<BadInput>("a coordinator's {} may have only letters, digits, '-', '_' and '.', not \"{}\"",
                   what, text);
}

void require_consistent(const ClusterSettings& settings) {
  if (settings.coordinators.empty()) fail<BadInput>("a cluster needs at least one coordinator");
  std::set<std::string> names;
  std::set<Address> addresses;
  for (const auto& coordinator : settings.coordinators) {
    require_plain(coordinator.name, "name");
    if (!names.insert(coordinator.name).second)
      fail<BadInput>("two coordinators are named {}", coordinator.name);
    for (const Address& address :
         {coordinator.api, coordinator.nodes, coordinator.etcd_client, coordinator.etcd_peer}) {
      require_plain(address.host, "host");
      if (!addresses.insert(address).second)
        fail<BadInput>("{} is used twice; each coordinator needs four ports", address.text());
    }
  }
}

// Absent until the first authority is replaced.
Path identity_file(const ClusterFolder& folder) { return folder.path / "cluster.id"; }

void write_administrators_token(const ClusterFolder& folder) {
  const std::string token = new_secret();
  write_file_durably(folder.token_file(), bytes_of(token + "\n"), kOwnerOnly);
  write_file_durably(folder.administrator_file(), bytes_of(digest_of(token) + "\n"), kOwnerOnly);
}

// In a coordinator's copy of the folder. The coordinator may run as another user, who must still be
// able to read the files.
void rewrite(const ClusterFolder& folder, std::initializer_list<Path> files, const auto& write) {
  struct stat kept {};
  if (::stat(folder.administrator_file().c_str(), &kept) != 0)
    fail<BadInput>("{} has no {}; give a coordinator's copy of the cluster folder",
                   folder.path.string(), folder.administrator_file().filename().string());
  write();
  if (::geteuid() != 0) return;
  for (const Path& file : files)
    if (::lchown(file.c_str(), kept.st_uid, kept.st_gid) != 0)
      fail_errno("cannot give {} back to its owner", file.string());
}

}  // namespace

void init_cluster(const ClusterFolder& folder, const ClusterSettings& settings) {
  require_consistent(settings);
  if (std::filesystem::exists(folder.settings_file()))
    fail<BadInput>("{} already holds a cluster; choose another folder", folder.path.string());
  create_folders(folder.path);
  write_certificates(folder, settings);
  write_administrators_token(folder);
  write_file_durably(folder.key_file(), bytes_of(new_secret() + "\n"), kOwnerOnly);
  folder.write_settings(settings);
}

void renew_cluster(const ClusterFolder& folder, const ClusterSettings& settings) {
  require_consistent(settings);
  rewrite(folder,
          {identity_file(folder), folder.authority_file(), folder.certificate_file(),
           folder.private_key_file(), folder.settings_file()},
          [&] {
            write_file_durably(identity_file(folder), bytes_of(cluster_identity(folder) + "\n"),
                               kOwnerOnly);
            write_certificates(folder, settings);
            folder.write_settings(settings);
          });
}

void renew_administrators_token(const ClusterFolder& folder) {
  rewrite(folder, {folder.token_file(), folder.administrator_file()},
          [&] { write_administrators_token(folder); });
}

ClusterFolder with_certificates_in(const Path& into, const ClusterFolder& folder) {
  create_folders(into);
  for (const Path& file :
       {folder.authority_file(), folder.certificate_file(), folder.private_key_file()}) {
    const std::string contents = read_file(file);
    const Path copy = into / file.filename();
    if (!std::filesystem::exists(copy) || read_file(copy) != contents)
      write_file_durably(copy, bytes_of(contents), kOwnerOnly);
  }
  return {folder.path, into};
}

ClusterFolder with_authority_named(const std::string& name, const Path& into,
                                   const ClusterFolder& folder) {
  ClusterFolder made = with_certificates_in(into, folder);
  const Key key(read_pem(made.private_key_file(), PEM_read_bio_PrivateKey));
  const Certificate authority(read_pem(made.authority_file(), PEM_read_bio_X509));
  const Certificate certificate(read_pem(made.certificate_file(), PEM_read_bio_X509));
  require(add_to_subject(authority.get(), name) && X509_set_pubkey(authority.get(), key.get()));
  for (X509* const each : {authority.get(), certificate.get()})
    require(X509_set_issuer_name(each, X509_get_subject_name(authority.get())) &&
            X509_sign(each, key.get(), EVP_sha256()) > 0);
  write_certificate(made.authority_file(), kOwnerOnly, authority);
  write_certificate(made.certificate_file(), kOwnerOnly, certificate);
  return made;
}

std::string cluster_identity(const ClusterFolder& folder) {
  if (!std::filesystem::exists(identity_file(folder)))
    return digest_of(read_file(folder.authority_file()));
  return read_file(identity_file(folder)).substr(0, std::size_t{2} * SHA256_DIGEST_LENGTH);
}

std::string new_secret() { return to_hex(random_bytes(32)); }

std::string digest_of(std::string_view secret) {
  Bytes digest(SHA256_DIGEST_LENGTH);
  SHA256(bytes_of(secret).data(), secret.size(), digest.data());
  return to_hex(digest);
}

bool is_plain_name(std::string_view text) {
  return !text.empty() && std::ranges::all_of(text, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || letter == '-' || letter == '_' || letter == '.';
  });
}

bool is_numeric_host(const std::string& host) {
  in_addr parsed{};
  return ::inet_pton(AF_INET, host.c_str(), &parsed) == 1;
}

}  // namespace millrace::coordinator
