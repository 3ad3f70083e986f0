#include "ctl/credentials.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/address.h"
#include "common/certificates.h"
#include "common/file.h"
#include "common/system_error.h"
#include "common/toml_reader.h"
#include "controller/identity.h"
#include "inventory/validation.h"

namespace overlay::ctl {
namespace {

namespace fs = std::filesystem;
using common::Identity;
using controller::kCaFileName;
using controller::kCaKeyFileName;
using controller::kControlKeyFileName;

constexpr mode_t kSecretMode = 0600;
constexpr mode_t kPublicMode = 0644;

/// One syncfs() at the end replaces thousands of fsync() calls.
void write_file(const fs::path& path, const std::string& content, mode_t mode) {
  common::write_file_atomically(path, content, mode, common::Durability::kPageCache);
}

/// The certificate is written last: its presence marks a complete identity.
void write_identity(const Identity& identity, const fs::path& key_path,
                    const fs::path& certificate_path) {
  write_file(key_path, common::format_pem(identity.key), kSecretMode);
  write_file(certificate_path, common::format_pem(identity.certificate), kPublicMode);
}

Identity load_or_create_authority(const fs::path& directory) {
  if (fs::exists(directory / kCaFileName)) {
    return common::load_authority(directory / kCaKeyFileName, directory / kCaFileName);
  }
  Identity authority = common::create_authority();
  write_identity(authority, directory / kCaKeyFileName, directory / kCaFileName);
  return authority;
}

void create_secret(const fs::path& path) {
  if (!fs::exists(path)) {
    write_file(path, common::generate_secret(), kSecretMode);
  }
}

void validate_names(const CredentialsRequest& request) {
  for (const std::string& name : request.host_names) {
    inventory::validate_name("host", name);
  }
  for (const std::string& name : request.operator_names) {
    inventory::validate_name("operator", name);
  }
  for (const std::string& name : request.controller_names) {
    inventory::validate_name("controller", name);
  }
}

/// The names of the directories in `root / group`.
std::vector<std::string> list_members(const fs::path& root, std::string_view group) {
  std::vector<std::string> names;
  if (fs::exists(root / group)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(root / group)) {
      if (entry.is_directory()) {
        names.push_back(entry.path().filename());
      }
    }
  }
  return names;
}

/// Refuses a request that would replace a secret, or that the existing files contradict.
void check_existing_files(const CredentialsRequest& request) {
  const fs::path& root = request.directory;
  const auto require_shared_file = [&](std::string_view name, const fs::path& related_path) {
    if (!fs::exists(root / name) && fs::exists(related_path)) {
      throw common::InputError(
          fmt::format("{} is missing, but {} exists; put it back, or use a new directory",
                      (root / name).string(), related_path.string()));
    }
  };
  const fs::path certificate_path = root / "controller" / controller::kCertificateFileName;
  require_shared_file(kCaFileName, root / kCaKeyFileName);
  require_shared_file(kCaFileName, certificate_path);
  require_shared_file(kControlKeyFileName, root / "controller" / kControlKeyFileName);
  for (const std::string& name : list_members(root, "hosts")) {
    inventory::validate_name("directory in hosts/", name);
    require_shared_file(kControlKeyFileName, root / "hosts" / name / kControlKeyFileName);
  }
  for (const std::string& name : list_members(root, "operators")) {
    inventory::validate_name("directory in operators/", name);
  }
  if (request.controller_names.empty() || !fs::exists(certificate_path)) {
    return;
  }
  const common::Certificate certificate = common::read_certificate(certificate_path);
  for (const std::string& name : request.controller_names) {
    if (X509_check_ip_asc(certificate.get(), name.c_str(), 0) != 1 &&
        X509_check_host(certificate.get(), name.c_str(), 0, 0, nullptr) != 1) {
      throw common::InputError(fmt::format(
          "--controller-name {} cannot change the existing certificate; remove {} first", name,
          certificate_path.string()));
    }
  }
}

/// Copies the shared file `name` into `directory` unless it is already current.
void copy_shared_file(const fs::path& root, std::string_view name, const fs::path& directory,
                      mode_t mode) {
  const std::string content = common::read_file(root / name);
  if (!fs::exists(directory / name) || common::read_file(directory / name) != content) {
    write_file(directory / name, content, mode);
  }
}

}  // namespace

std::vector<std::string> generate_credentials(const CredentialsRequest& request) {
  validate_names(request);
  const fs::path& root = request.directory;
  fs::create_directories(root);
  const common::FileDescriptor root_descriptor = common::check_descriptor(
      ::open(root.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC), "open " + root.string());
  common::check_system_call(::flock(root_descriptor.get(), LOCK_EX), "lock " + root.string());
  check_existing_files(request);
  const Identity authority = load_or_create_authority(root);
  create_secret(root / kControlKeyFileName);

  std::vector<std::string> created_directories;
  const auto issue_credential = [&](const fs::path& relative_path,
                                    const common::CertificateRequest& contents) {
    const fs::path directory = root / relative_path;
    if (fs::exists(directory / controller::kCertificateFileName)) {
      return;
    }
    fs::create_directories(directory);
    Identity identity = {common::generate_key()};
    identity.certificate = common::issue_certificate(authority, identity.key, contents);
    write_identity(identity, directory / controller::kKeyFileName,
                   directory / controller::kCertificateFileName);
    created_directories.push_back(relative_path.string());
  };
  const auto issue_client = [&](const fs::path& relative_path, const std::string& role,
                                std::string_view uri_prefix, const std::string& name) {
    issue_credential(relative_path, {role, fmt::format("URI:{}{}", uri_prefix, name)});
  };

  std::string server_names =
      fmt::format("DNS:{},DNS:localhost,IP:127.0.0.1", controller::kServerName);
  for (const std::string& name : request.controller_names) {
    server_names += (common::parse_ipv4(name) ? ",IP:" : ",DNS:") + name;
  }
  issue_credential("controller", {.role = "controller", .names = server_names, .is_server = true});
  create_secret(root / "controller" / controller::kDashboardTokenFileName);
  issue_client("operator", "operator", controller::kOperatorUriPrefix, "admin");
  copy_shared_file(root, kCaFileName, root / "controller", kPublicMode);
  if (request.allows_join || fs::exists(root / "controller" / kCaKeyFileName)) {
    copy_shared_file(root, kControlKeyFileName, root / "controller", kSecretMode);
    copy_shared_file(root, kCaKeyFileName, root / "controller", kSecretMode);
  }
  copy_shared_file(root, kCaFileName, root / "operator", kPublicMode);
  const auto update_group = [&](const std::string& role, std::string_view uri_prefix,
                                std::vector<std::string> names) {
    const fs::path group = role + "s";
    fs::create_directories(root / group);
    std::ranges::move(list_members(root, group.string()), std::back_inserter(names));
    for (const std::string& name : names) {
      issue_client(group / name, role, uri_prefix, name);
      copy_shared_file(root, kCaFileName, root / group / name, kPublicMode);
    }
  };
  update_group("operator", controller::kOperatorUriPrefix, request.operator_names);
  update_group("host", controller::kHostUriPrefix, request.host_names);
  for (const std::string& name : list_members(root, "hosts")) {
    copy_shared_file(root, kControlKeyFileName, root / "hosts" / name, kSecretMode);
  }
  common::check_system_call(::syncfs(root_descriptor.get()), "sync " + root.string());
  return created_directories;
}

}  // namespace overlay::ctl
