#include "common/certificates.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>

#include <vector>

#include "common/file.h"

namespace overlay::common {
namespace {

/// Tolerates hosts whose wall clock is behind.
constexpr int kBackdatedDays = 365;

using Buffer = std::unique_ptr<BIO, OpensslDeleter<BIO_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

template <typename Result>
Result check_openssl(Result result, std::string_view operation) {
  if (!result) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    ERR_clear_error();
    throw std::runtime_error(
        fmt::format("cannot {}: {}", operation, reason != nullptr ? reason : "unknown error"));
  }
  return result;
}

/// Self-signed if `issuer` is null.
Certificate sign_certificate(const std::string& common_name, const Key& key,
                             const Extensions& extensions, std::chrono::seconds validity,
                             const Identity* issuer) {
  Certificate result(check_openssl(X509_new(), "allocate a certificate"));
  X509* certificate = result.get();
  X509* signer = issuer != nullptr ? issuer->certificate.get() : certificate;
  uint64_t serial_number = 0;
  check_openssl(
      RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1 &&
          X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), 0, validity.count(), nullptr) &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const uint8_t*>(common_name.c_str()), -1, -1,
                                     0) &&
          X509_set_issuer_name(certificate, X509_get_subject_name(signer)) &&
          X509_set_pubkey(certificate, key.get()),
      "fill in a certificate");
  X509V3_CTX context = {};
  X509V3_set_ctx(&context, signer, certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, OpensslDeleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1), "add " + value);
  }
  check_openssl(X509_sign(certificate, (issuer != nullptr ? issuer->key : key).get(), EVP_sha256()),
                "sign a certificate");
  return result;
}

std::string write_to_string(const auto& encode) {
  const Buffer buffer(BIO_new(BIO_s_mem()));
  check_openssl(buffer && encode(buffer.get()), "encode a key or a certificate");
  char* data = nullptr;
  const size_t size = BIO_get_mem_data(buffer.get(), &data);
  return {data, size};
}

Buffer open_bytes(std::string_view bytes) {
  return Buffer(BIO_new_mem_buf(bytes.data(), static_cast<int>(bytes.size())));
}

template <typename Object>
Object* read_pem(const std::filesystem::path& path,
                 Object* (*decode)(BIO*, Object**, pem_password_cb*, void*)) {
  const std::string text = read_file(path);
  return check_openssl(decode(open_bytes(text).get(), nullptr, nullptr, nullptr),
                       "decode " + path.string());
}

}  // namespace

std::string generate_secret() {
  std::string bytes(32, '\0');
  check_openssl(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), 32) == 1, "generate a secret");
  return absl::BytesToHexString(bytes) + "\n";
}

Key generate_key() { return Key(check_openssl(EVP_EC_gen("P-256"), "generate a key")); }

Identity create_authority() {
  Identity authority = {generate_key()};
  authority.certificate =
      sign_certificate("Overlay authority " + generate_secret().substr(0, 16), authority.key,
                       {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                        {NID_key_usage, "critical,keyCertSign"},
                        {NID_subject_key_identifier, "hash"}},
                       kCredentialValidity, nullptr);
  return authority;
}

Identity load_authority(const std::filesystem::path& key_path,
                        const std::filesystem::path& certificate_path) {
  Identity authority = {read_key(key_path)};
  const std::string text = read_file(certificate_path);
  const Buffer buffer = open_bytes(text);
  // During a rotation, the file has the certificates of both authorities.
  while (X509* certificate = PEM_read_bio_X509(buffer.get(), nullptr, nullptr, nullptr)) {
    authority.certificate.reset(certificate);
    if (X509_check_private_key(certificate, authority.key.get()) == 1) {
      ERR_clear_error();
      return authority;
    }
  }
  ERR_clear_error();
  throw std::runtime_error(fmt::format("{} has no certificate for the key {}",
                                       certificate_path.string(), key_path.string()));
}

Certificate issue_certificate(const Identity& authority, const Key& key,
                              const CertificateRequest& request) {
  return sign_certificate("Overlay " + request.role, key,
                          {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_authority_key_identifier, "keyid"},
                           {NID_ext_key_usage, request.is_server ? "serverAuth" : "clientAuth"},
                           {NID_subject_alt_name, request.names}},
                          request.validity, &authority);
}

Key read_key(const std::filesystem::path& path) {
  return Key(read_pem(path, PEM_read_bio_PrivateKey));
}

Certificate read_certificate(const std::filesystem::path& path) {
  return Certificate(read_pem(path, PEM_read_bio_X509));
}

std::string format_pem(const Key& key) {
  return write_to_string([&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, key.get(), nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_pem(const Certificate& certificate) {
  return write_to_string(
      [&](BIO* buffer) { return PEM_write_bio_X509(buffer, certificate.get()); });
}

std::string encode_private_key(const Key& key) {
  return write_to_string([&](BIO* buffer) { return i2d_PrivateKey_bio(buffer, key.get()); });
}

std::string encode_public_key(const Key& key) {
  return write_to_string([&](BIO* buffer) { return i2d_PUBKEY_bio(buffer, key.get()); });
}

std::string encode_certificate(const Certificate& certificate) {
  return write_to_string([&](BIO* buffer) { return i2d_X509_bio(buffer, certificate.get()); });
}

Key decode_private_key(std::string_view bytes) {
  return Key(check_openssl(d2i_PrivateKey_bio(open_bytes(bytes).get(), nullptr), "decode a key"));
}

Key decode_public_key(std::string_view bytes) {
  return Key(
      check_openssl(d2i_PUBKEY_bio(open_bytes(bytes).get(), nullptr), "decode a public key"));
}

Certificate decode_certificate(std::string_view bytes) {
  return Certificate(
      check_openssl(d2i_X509_bio(open_bytes(bytes).get(), nullptr), "decode a certificate"));
}

}  // namespace overlay::common
