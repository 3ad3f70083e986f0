// The controller's command line and configuration file.
#pragma once

#include <CLI/CLI.hpp>

namespace overlay::controller {

struct Options {
  std::string config_file;
  std::string listen_endpoint = "127.0.0.1:7400";
  std::string http_endpoint;
  std::string credentials_directory = "/etc/overlay/controller";
  std::vector<std::string> etcd_endpoints = {"127.0.0.1:2379"};
  std::string etcd_ca_file;
  std::string etcd_certificate_file;
  std::string etcd_key_file;
  bool allows_etcd_plaintext = false;
  std::string etcd_prefix = "/overlay/";
  bool skips_etcd_compaction = false;
  std::string state_directory;
};

void add_options(CLI::App& app, Options& options);
/// Call after parsing. Takes the options that the command line lacks from the configuration file.
/// Throws common::InputError.
void complete_options(const CLI::App& app, Options& options);

}  // namespace overlay::controller
