#include "controller/options.h"

#include "common/address.h"
#include "common/toml_reader.h"

namespace overlay::controller {
namespace {

/// Returns the error, or an empty string.
std::string check_endpoint(const std::string& text) {
  return common::parse_endpoint(text) ? "" : "'" + text + "' is not HOST:PORT";
}

void read_config_file(const CLI::App& app, Options& options) {
  const toml::table document = common::parse_toml_file(options.config_file);
  common::TomlReader file(document);
  const auto is_taken_from_file = [&](const std::string& key) {
    return file.find_node(key) != nullptr && app.count("--" + key) == 0;
  };
  const auto validate_endpoint = [&](const std::string& key, const std::string& text) {
    if (const std::string error = check_endpoint(text); !error.empty()) {
      file.fail(key, error);
    }
  };
  for (const auto& [key, endpoint] :
       {std::pair("listen", &options.listen_endpoint), {"http-listen", &options.http_endpoint}}) {
    if (is_taken_from_file(key)) {
      validate_endpoint(key, *endpoint = file.get<std::string>(key));
    }
  }
  for (const auto& [key, path] : {std::pair("credentials", &options.credentials_directory),
                                  {"state-directory", &options.state_directory},
                                  {"etcd-ca-file", &options.etcd_ca_file},
                                  {"etcd-certificate-file", &options.etcd_certificate_file},
                                  {"etcd-key-file", &options.etcd_key_file}}) {
    if (is_taken_from_file(key)) {
      *path = file.get_path(key);
    }
  }
  for (const auto& [key, flag] : {std::pair("etcd-plaintext", &options.allows_etcd_plaintext),
                                  {"no-etcd-compaction", &options.skips_etcd_compaction}}) {
    if (is_taken_from_file(key)) {
      *flag = file.get<bool>(key);
    }
  }
  if (is_taken_from_file("etcd-prefix")) {
    options.etcd_prefix = file.get<std::string>("etcd-prefix");
  }
  if (is_taken_from_file("etcd")) {
    options.etcd_endpoints = file.get_array<std::string>("etcd");
    if (options.etcd_endpoints.empty()) {
      file.fail("etcd", "'etcd' must list at least one member");
    }
    for (const std::string& endpoint : options.etcd_endpoints) {
      validate_endpoint("etcd", endpoint);
    }
  }
  file.reject_unknown_keys();
}

}  // namespace

void add_options(CLI::App& app, Options& options) {
  const CLI::Validator is_endpoint(check_endpoint, "HOST:PORT");
  app.option_defaults()->always_capture_default();
  app.add_option("--config", options.config_file,
                 "TOML file whose keys are these options without --");
  app.add_option("--listen", options.listen_endpoint, "Host API and operator API")
      ->check(is_endpoint);
  app.add_option("--http-listen", options.http_endpoint,
                 "Dashboard and metrics: HTTP on loopback, HTTPS elsewhere")
      ->check(is_endpoint);
  app.add_option("--credentials", options.credentials_directory,
                 "The controller directory from overlayctl credentials");
  app.add_option("--state-directory", options.state_directory,
                 "Where the replica notes how far it has read, to recognize a restore of etcd")
      ->check(CLI::ExistingDirectory);
  app.add_option("--etcd", options.etcd_endpoints, "etcd members")
      ->delimiter(',')
      ->check(is_endpoint);
  app.add_option("--etcd-ca-file", options.etcd_ca_file, "CA of etcd's certificates");
  app.add_option("--etcd-certificate-file", options.etcd_certificate_file,
                 "Client certificate for etcd");
  app.add_option("--etcd-key-file", options.etcd_key_file, "Client key for etcd");
  app.add_flag("--etcd-plaintext", options.allows_etcd_plaintext,
               "Permit etcd without TLS off loopback");
  app.add_option("--etcd-prefix", options.etcd_prefix, "Prefix of all etcd keys");
  app.add_flag("--no-etcd-compaction", options.skips_etcd_compaction,
               "Leave the compaction of etcd's history to its other users");
}

void complete_options(const CLI::App& app, Options& options) {
  if (!options.config_file.empty()) {
    read_config_file(app, options);
  }
  if (options.etcd_ca_file.empty() != options.etcd_certificate_file.empty() ||
      options.etcd_ca_file.empty() != options.etcd_key_file.empty()) {
    throw common::InputError(
        "set all or none of etcd-ca-file, etcd-certificate-file and etcd-key-file");
  }
}

}  // namespace overlay::controller
