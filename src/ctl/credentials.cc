#include "ctl/credentials.h"

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "common/address.h"
#include "common/file.h"
#include "common/system_error.h"
#include "common/toml_reader.h"
#include "controller/identity.h"
#include "inventory/validation.h"

namespace overlay::ctl {
namespace {

namespace fs = std::filesystem;
using controller::kCaFileName;

constexpr std::string_view kCaKeyFileName = "ca.key";
constexpr std::string_view kControlKeyFileName = "control.key";
constexpr mode_t kSecretMode = 0600;
constexpr mode_t kPublicMode = 0644;
constexpr int kValidityDays = 3650;
/// Tolerates hosts whose wall clock is behind.
constexpr int kBackdatedDays = 365;

template <auto kFree>
struct Deleter {
  void operator()(auto* pointer) const { kFree(pointer); }
};
using Key = std::unique_ptr<EVP_PKEY, Deleter<EVP_PKEY_free>>;
using Certificate = std::unique_ptr<X509, Deleter<X509_free>>;
using Buffer = std::unique_ptr<BIO, Deleter<BIO_free>>;
using Extensions = std::vector<std::pair<int, std::string>>;

struct Identity {
  Key key;
  Certificate certificate;
};

template <typename Result>
Result check_openssl(Result result, std::string_view operation) {
  if (!result) {
    const char* reason = ERR_reason_error_string(ERR_get_error());
    throw std::runtime_error(
        fmt::format("cannot {}: {}", operation, reason != nullptr ? reason : "unknown error"));
  }
  return result;
}

std::string generate_secret() {
  std::string bytes(32, '\0');
  check_openssl(RAND_bytes(reinterpret_cast<uint8_t*>(bytes.data()), 32) == 1, "generate a secret");
  return absl::BytesToHexString(bytes) + "\n";
}

/// Self-signed if `issuer` is null.
Identity issue_identity(const std::string& common_name, const Extensions& extensions,
                        const Identity* issuer) {
  Identity identity = {Key(check_openssl(EVP_EC_gen("P-256"), "generate a key")),
                       Certificate(check_openssl(X509_new(), "allocate a certificate"))};
  const Identity& signer = issuer != nullptr ? *issuer : identity;
  X509* certificate = identity.certificate.get();
  uint64_t serial_number = 0;
  check_openssl(
      RAND_bytes(reinterpret_cast<uint8_t*>(&serial_number), sizeof(serial_number)) == 1 &&
          X509_set_version(certificate, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(certificate), serial_number) &&
          X509_time_adj_ex(X509_getm_notBefore(certificate), -kBackdatedDays, 0, nullptr) &&
          X509_time_adj_ex(X509_getm_notAfter(certificate), kValidityDays, 0, nullptr) &&
          X509_NAME_add_entry_by_txt(X509_get_subject_name(certificate), "CN", MBSTRING_ASC,
                                     reinterpret_cast<const uint8_t*>(common_name.c_str()), -1, -1,
                                     0) &&
          X509_set_issuer_name(certificate, X509_get_subject_name(signer.certificate.get())) &&
          X509_set_pubkey(certificate, identity.key.get()),
      "fill in a certificate");
  X509V3_CTX context = {};
  X509V3_set_ctx(&context, signer.certificate.get(), certificate, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, Deleter<X509_EXTENSION_free>> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()));
    check_openssl(extension && X509_add_ext(certificate, extension.get(), -1), "add " + value);
  }
  check_openssl(X509_sign(certificate, signer.key.get(), EVP_sha256()), "sign a certificate");
  return identity;
}

/// One syncfs() at the end replaces thousands of fsync() calls.
void write_file(const fs::path& path, const std::string& content, mode_t mode) {
  common::write_file_atomically(path, content, mode, common::Durability::kPageCache);
}

