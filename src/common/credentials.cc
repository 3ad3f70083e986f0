#include "common/credentials.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <cstring>

#include "common/file.h"

namespace overlay::common {

TlsFiles read_tls_files(TomlReader& table) {
  return {table.get_path("ca_file"), table.get_path("certificate_file"),
          table.get_path("key_file")};
}

void validate_tls_files(const TlsFiles& files) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_method()),
                                                                  &SSL_CTX_free);
  const auto check_loaded = [](int result, const std::filesystem::path& path) {
    if (result != 1) {
      const unsigned long error = ERR_get_error();
      const char* reason = ERR_SYSTEM_ERROR(error) ? std::strerror(ERR_GET_REASON(error))
                                                   : ERR_reason_error_string(error);
      ERR_clear_error();
      throw InputError(fmt::format("cannot load the PEM file {}: {}", path.string(),
                                   reason != nullptr ? reason : "invalid content"));
    }
  };
  // Without a callback, OpenSSL would prompt for the password of an encrypted key.
  SSL_CTX_set_default_passwd_cb(context.get(), [](char*, int, int, void*) { return -1; });
  check_loaded(SSL_CTX_load_verify_file(context.get(), files.ca_file.c_str()), files.ca_file);
  check_loaded(SSL_CTX_use_certificate_chain_file(context.get(), files.certificate_file.c_str()),
               files.certificate_file);
  check_loaded(SSL_CTX_use_PrivateKey_file(context.get(), files.key_file.c_str(), SSL_FILETYPE_PEM),
               files.key_file);
  check_loaded(SSL_CTX_check_private_key(context.get()), files.key_file);
}

std::shared_ptr<grpc::ChannelCredentials> load_channel_credentials(const TlsFiles& files) {
  return grpc::SslCredentials({.pem_root_certs = read_file(files.ca_file),
                               .pem_private_key = read_file(files.key_file),
                               .pem_cert_chain = read_file(files.certificate_file)});
}

std::shared_ptr<grpc::ServerCredentials> load_server_credentials(const TlsFiles& files) {
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = read_file(files.ca_file);
  options.pem_key_cert_pairs.push_back(
      {read_file(files.key_file), read_file(files.certificate_file)});
  return grpc::SslServerCredentials(options);
}

}  // namespace overlay::common
