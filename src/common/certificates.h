// The fleet's keys and X.509 certificates. Link overlay_certificates. Every function throws
// std::runtime_error.
#pragma once

#include <openssl/x509v3.h>

#include <chrono>
#include <filesystem>
#include <memory>
#include <string>

namespace overlay::common {

template <auto kFree>
struct OpensslDeleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};
using Key = std::unique_ptr<EVP_PKEY, OpensslDeleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, OpensslDeleter<X509_free>>;

struct Identity {
  Key key;
  Certificate certificate;
};

inline constexpr std::chrono::seconds kCredentialValidity = std::chrono::days(3650);

/// 32 random bytes, as a line of hexadecimal digits.
std::string generate_secret();
Key generate_key();
/// A distinct subject lets two authorities share one ca.pem during a rotation.
Identity create_authority();
/// Selects the file's certificate to which the key belongs. Throws std::runtime_error if none.
Identity load_authority(const std::filesystem::path& key_path,
                        const std::filesystem::path& certificate_path);

struct CertificateRequest {
  std::string role;
  /// In OpenSSL's syntax for subjectAltName, such as "DNS:a,IP:192.0.2.1".
  std::string names;
  bool is_server = false;
  std::chrono::seconds validity = kCredentialValidity;
};
/// `key` needs only its public part.
Certificate issue_certificate(const Identity& authority, const Key& key,
                              const CertificateRequest& request);

Key read_key(const std::filesystem::path& path);
Certificate read_certificate(const std::filesystem::path& path);
std::string format_pem(const Key& key);
std::string format_pem(const Certificate& certificate);

// DER.
std::string encode_private_key(const Key& key);
std::string encode_public_key(const Key& key);
std::string encode_certificate(const Certificate& certificate);
Key decode_private_key(std::string_view bytes);
Key decode_public_key(std::string_view bytes);
Certificate decode_certificate(std::string_view bytes);

}  // namespace overlay::common
