#include "adopt/commands.h"

#include <fmt/format.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <systemd/sd-daemon.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "adopt/agent.h"
#include "adopt/daemon_client.h"
#include "adopt/import.h"
#include "adopt/join.h"
#include "adopt/libvirt_hook.h"
#include "adopt/preconditions.h"
#include "adopt/reused_ports.h"
#include "adopt/vxlan_port.h"
#include "common/address.h"
#include "common/file.h"
#include "common/toml_reader.h"
#include "controller/identity.h"
#include "inventory/inventory_file.h"
#include "wire/udp_port.h"

namespace overlay::adopt {
namespace {

void print_output(std::string_view text) {
  common::write_all(STDOUT_FILENO, text, "standard output");
}

ImportOptions parse_import_options(const Arguments& arguments) {
  ImportOptions options{.host_name = arguments.host_name,
                        .address = common::parse_ipv4(arguments.address),
                        .hypervisors = arguments.ports.hypervisors};
  if (!arguments.address.empty() && !options.address) {
    throw common::InputError(fmt::format("--address {}: not an IPv4 address", arguments.address));
  }
  for (const std::string& assignment : arguments.mac_assignments) {
    const size_t separator = assignment.rfind('=');
    const auto mac = common::parse_mac(assignment.substr(separator + 1));
    if (separator == std::string::npos || !mac ||
        !options.mac_by_interface.emplace(assignment.substr(0, separator), *mac).second) {
      throw common::InputError(
          fmt::format("--mac {}: expected INTERFACE=MAC, once for each interface", assignment));
    }
  }
  return options;
}

std::chrono::steady_clock::duration to_duration(double seconds) {
  return std::chrono::duration_cast<std::chrono::steady_clock::duration>(
      std::chrono::duration<double>(seconds));
}

daemon::ControllerConfig make_controller_config(const ctl::ClientOptions& options) {
  ctl::validate_endpoints(options);
  return {options.endpoints, ctl::find_tls_files(options), std::string(controller::kServerName)};
}

Arguments add_daemon_config(Arguments arguments) {
  const toml::table document = common::parse_toml_file(arguments.adoption.paths.config_file);
  common::TomlReader root(document);
  arguments.host_name = root.get<std::string>("name");
  arguments.adoption.paths.runtime_directory =
      root.get_path("runtime_directory", daemon::kDefaultRuntimeDirectory);
  common::TomlReader controller = root.get_table("controller");
  arguments.client.endpoints = controller.get_array<std::string>("endpoints");
  arguments.client.credentials_directory = controller.get_path("certificate_file").parent_path();
  return arguments;
}

/// With --interval and a controller, it returns only once overlayd has the traffic.
void sync_host(const Arguments& arguments, HostSync& file_sync) {
  if (!arguments.inventory_path.empty()) {
    const std::optional<SyncResult> result = file_sync.apply_view(build_host_view(
        inventory::parse_inventory_file(arguments.inventory_path).spec, arguments.host_name));
    if (result && !result->error.empty()) {
      throw std::runtime_error(result->error);
    }
    return;
  }
  // A dry run must not take the stream of the host's agent.
  const bool is_continuous = arguments.interval_seconds && !arguments.is_dry_run;
  Agent agent(arguments.host_name, make_controller_config(arguments.client),
              file_sync.get_options(),
              is_continuous ? schema::AGENT_MODE_CONTINUOUS : schema::AGENT_MODE_SINGLE_RUN);
  if (is_continuous) {
    agent.run_continuously(to_duration(arguments.interval_seconds.value_or(0)),
                           [] { sd_notify(0, "READY=1"); });
  } else {
    agent.run_once(to_duration(arguments.client.timeout_seconds));
  }
}

/// A hand-back changes devices.
void wait_for_device_change(bridge::LinkMonitor& monitor, double timeout_seconds) {
  constexpr auto kMinCheckInterval = std::chrono::milliseconds(100);
  pollfd descriptor = {monitor.get_descriptor(), POLLIN, 0};
  poll(&descriptor, 1, static_cast<int>(timeout_seconds * 1000));
  std::this_thread::sleep_for(kMinCheckInterval);
  monitor.consume_changes();
}

/// Peers drain their Geneve lanes with markers only while the host is managed. Toward an unmanaged
/// host they would hold frames for max_packet_lifetime.
void return_to_legacy(ctl::OperatorClient& client, const std::string& host_name) {
  ctl::api::ChangeRequest request;
  request.mutable_set_stage()->set_stage(schema::STAGE_LEGACY);
  request.mutable_set_stage()->set_is_for_hand_back(true);
  request.mutable_set_stage()->mutable_selector()->add_hosts(host_name);
  client.make_change(request, /*retries_refusal=*/true);
  ctl::api::WaitRequest wait;
  wait.add_confirming_hosts(host_name);
  wait.add_hosts(host_name);
  wait.set_needs_targets(true);
  wait.set_skips_absent_hosts(true);
  client.wait_until(wait);
}

ctl::api::ChangeRequest make_managed_request(const Arguments& arguments, bool is_managed) {
  ctl::api::ChangeRequest request;
  request.mutable_edit()->mutable_set_managed()->set_name(arguments.host_name);
  request.mutable_edit()->mutable_set_managed()->set_value(is_managed);
  return request;
}

ctl::api::ChangeResponse request_precondition(ctl::OperatorClient& client,
                                              const ctl::api::ChangeRequest& request) {
  try {
    return client.make_change(request, /*retries_refusal=*/true);
  } catch (const ctl::CallError& error) {
    if (const grpc::StatusCode code = error.get_status().error_code();
        code == grpc::INVALID_ARGUMENT || code == grpc::PERMISSION_DENIED ||
        code == grpc::FAILED_PRECONDITION || code == grpc::ABORTED) {
      throw RefusalError(fmt::format("the host cannot become managed: {}", error.what()));
    }
    throw;
  }
}

void check_host_manageable(const Arguments& arguments) {
  ctl::api::ChangeRequest request = make_managed_request(arguments, true);
  request.set_is_dry_run(true);
  request.set_checks_permission(!arguments.adoption.is_dry_run);
  ctl::OperatorClient client(arguments.client);
  request_precondition(client, request);
}

void set_fleet_vxlan_port(const Arguments& arguments, uint16_t port) {
  ctl::api::ChangeRequest request;
  request.mutable_edit()->mutable_set_vxlan_port()->set_name(arguments.host_name);
  request.mutable_edit()->mutable_set_vxlan_port()->set_port(port);
  ctl::OperatorClient client(arguments.client);
  request_precondition(client, request);
}

std::set<uint32_t> list_managed_hosts(const Arguments& arguments, bool is_connected) {
  const ctl::api::FleetStatus status = ctl::OperatorClient(arguments.client).get_membership();
  std::set<uint32_t> addresses;
  for (const ctl::api::HostState& host : status.hosts()) {
    if (host.is_managed() && host.is_connected() == is_connected) {
      addresses.insert(common::parse_ipv4(host.address()).value_or(0));
    }
  }
  return addresses;
}

void set_host_managed(const Arguments& arguments, bool is_managed) {
  ctl::OperatorClient client(arguments.client);
  ctl::api::ChangeRequest request = make_managed_request(arguments, is_managed);
  if (!is_managed) {
    // The dry run refuses a fleet above switched, and a host with an unfinished move, before the
    // host's target changes.
    request.set_is_dry_run(true);
    if (client.make_change(request, /*retries_refusal=*/true).is_changed()) {
      return_to_legacy(client, arguments.host_name);
    }
    request.set_is_dry_run(false);
    request.set_is_daemon_stopped(!is_daemon_running(arguments.adoption.paths.runtime_directory));
  }
  if (const auto record =
          is_managed ? bridge::load_adoption_record(arguments.adoption.paths.runtime_directory)
                     : std::nullopt) {
    schema::Adoption& adoption = *request.mutable_edit()->mutable_adoption();
    adoption.mutable_uplink_names()->Assign(record->uplink_names.begin(),
                                            record->uplink_names.end());
    adoption.set_uses_clsact(record->hook_type == bridge::HookType::kClsact);
  }
  ctl::api::WaitRequest wait;
  const ctl::api::ChangeResponse response =
      is_managed ? request_precondition(client, request)
                 : client.make_change(request, /*retries_refusal=*/true);
  for (const std::string& warning : response.warnings()) {
    spdlog::warn("{}", warning);
  }
  wait.set_revision(response.revision());
  wait.set_skips_absent_hosts(true);
  // Peers need this overlayd to learn which of their large frames it has received.
  wait.set_needs_settled_revision(!is_managed);
  wait.add_confirming_hosts(arguments.host_name);
  if (is_managed) {
    // An overlayd that restarts on tables which call it unmanaged keeps no receipts for its peers.
    wait.add_required_hosts(arguments.host_name);
  } else {
    *wait.mutable_hosts() = response.affected_hosts();
  }
  // A peer with older tables learns of an adoption from this host.
  wait.add_hosts(arguments.host_name);
  client.wait_until(wait);
}

/// The kernel has the traffic, so a failure is only a warning.
void report_hand_back(Arguments arguments) {
  constexpr double kMaxTimeoutSeconds = 5;
  arguments.client.timeout_seconds = std::min(arguments.client.timeout_seconds, kMaxTimeoutSeconds);
  ctl::api::ChangeRequest request = make_managed_request(arguments, false);
  request.set_reports_hand_back(true);
  // Another take-over may have followed already.
  request.set_keeps_owner(true);
  try {
    ctl::OperatorClient(arguments.client).make_change(request, /*retries_refusal=*/false);
  } catch (const ctl::CallError& error) {
    spdlog::warn("the host counts as adopted until its agent reports otherwise: {}", error.what());
  }
}

void wait_for_tables(const Arguments& arguments) {
  ctl::api::WaitRequest wait;
  wait.set_revision(0);
  wait.add_hosts(arguments.host_name);
  wait.add_required_hosts(arguments.host_name);
  // This also leaves out the host's agent.
  wait.add_confirming_hosts(arguments.host_name);
  ctl::OperatorClient(arguments.client).wait_until(wait);
}

/// The hosts of a wave would otherwise all call the first replica.
Arguments rotate_endpoints(Arguments arguments) {
  std::vector<std::string>& endpoints = arguments.client.endpoints;
  const size_t first_index =
      std::hash<std::string>()(arguments.host_name) % std::max<size_t>(endpoints.size(), 1);
  std::rotate(endpoints.begin(), endpoints.begin() + static_cast<ptrdiff_t>(first_index),
              endpoints.end());
  return arguments;
}

void run_adoption_command(const Arguments& arguments, decltype(take_over_host) command,
                          std::string_view owner_name) {
  AdoptionOptions options = arguments.adoption;
  options.read_view = [&] {
    return build_host_view(ctl::OperatorClient(arguments.client)
                               .get_host_inventory(arguments.host_name, list_device_vnis()),
                           arguments.host_name);
  };
  const HostView view = options.read_view();
  for (const std::string& text : arguments.ignored_macs) {
    const auto mac = common::parse_mac(text);
    if (!mac) {
      throw common::InputError(fmt::format("--ignore-mac {}: not a MAC address", text));
    }
    options.ignored_macs.insert(*mac);
  }
  options.check_manageable = [&] { check_host_manageable(arguments); };
  options.set_vxlan_port = [&](uint16_t port) { set_fleet_vxlan_port(arguments, port); };
  options.list_echo_hosts = [&] { return list_managed_hosts(arguments, /*is_connected=*/true); };
  options.list_absent_hosts = [&] { return list_managed_hosts(arguments, /*is_connected=*/false); };
  options.wait_for_tables = [&] { wait_for_tables(arguments); };
  options.set_managed = [&](bool is_managed) { set_host_managed(arguments, is_managed); };
  const std::optional<OwnerChangeResult> result = command(view, options);
  const auto [hold_duration, packet_count] = result.value_or(OwnerChangeResult{});
  if (options.is_dry_run && !arguments.is_json) {
    print_output(fmt::format("{} can be adopted\n", arguments.host_name));
  } else if (arguments.is_json) {
    const nlohmann::json output{{"is_changed", result.has_value()},
                                {"hold_us", hold_duration.count()},
                                {"held_packets", packet_count}};
    print_output(output.dump() + "\n");
  } else if (result) {
    print_output(fmt::format("{} forwards for {}; {} packets were held for at most {} us\n",
                             owner_name, arguments.host_name, packet_count, hold_duration.count()));
  } else {
    print_output(fmt::format("{} already forwards for {}\n", owner_name, arguments.host_name));
  }
}

}  // namespace

void run_import(const Arguments& arguments) {
  const ImportOptions options = parse_import_options(arguments);
  schema::InventorySpec spec;
  if (!arguments.inventory_path.empty()) {
    spec = inventory::parse_inventory_file(arguments.inventory_path).spec;
    if (spec.hosts().empty()) {
      throw common::InputError(
          fmt::format("--merge {}: the inventory has no host; did the import before it fail?",
                      arguments.inventory_path));
    }
  }
  Netlink netlink;
  const std::vector<Link> links = netlink.list_links();
  wire::set_vxlan_port(select_vxlan_port({}, links));
  const std::vector<VxlanNetwork> networks = read_vxlan_networks(netlink, links);
  for (const std::string& problem : list_other_port_problems(links)) {
    spdlog::warn("not imported: {}", problem);
  }
  import_host(options, links, networks, spec);
  const std::string text = inventory::format_inventory(spec);
  // Finds the conflicts between hosts, such as one MAC address twice in a network.
  inventory::parse_inventory(text, "the imported inventory");
  warn_of_foreign_entries(plan_fdb_changes(build_host_view(spec, options.host_name), networks));
  print_output(text);
}

void run_join(const Arguments& arguments) {
  join_fleet({.token = arguments.token,
              .host = parse_import_options(arguments),
              .rack = arguments.rack,
              .config_file = std::filesystem::absolute(arguments.adoption.paths.config_file),
              .starts_services = !arguments.skips_services});
}

void run_agent(const Arguments& given_arguments) {
  const Arguments arguments =
      given_arguments.host_name.empty() ? add_daemon_config(given_arguments) : given_arguments;
  constexpr double kDefaultIntervalSeconds = 5;
  const DaemonPaths& paths = arguments.adoption.paths;
  PortWatchOptions port_options = arguments.ports;
  port_options.runtime_directory = paths.runtime_directory;
  Agent agent(arguments.host_name, make_controller_config(arguments.client),
              {.is_forced = arguments.adoption.is_forced, .waits_for_lock = false},
              schema::AGENT_MODE_CONTINUOUS, port_options);
  agent.accept_commands({"--host", arguments.host_name, "--controller",
                         fmt::to_string(fmt::join(arguments.client.endpoints, ",")),
                         "--credentials", arguments.client.credentials_directory,
                         "--runtime-directory", paths.runtime_directory, "--config",
                         paths.config_file});
  // libvirt is ordered after the agent, and must not wait for a controller.
  sd_notify(0, "READY=1");
  agent.run_continuously(to_duration(arguments.interval_seconds.value_or(kDefaultIntervalSeconds)),
                         nullptr);
}

void run_sync(const Arguments& arguments) {
  HostSync file_sync({arguments.adoption.is_forced, arguments.is_dry_run});
  bridge::LinkMonitor link_monitor;
  for (bool was_adopted = false;;) {
    // An adopted host need not have the credentials or the file any more.
    const bool is_adopted = is_daemon_owner();
    if (is_adopted && !was_adopted) {
      spdlog::info("overlayd forwards for {}, so sync changes nothing", arguments.host_name);
      sd_notify(0, "READY=1");
    }
    was_adopted = is_adopted;
    try {
      if (!is_adopted) {
        sync_host(arguments, file_sync);
      }
    } catch (const std::runtime_error& error) {
      if (!arguments.interval_seconds) {
        throw;
      }
      spdlog::error("{}", error.what());
    }
    if (!arguments.interval_seconds) {
      return;
    }
    wait_for_device_change(link_monitor, *arguments.interval_seconds);
  }
}

void run_status(const Arguments& arguments) {
  const std::vector<Link> links = Netlink().list_links();
  const char* owner = is_daemon_owner() ? "overlayd" : "kernel";
  std::vector<std::string> devices;
  for (const Link& link : links) {
    if (find_program(link.ifindex, bridge::kIngressSite) ||
        find_program(link.ifindex, bridge::kEgressSite)) {
      devices.push_back(link.name);
    }
  }
  print_output(arguments.is_json
                   ? nlohmann::json{{"owner", owner}, {"devices", devices}}.dump() + "\n"
                   : fmt::format("owner: {}\ndevices: {}\n", owner, fmt::join(devices, " ")));
}

void run_wait_for_ports(const Arguments& arguments) {
  const std::string domain_xml = common::read_file("/dev/stdin");
  const std::chrono::duration<double> timeout(arguments.client.timeout_seconds);
  if (arguments.hook_operation == "started") {
    wait_for_armed_moves(domain_xml, arguments.ports, timeout);
    return;
  }
  block_reused_ports(arguments.adoption.paths.runtime_directory);
  if (arguments.hook_operation == "start") {
    wait_for_domain_ports(domain_xml, arguments.adoption.paths,
                          load_agent_record(arguments.ports.agent_directory).has_value(), timeout);
  }
}

void run_take_over(const Arguments& arguments) {
  run_adoption_command(rotate_endpoints(arguments), take_over_host, "overlayd");
}

void run_hand_back(const Arguments& arguments) {
  run_adoption_command(rotate_endpoints(arguments), hand_back_host, "the kernel");
  report_hand_back(rotate_endpoints(arguments));
}

}  // namespace overlay::adopt
