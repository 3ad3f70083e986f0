#include "adopt/join.h"

#include <fmt/format.h>
#include <unistd.h>

#include <climits>

#include "adopt/preconditions.h"
#include "adopt/refusal_error.h"
#include "adopt/ruleset_reader_check.h"
#include "adopt/subprocess.h"
#include "adopt/vxlan_port.h"
#include "common/address.h"
#include "common/certificates.h"
#include "common/file.h"
#include "common/system_error.h"
#include "common/toml_reader.h"
#include "controller/identity.h"
#include "ctl/fleet_client.h"
#include "inventory/validation.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

namespace fs = std::filesystem;
namespace api = schema::v1;

constexpr mode_t kSecretMode = 0600;
/// Any free port serves: the classifier redirects VXLAN to it.
constexpr uint16_t kVxlanReceivePort = 14789;

std::string get_machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  common::check_system_call(gethostname(name.data(), name.size() - 1), "read the host name");
  const std::string text = name.data();
  return text.substr(0, text.find('.'));
}

schema::Host describe_machine(const JoinOptions& options) {
  ImportOptions import_options = options.host;
  if (import_options.host_name.empty()) {
    import_options.host_name = get_machine_name();
  }
  Netlink netlink;
  const std::vector<Link> links = netlink.list_links();
  wire::set_vxlan_port(select_vxlan_port({}, links));
  const std::vector<VxlanNetwork> networks = bridge::find_vxlan_networks(links, {});
  schema::Host host = describe_host(import_options, links, networks);
  host.set_rack(options.rack);
  host.set_vxlan_port(networks.empty() ? 0 : wire::get_vxlan_port());
  try {
    inventory::validate_host(host);
  } catch (const inventory::RequestError& error) {
    throw common::InputError(error.what());
  }
  return host;
}

/// The controller would only end the handshake.
std::shared_ptr<grpc::ChannelCredentials> load_token_credentials(const api::JoinToken& token) {
  const common::Certificate certificate = common::decode_certificate(token.certificate());
  if (X509_cmp_current_time(X509_get0_notAfter(certificate.get())) < 0) {
    throw RefusalError("the token has expired; get another from `overlayctl host token`");
  }
  return grpc::SslCredentials(
      {.pem_root_certs = token.ca_certificates(),
       .pem_private_key = common::format_pem(common::decode_private_key(token.key())),
       .pem_cert_chain = common::format_pem(certificate)});
}

/// A repeated join must present the same key.
common::Key load_or_create_key(const fs::path& path) {
  if (exists(path)) {
    return common::read_key(path);
  }
  common::Key key = common::generate_key();
  common::write_file_atomically(path, common::format_pem(key), kSecretMode);
  return key;
}

std::string format_config(const schema::Host& host, const api::JoinToken& token) {
  return fmt::format(R"(name = "{}"
address = "{}"
control_key_file = "host/control.key"

[uplink]
vxlan_receive_port = {}

[controller]
endpoints = ["{}"]
ca_file = "host/ca.pem"
certificate_file = "host/certificate.pem"
key_file = "host/key.pem"
)",
                     host.name(), common::format_ipv4(host.address()), kVxlanReceivePort,
                     fmt::join(token.endpoints(), "\", \""));
}

void start_services() {
  const fs::path prefix = fs::read_symlink("/proc/self/exe").parent_path().parent_path();
  const ProcessResult result = run_process({prefix / "share/overlay/enable-host"});
  if (!result.is_success) {
    throw std::runtime_error("the host has joined, but its services did not start: " +
                             result.output);
  }
}

}  // namespace

void join_fleet(const JoinOptions& options) {
  const api::JoinToken token =
      ctl::parse_token(options.token == "-" ? common::read_file("/dev/stdin") : options.token);
  const auto credentials = load_token_credentials(token);
  check_ruleset_readers();
  api::JoinRequest request;
  *request.mutable_host() = describe_machine(options);
  const fs::path directory = options.config_file.parent_path() / "host";
  fs::create_directories(directory);
  request.set_public_key(
      common::encode_public_key(load_or_create_key(directory / controller::kKeyFileName)));

  api::JoinResponse response;
  ctl::call_fleet_api({token.endpoints().begin(), token.endpoints().end()}, credentials,
                      [&](api::FleetApi::Stub& stub, grpc::ClientContext& context) {
                        return stub.JoinFleet(&context, request, &response);
                      });
  common::write_file_atomically(directory / controller::kCaFileName, response.ca_certificates());
  common::write_file_atomically(directory / controller::kControlKeyFileName, response.control_key(),
                                kSecretMode);
  common::write_file_atomically(directory / controller::kCertificateFileName,
                                response.certificate());
  if (!exists(options.config_file)) {
    common::write_file_atomically(options.config_file, format_config(request.host(), token));
  }
  if (options.starts_services) {
    start_services();
  }
  fmt::print("{} has joined with the address {}\n", request.host().name(),
             common::format_ipv4(request.host().address()));
}

}  // namespace overlay::adopt
