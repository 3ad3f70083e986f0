#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace overlay::ctl {

struct CredentialsRequest {
  std::filesystem::path directory;
  std::vector<std::string> host_names;
  /// In addition to `admin`.
  std::vector<std::string> operator_names;
  /// Further DNS names and IP addresses for the controller's certificate.
  std::vector<std::string> controller_names;
  /// The controllers get ca.key and control.key, with which they admit hosts that have a token.
  bool allows_join = false;
};

/// Creates the authority and each credential that does not exist yet, and copies the current ca.pem
/// and control.key into the existing ones. Returns the directories that it created.
std::vector<std::string> generate_credentials(const CredentialsRequest& request);

}  // namespace overlay::ctl
