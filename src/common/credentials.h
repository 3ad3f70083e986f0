// Mutual TLS for gRPC. Link overlay_credentials.
#pragma once

#include <grpcpp/security/credentials.h>
#include <grpcpp/security/server_credentials.h>

#include <filesystem>
#include <memory>

#include "common/toml_reader.h"

namespace overlay::common {

/// PEM files.
struct TlsFiles {
  std::filesystem::path ca_file;
  std::filesystem::path certificate_file;
  std::filesystem::path key_file;
};

/// Reads the required keys ca_file, certificate_file and key_file.
TlsFiles read_tls_files(TomlReader& table);

/// Throws InputError if a file cannot be loaded, or if the key is not the certificate's.
void validate_tls_files(const TlsFiles& files);

/// Each reads the files now, and throws std::system_error if one is unreadable.
std::shared_ptr<grpc::ChannelCredentials> load_channel_credentials(const TlsFiles& files);
/// Requires a client certificate signed by the CA.
std::shared_ptr<grpc::ServerCredentials> load_server_credentials(const TlsFiles& files);

}  // namespace overlay::common
