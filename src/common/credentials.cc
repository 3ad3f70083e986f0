#include "common/credentials.h"

#include "common/file.h"

namespace overlay::common {

TlsFiles read_tls_files(TomlReader& table) {
  return {table.get_path("ca_file"), table.get_path("certificate_file"),
          table.get_path("key_file")};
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
