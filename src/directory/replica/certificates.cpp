#include "directory/replica/certificates.hpp"

#include <memory>

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "base/bytes.hpp"
#include "base/result.hpp"
#include "crypto/secure_random.hpp"
#include "directory/rpc/tls_files.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

template <typename Object>
using Owned = std::unique_ptr<Object, void (*)(Object*)>;
using Extensions = std::initializer_list<std::pair<int, std::string>>;

// Certificates never expire, so a wrong wall clock cannot separate the replicas.
constexpr const char* validity_start = "19700101000000Z";
constexpr const char* validity_end = "99991231235959Z";
constexpr std::string_view certificate_header = "-----BEGIN CERTIFICATE-----";

struct Identity {
  Owned<EVP_PKEY> key{EVP_EC_gen("P-256"), EVP_PKEY_free};
  Owned<X509> certificate{X509_new(), X509_free};
};

void check_success(bool has_succeeded) {
  if (!has_succeeded) {
    throw std::runtime_error(std::string("cannot create a certificate: ") +
                             ERR_error_string(ERR_get_error(), nullptr));
  }
}

/// Without an `issuer` the certificate is self-signed.
Identity issue_identity(const std::string& name, const Identity* issuer, Extensions extensions) {
  Identity identity;
  issuer = issuer != nullptr ? issuer : &identity;
  X509* const certificate = identity.certificate.get();
  check_success(
      identity.key && certificate != nullptr && X509_set_version(certificate, X509_VERSION_3) &&
      ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), crypto::SecureRandom()()) &&
      ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), validity_start) &&
      ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), validity_end) &&
      X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                 as_byte_view(name).data(), -1, -1, 0) &&
      X509_set_issuer_name(certificate, X509_get_subject_name(issuer->certificate.get())) &&
      X509_set_pubkey(certificate, identity.key.get()));
  X509V3_CTX context{};
  X509V3_set_ctx(&context, issuer->certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const Owned<X509_EXTENSION> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    check_success(extension && X509_add_ext(certificate, extension.get(), -1));
  }
  check_success(X509_sign(certificate, issuer->key.get(), EVP_sha256()) > 0);
  return identity;
}

template <typename Encoder>
void write_pem_file(const std::filesystem::path& path, const Encoder& encode) {
  const Owned<BIO> buffer(BIO_new(BIO_s_mem()), BIO_free_all);
  check_success(buffer && encode(buffer.get()));
  char* data = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(buffer.get(), &data));
  runtime::write_file_atomically(path, {data, size});
}

void write_certificate(const std::filesystem::path& path, const Identity& identity) {
  write_pem_file(
      path, [&](BIO* output) { return PEM_write_bio_X509(output, identity.certificate.get()); });
}

void write_private_key(const std::filesystem::path& path, const Identity& identity) {
  write_pem_file(path, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
}

template <typename Object>
Object* read_pem_object(const std::filesystem::path& path,
                        Object* (*decode)(BIO*, Object**, pem_password_cb*, void*)) {
  const Owned<BIO> file(BIO_new_file(path.c_str(), "r"), BIO_free_all);
  Object* const object = file ? decode(file.get(), nullptr, nullptr, nullptr) : nullptr;
  if (object == nullptr) {
    throw InputError(path.string() + " is not a readable PEM file");
  }
  return object;
}

void write_replica_files(const Identity& authority, const std::filesystem::path& key_directory,
                         std::uint32_t replica_index) {
  const std::string name = rpc::get_replica_name(replica_index);
  const Identity replica = issue_identity(name, &authority,
                                          {{NID_basic_constraints, "critical,CA:FALSE"},
                                           {NID_key_usage, "critical,digitalSignature"},
                                           {NID_ext_key_usage, "serverAuth,clientAuth"},
                                           {NID_authority_key_identifier, "keyid"},
                                           {NID_subject_alt_name, "DNS:" + name}});
  const rpc::TlsFiles files(key_directory);
  write_certificate(files.authority, authority);
  write_private_key(files.authority_key, authority);
  write_certificate(files.certificate, replica);
  write_private_key(files.private_key, replica);
}

}  // namespace

void create_certificates(std::span<const std::filesystem::path> key_directories) {
  const Identity authority = issue_identity("Cedarline directory", nullptr,
                                            {{NID_basic_constraints, "critical,CA:TRUE"},
                                             {NID_key_usage, "critical,keyCertSign"},
                                             {NID_subject_key_identifier, "hash"}});
  for (std::uint32_t index = 0; index < key_directories.size(); ++index) {
    write_replica_files(authority, key_directories[index], index);
  }
}

void add_certificate(const std::filesystem::path& existing_key_directory,
                     const std::filesystem::path& key_directory, std::uint32_t replica_index) {
  const rpc::TlsFiles files(existing_key_directory);
  // The other replicas may have a certificate of either authority, or trust only one of them.
  if (const std::string text = runtime::read_file(files.authority).value_or("");
      text.find(certificate_header) != text.rfind(certificate_header)) {
    throw InputError(files.authority.string() +
                     " holds several authorities: finish replacing the certificates first");
  }
  Identity authority;
  authority.key.reset(read_pem_object(files.authority_key, PEM_read_bio_PrivateKey));
  authority.certificate.reset(read_pem_object(files.authority, PEM_read_bio_X509));
  check_success(X509_check_private_key(authority.certificate.get(), authority.key.get()) == 1);
  write_replica_files(authority, key_directory, replica_index);
}

}  // namespace cedarline::directory