/// The certificate is written last: its presence marks a complete identity.
void write_identity(const Identity& identity, const fs::path& key_path,
                    const fs::path& certificate_path) {
  const auto write_pem = [](const fs::path& path, mode_t mode, const auto& encode) {
    const Buffer buffer(BIO_new(BIO_s_mem()));
    check_openssl(buffer && encode(buffer.get()), "encode " + path.string());
    char* data = nullptr;
    const size_t size = BIO_get_mem_data(buffer.get(), &data);
    write_file(path, std::string(data, size), mode);
  };
  write_pem(key_path, kSecretMode, [&](BIO* buffer) {
    return PEM_write_bio_PrivateKey(buffer, identity.key.get(), nullptr, nullptr, 0, nullptr,
                                    nullptr);
  });
  write_pem(certificate_path, kPublicMode,
            [&](BIO* buffer) { return PEM_write_bio_X509(buffer, identity.certificate.get()); });
}

template <typename Object>
Object* read_pem(const fs::path& path, Object* (*decode)(BIO*, Object**, pem_password_cb*, void*)) {
  const std::string text = common::read_file(path);
  const Buffer buffer(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())));
  return check_openssl(decode(buffer.get(), nullptr, nullptr, nullptr), "decode " + path.string());
}

Identity load_or_create_authority(const fs::path& directory) {
  if (fs::exists(directory / kCaFileName)) {
    Identity authority = {Key(read_pem(directory / kCaKeyFileName, PEM_read_bio_PrivateKey)),
                          Certificate(read_pem(directory / kCaFileName, PEM_read_bio_X509))};
    check_openssl(X509_check_private_key(authority.certificate.get(), authority.key.get()),
                  "match ca.key with the first certificate in ca.pem");
    return authority;
  }
  // A distinct subject lets two authorities share one ca.pem during a rotation.
  Identity authority = issue_identity("Overlay authority " + generate_secret().substr(0, 16),
                                      {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign"},
                                       {NID_subject_key_identifier, "hash"}},
                                      nullptr);
  write_identity(authority, directory / kCaKeyFileName, directory / kCaFileName);
  return authority;
}

void create_secret(const fs::path& path) {
  if (!fs::exists(path)) {
    write_file(path, generate_secret(), kSecretMode);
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
  const Certificate certificate(read_pem(certificate_path, PEM_read_bio_X509));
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
  const auto issue_credential = [&](const fs::path& relative_path, const std::string& role,
                                    const std::string& usage, const std::string& names) {
    const fs::path directory = root / relative_path;
    if (fs::exists(directory / controller::kCertificateFileName)) {
      return;
    }
    fs::create_directories(directory);
    write_identity(issue_identity("Overlay " + role,
                                  {{NID_basic_constraints, "critical,CA:FALSE"},
                                   {NID_key_usage, "critical,digitalSignature"},
                                   {NID_authority_key_identifier, "keyid"},
                                   {NID_ext_key_usage, usage},
                                   {NID_subject_alt_name, names}},
                                  &authority),
                   directory / controller::kKeyFileName,
                   directory / controller::kCertificateFileName);
    created_directories.push_back(relative_path.string());
  };
  const auto issue_client = [&](const fs::path& relative_path, const std::string& role,
                                std::string_view uri_prefix, const std::string& name) {
    issue_credential(relative_path, role, "clientAuth", fmt::format("URI:{}{}", uri_prefix, name));
  };

  std::string server_names =
      fmt::format("DNS:{},DNS:localhost,IP:127.0.0.1", controller::kServerName);
  for (const std::string& name : request.controller_names) {
    server_names += (common::parse_ipv4(name) ? ",IP:" : ",DNS:") + name;
  }
  issue_credential("controller", "controller", "serverAuth", server_names);
  create_secret(root / "controller" / controller::kDashboardTokenFileName);
  issue_client("operator", "operator", controller::kOperatorUriPrefix, "admin");
  copy_shared_file(root, kCaFileName, root / "controller", kPublicMode);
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
