// The commands that read or edit the inventory.
#include <absl/strings/ascii.h>

#include <nlohmann/json.hpp>

#include "common/address.h"
#include "common/file.h"
#include "common/toml_reader.h"
#include "ctl/command_context.h"
#include "ctl/credentials.h"
#include "ctl/fleet_commands.h"
#include "ctl/rule_commands.h"
#include "inventory/inventory_file.h"
#include "inventory/validation.h"

namespace overlay::ctl {
namespace {

using common::InputError;
using Json = nlohmann::ordered_json;

constexpr const char* kForceHelp = "Move VMs although their old or new host is absent";

/// The values of all inventory commands. One invocation runs one command.
struct Arguments {
  std::string file;
  std::string name;
  std::vector<std::string> names;
  std::string address;
  std::string rack;
  bool is_unmanaged = false;
  std::optional<bool> is_exempt;
  std::optional<bool> reports_ports;
  std::vector<std::string> default_tags;
  std::optional<bool> accepts_libvirt_tags;
  uint32_t underlay_mtu = 0;
  uint16_t vxlan_port = 0;
  uint32_t vni = 0;
  std::string default_verdict;
  std::vector<std::string> rules;
  std::optional<bool> is_stateful;
  std::optional<bool> is_audited;
  std::optional<bool> omits_tags_to_fit;
  std::optional<bool> has_loss_repair;
  bool with_vms = false;
  std::string network;
  std::string host;
  std::string mac;
  std::vector<std::string> tags;
  std::string port_type = "vhost-user";
  std::string interface;
  uint32_t guest_mtu = inventory::kDefaultGuestMtu;
  std::string ip;
  std::optional<uint32_t> rate_limit_mbit;
  std::optional<uint32_t> broadcast_limit_fps;
  std::vector<std::string> extra_macs;
  std::optional<bool> is_gateway;
  bool is_cold = false;
  bool forces_moves = false;
  bool is_daemon_stopped = false;
  bool allows_empty = false;
  bool allows_stale = false;
  CredentialsRequest credentials;
};

template <typename Value>
Value require_value(const std::optional<Value>& value, const std::string& text,
                    std::string_view expected) {
  if (!value) {
    throw InputError(fmt::format("'{}' is not {}", text, expected));
  }
  return *value;
}

schema::InventoryEdit::SetVmOptions::MacList parse_macs(const std::vector<std::string>& texts) {
  schema::InventoryEdit::SetVmOptions::MacList list;
  for (const std::string& text : texts) {
    if (texts.size() > 1 || absl::AsciiStrToLower(text) != "none") {
      list.add_macs(require_value(common::parse_mac(text), text, "a MAC address"));
    }
  }
  return list;
}

/// CLI::App::add_flag() would give `value` a value even without the flag.
void add_optional_flag(CLI::App& command, const std::string& name, std::optional<bool>& value,
                       const std::string& description) {
  command.add_flag_function(
      name, [&value](int64_t count) { value = count > 0; }, description);
}

/// A failed export leaves an empty file.
inventory::InventoryFile read_inventory(const Arguments& arguments) {
  inventory::InventoryFile file = inventory::parse_inventory_file(arguments.file);
  if (file.spec.hosts().empty() && !arguments.allows_empty) {
    throw InputError(fmt::format(
        "{} lists no host and would remove the whole fleet; pass apply --allow-empty to do so",
        arguments.file));
  }
  return file;
}

/// The same keys as in the TOML form.
Json convert_inventory(const std::string& text) {
  std::ostringstream json;
  json << toml::json_formatter(common::parse_toml(text, "export"));
  return Json::parse(json.str());
}

void print_output(const CommandContext& context, const Json& json, const std::string& text) {
  common::write_all(STDOUT_FILENO, context.is_json() ? json.dump() + "\n" : text,
                    "standard output");
}

void fill_managed_request(const Arguments& arguments, bool is_managed,
                          api::ChangeRequest& request) {
  inventory::validate_name("host", arguments.name);
  request.mutable_edit()->mutable_set_managed()->set_name(arguments.name);
  request.mutable_edit()->mutable_set_managed()->set_value(is_managed);
  request.set_is_daemon_stopped(arguments.is_daemon_stopped);
  request.set_keeps_owner(true);
}

class InventoryCommands {
 public:
  InventoryCommands(CommandContext& context, std::shared_ptr<Arguments> arguments)
      : context_(context), arguments_(std::move(arguments)) {}

  void add_file_commands(CLI::App& app) {
    CLI::App& apply = context_.add_change_command(
        app, "apply", "Make the inventory equal to a file, all or nothing",
        [&context = context_, arguments = arguments_](api::ChangeRequest& request) {
          inventory::InventoryFile file = read_inventory(*arguments);
          *request.mutable_edit()->mutable_replace() = std::move(file.spec);
          request.mutable_edit()->set_forces_moves(arguments->forces_moves);
          context.locate_entry =
              std::bind_front(&inventory::InventoryFile::format_location, std::move(file));
        });
    apply.add_option("file", arguments_->file, "Inventory file")->required();
    apply.add_flag("--force", arguments_->forces_moves, kForceHelp);
    apply.add_flag("--allow-empty", arguments_->allows_empty, "Accept a file without hosts");

    context_
        .add_command(app, "check", "Validate an inventory file",
                     [&context = context_, arguments = arguments_] {
                       const auto spec = read_inventory(*arguments).spec;
                       print_output(
                           context,
                           {{"host_count", spec.hosts_size()},
                            {"network_count", spec.networks_size()},
                            {"vm_count", spec.vms_size()}},
                           fmt::format("valid; hosts: {}, networks: {}, VMs: {}\n",
                                       spec.hosts_size(), spec.networks_size(), spec.vms_size()));
                     })
        .add_option("file", arguments_->file, "Inventory file")
        ->required();

    context_
        .add_command(app, "export", "Print the inventory",
                     [&context = context_, arguments = arguments_] {
                       const std::string text = inventory::format_inventory(
                           context.get_client().get_inventory(arguments->allows_stale));
                       print_output(context, context.is_json() ? convert_inventory(text) : Json(),
                                    text);
                     })
        .add_flag("--stale", arguments_->allows_stale, "Also print a restored, outdated inventory");
  }

  void add_credentials_command(CLI::App& app) {
    CLI::App& command = context_.add_command(
        app, "credentials", "Create the missing credentials of a fleet",
        [&context = context_, arguments = arguments_] {
          CredentialsRequest& request = arguments->credentials;
          request.directory = arguments->name;
          if (!arguments->file.empty()) {
            const inventory::InventoryFile file = inventory::parse_inventory_file(arguments->file);
            for (const schema::Host& host : file.spec.hosts()) {
              request.host_names.push_back(host.name());
            }
          }
          const std::vector<std::string> created = generate_credentials(request);
          print_output(
              context, {{"created", created}},
              fmt::format("created {} credentials in {}\n", created.size(), arguments->name));
        });
    CredentialsRequest& request = arguments_->credentials;
    command.add_option("directory", arguments_->name, "Output directory")->required();
    command.add_option("--inventory", arguments_->file, "Issue one for each host in this file");
    add_list_option(command, "--host", request.host_names, "Issue one for each of these hosts");
    add_list_option(command, "--operator", request.operator_names, "Operators other than admin");
    add_list_option(command, "--controller-name", request.controller_names,
                    "Further DNS names or IPv4 addresses of the controllers");
    command.add_flag("--allow-join", request.allows_join,
                     "Give the controllers the keys with which they admit hosts that have a token");
  }

  void add_host_commands(CLI::App& app) {
    CLI::App& group = CommandContext::add_group(app, "host", "Edit one host");
    CLI::App& add =
        add_edit(group, "add", "Add a host", [](const Arguments& arguments, auto& edit) {
          schema::Host& host = *edit.mutable_add()->add_hosts();
          host.set_name(arguments.name);
          host.set_address(require_value(common::parse_ipv4(arguments.address), arguments.address,
                                         "an IPv4 address"));
          host.set_rack(arguments.rack);
          host.set_unmanaged(arguments.is_unmanaged || arguments.is_exempt.value_or(false));
          host.set_exempt(arguments.is_exempt.value_or(false));
          host.set_reports_ports(arguments.reports_ports.value_or(false));
          host.set_underlay_mtu(arguments.underlay_mtu);
          host.set_vxlan_port(arguments.vxlan_port);
        });
    add.add_option("--address", arguments_->address, "Underlay IPv4 address")->required();
    add.add_option("--rack", arguments_->rack, "Rack name");
    add.add_flag("--unmanaged", arguments_->is_unmanaged, "A host without overlayd");
    const std::string exempt_help = "An unmanaged host that keeps the old format for good";
    add_optional_flag(add, "--exempt", arguments_->is_exempt, exempt_help);
    const std::string reports_help =
        "The inventory follows the ports that the host's agent reports";
    add_optional_flag(add, "--reports-ports", arguments_->reports_ports, reports_help);
    add.add_option("--underlay-mtu", arguments_->underlay_mtu, "MTU toward an unmanaged host");
    add.add_option("--vxlan-port", arguments_->vxlan_port, "UDP port of the whole fleet's VXLAN");

    add_token_commands(group, context_);
    add_edit(group, "remove", "Remove a host that has no VMs",
             [](const Arguments& arguments, auto& edit) {
               edit.mutable_remove_hosts()->add_names(arguments.name);
             });
    CLI::App& set = add_edit(group, "set", "Change a host's setting", fill_host_setting);
    set.add_option("--exempt", arguments_->is_exempt, exempt_help);
    set.add_option("--reports-ports", arguments_->reports_ports, reports_help);
    context_
        .add_change_command(group, "manage", "Mark a host as running overlayd",
                            [arguments = arguments_](api::ChangeRequest& request) {
                              fill_managed_request(*arguments, true, request);
                            })
        .add_option("name", arguments_->name, "Name of the host")
        ->required();
    CLI::App& unmanage =
        context_.add_change_command(group, "unmanage", "Mark a host as running without overlayd",
                                    [arguments = arguments_](api::ChangeRequest& request) {
                                      fill_managed_request(*arguments, false, request);
                                    });
    unmanage.add_option("name", arguments_->name, "Name of the host")->required();
    unmanage.add_flag("--force", arguments_->is_daemon_stopped,
                      "The host is absent because no overlayd runs on it");

    context_
        .add_change_command(app, "evict", "Remove hosts and their VMs, so that they block nothing",
                            [arguments = arguments_](api::ChangeRequest& request) {
                              auto& removal = *request.mutable_edit()->mutable_remove_hosts();
                              removal.mutable_names()->Assign(arguments->names.begin(),
                                                              arguments->names.end());
                              removal.set_with_vms(true);
                            })
        .add_option("names", arguments_->names, "Hosts")
        ->delimiter(',')
        ->required();
  }

  void add_network_commands(CLI::App& app) {
    CLI::App& group = CommandContext::add_group(app, "network", "Edit one network");
    CLI::App& add = add_edit(
        group, "add", "Add a network",
        [&context = context_](const Arguments& arguments, auto& edit) {
          schema::Network& network = *edit.mutable_add()->add_networks();
          network.set_name(arguments.name);
          network.set_vni(arguments.vni);
          network.set_default_deny(arguments.default_verdict == "deny");
          network.set_omit_tags_to_fit(arguments.omits_tags_to_fit.value_or(false));
          network.set_loss_repair(arguments.has_loss_repair.value_or(false));
          network.set_stateful(arguments.is_stateful.value_or(false));
          network.set_audit(arguments.is_audited.value_or(false));
          RuleParser parser(context);
          *network.mutable_rules() = parser.parse_rules(arguments.rules).rules();
          *network.mutable_default_tags() = parser.parse_tags(arguments.default_tags).tags();
          network.set_accepts_libvirt_tags(arguments.accepts_libvirt_tags.value_or(false));
        });
    add.add_option("--vni", arguments_->vni, "Virtual network identifier")->required();
    add_policy_options(add);
    const std::string omit_help = "Send a frame without its tags if it fits only that way";
    add_optional_flag(add, "--omit-tags-to-fit", arguments_->omits_tags_to_fit, omit_help);
    const std::string repair_help = "In Geneve, send again the frames that the underlay drops";
    add_optional_flag(add, "--loss-repair", arguments_->has_loss_repair, repair_help);
    const std::string stateful_help =
        "Admit replies, related ICMP errors, ARP, neighbor discovery and DHCP";
    add_optional_flag(add, "--stateful", arguments_->is_stateful, stateful_help);
    const std::string audit_help = "Count and log what the rules deny, but deliver it";
    add_optional_flag(add, "--audit", arguments_->is_audited, audit_help);

    CLI::App& set = add_edit(group, "set", "Change a network's setting",
                             std::bind_front(fill_network_setting, std::ref(context_)));
    set.add_option("--stateful", arguments_->is_stateful, stateful_help);
    set.add_option("--audit", arguments_->is_audited, audit_help);
    set.add_option("--omit-tags-to-fit", arguments_->omits_tags_to_fit, omit_help);
    set.add_option("--loss-repair", arguments_->has_loss_repair, repair_help);
    add_policy_options(set);
    add_edit(group, "remove", "Remove a network and quarantine its VNI",
             [](const Arguments& arguments, auto& edit) {
               edit.mutable_remove_network()->set_name(arguments.name);
               edit.mutable_remove_network()->set_with_vms(arguments.with_vms);
             })
        .add_flag("--with-vms", arguments_->with_vms, "Remove its VMs too");
  }

  void add_vm_commands(CLI::App& app) {
    CLI::App& group = CommandContext::add_group(app, "vm", "Edit one VM");
    CLI::App& add = add_edit(
        group, "add", "Add a VM", [&context = context_](const Arguments& arguments, auto& edit) {
          schema::VmSpec& spec = *edit.mutable_add()->add_vms();
          spec.set_network(arguments.network);
          spec.set_host(arguments.host);
          schema::Vm& vm = *spec.mutable_vm();
          vm.set_name(arguments.name);
          vm.set_mac(
              require_value(common::parse_mac(arguments.mac), arguments.mac, "a MAC address"));
          *vm.mutable_tags() = RuleParser(context).parse_tags(arguments.tags).tags();
          vm.set_port_type(static_cast<schema::PortType>(
              std::ranges::find(inventory::kPortTypeNames, arguments.port_type) -
              inventory::kPortTypeNames.begin()));
          vm.set_interface(arguments.interface);
          vm.set_guest_mtu(arguments.guest_mtu);
          vm.set_ip(arguments.ip);
          vm.set_rate_limit_mbit(arguments.rate_limit_mbit.value_or(0));
          vm.set_broadcast_limit_fps(arguments.broadcast_limit_fps.value_or(0));
          *vm.mutable_extra_macs() = parse_macs(arguments.extra_macs).macs();
          vm.set_is_gateway(arguments.is_gateway.value_or(false));
        });
    add.add_option("--network", arguments_->network, "Network name")->required();
    add.add_option("--host", arguments_->host, "Host name")->required();
    add.add_option("--mac", arguments_->mac, "MAC address")->required();
    add_list_option(add, "--tags", arguments_->tags, "At most 15 tags, as names or numbers");
    add.add_option("--port", arguments_->port_type, "Port type")
        ->transform(CLI::IsMember(std::vector<std::string>(inventory::kPortTypeNames.begin(),
                                                           inventory::kPortTypeNames.end()),
                                  CLI::ignore_case));
    add.add_option("--interface", arguments_->interface, "Device of a tap or adopted port");
    add.add_option("--mtu", arguments_->guest_mtu, "The guest's MTU")->capture_default_str();
    add.add_option("--ip", arguments_->ip, "The guest's IP address, for trace");
    add_vm_options(add);

    add_vm_options(add_edit(group, "set", "Change a VM's settings", fill_vm_options));

    add_edit(group, "set-tags", "Replace a VM's tags",
             [&context = context_](const Arguments& arguments, auto& edit) {
               edit.mutable_set_tags()->set_name(arguments.name);
               *edit.mutable_set_tags()->mutable_tags() =
                   RuleParser(context).parse_tags(arguments.tags).tags();
             })
        .add_option("tags", arguments_->tags, "At most 15 tags, as names or numbers")
        ->delimiter(',');
    CLI::App& move = add_edit(group, "move", "Authorize a VM's move to another host",
                              [](const Arguments& arguments, auto& edit) {
                                edit.mutable_move_vm()->set_name(arguments.name);
                                edit.mutable_move_vm()->set_host(arguments.host);
                                edit.mutable_move_vm()->set_is_cold(arguments.is_cold);
                                edit.mutable_move_vm()->set_interface(arguments.interface);
                                edit.set_forces_moves(arguments.forces_moves);
                              });
    move.add_option("host", arguments_->host, "The new host")->required();
    move.add_flag("--force", arguments_->forces_moves, kForceHelp);
    move.add_option("--interface", arguments_->interface, "Device of the port on the new host");
    move.add_flag("--cold", arguments_->is_cold, "Relocate a stopped VM in one step");
    add_edit(group, "remove", "Remove a VM",
             [](const Arguments& arguments, auto& edit) { edit.set_remove_vm(arguments.name); });
  }

 private:
  void add_policy_options(CLI::App& command) {
    command.add_option("--default", arguments_->default_verdict, "Verdict if no rule matches")
        ->transform(CLI::IsMember({"allow", "deny"}, CLI::ignore_case));
    add_list_option(command, "--rule", arguments_->rules,
                    "All rules, each allow|deny:SOURCE_TAG:DESTINATION_TAG[:PROTOCOL[:PORT]], "
                    "where a tag may be 'any'; or 'none'");
    add_list_option(command, "--default-tags", arguments_->default_tags,
                    "The tags of a reported VM that has none of its own, or 'none'");
    command.add_option("--libvirt-tags", arguments_->accepts_libvirt_tags,
                       "true: a reported VM gets the tags in its libvirt domain's metadata");
  }

  static void fill_host_setting(const Arguments& arguments, schema::InventoryEdit& edit) {
    if (arguments.is_exempt.has_value() == arguments.reports_ports.has_value()) {
      throw InputError("host set needs either --exempt or --reports-ports");
    }
    auto& flag =
        arguments.is_exempt ? *edit.mutable_set_exempt() : *edit.mutable_set_reports_ports();
    flag.set_name(arguments.name);
    flag.set_value(arguments.is_exempt.value_or(false) || arguments.reports_ports.value_or(false));
  }

  static void fill_network_setting(CommandContext& context, const Arguments& arguments,
                                   schema::InventoryEdit& edit) {
    const std::array is_given = {
        !arguments.rules.empty() || !arguments.default_verdict.empty() ||
            !arguments.default_tags.empty() || arguments.accepts_libvirt_tags.has_value() ||
            arguments.is_stateful.has_value() || arguments.is_audited.has_value(),
        arguments.omits_tags_to_fit.has_value(), arguments.has_loss_repair.has_value()};
    if (std::ranges::count(is_given, true) != 1) {
      throw InputError(
          "network set needs either any of --rule, --default, --stateful, --audit, --default-tags "
          "and --libvirt-tags, or --omit-tags-to-fit, or --loss-repair");
    }
    if (!is_given[0]) {
      auto& flag = arguments.has_loss_repair ? *edit.mutable_set_loss_repair()
                                             : *edit.mutable_set_omit_tags_to_fit();
      flag.set_name(arguments.name);
      flag.set_value(arguments.has_loss_repair.value_or(false) ||
                     arguments.omits_tags_to_fit.value_or(false));
      return;
    }
    schema::InventoryEdit::SetPolicy& policy = *edit.mutable_set_policy();
    policy.set_name(arguments.name);
    RuleParser parser(context);
    if (arguments.is_stateful) {
      policy.set_stateful(*arguments.is_stateful);
    }
    if (arguments.is_audited) {
      policy.set_audit(*arguments.is_audited);
    }
    if (!arguments.rules.empty()) {
      *policy.mutable_rules() = parser.parse_rules(arguments.rules);
    }
    if (!arguments.default_verdict.empty()) {
      policy.set_default_deny(arguments.default_verdict == "deny");
    }
    if (!arguments.default_tags.empty()) {
      *policy.mutable_default_tags() = parser.parse_tags(arguments.default_tags);
    }
    if (arguments.accepts_libvirt_tags) {
      policy.set_accepts_libvirt_tags(*arguments.accepts_libvirt_tags);
    }
  }

  void add_vm_options(CLI::App& command) {
    command.add_option("--rate-limit-mbit", arguments_->rate_limit_mbit,
                       "Most Mbit/s that the guest may send; 0 for no limit");
    command.add_option("--broadcast-limit-fps", arguments_->broadcast_limit_fps,
                       "Most broadcast and multicast frames a second; 0 for no limit");
    add_list_option(command, "--extra-macs", arguments_->extra_macs,
                    "Further MAC addresses of the guest, or 'none'");
    command.add_option("--gateway", arguments_->is_gateway,
                       "true: the VM stands for every address that no VM of its network has");
  }

  static void fill_vm_options(const Arguments& arguments, schema::InventoryEdit& edit) {
    schema::InventoryEdit::SetVmOptions& options = *edit.mutable_set_vm_options();
    if (arguments.rate_limit_mbit) {
      options.set_rate_limit_mbit(*arguments.rate_limit_mbit);
    }
    if (arguments.broadcast_limit_fps) {
      options.set_broadcast_limit_fps(*arguments.broadcast_limit_fps);
    }
    if (!arguments.extra_macs.empty()) {
      *options.mutable_extra_macs() = parse_macs(arguments.extra_macs);
    }
    if (arguments.is_gateway) {
      options.set_is_gateway(*arguments.is_gateway);
    }
    if (options.ByteSizeLong() == 0) {
      throw InputError("vm set needs an option that names the setting to change");
    }
    options.set_name(arguments.name);
  }

  /// Adds a command whose first argument is the name of the entry.
  CLI::App& add_edit(CLI::App& group, const std::string& name, const std::string& description,
                     std::function<void(const Arguments&, schema::InventoryEdit&)> fill_edit) {
    CLI::App& command =
        context_.add_change_command(group, name, description,
                                    [arguments = arguments_, fill_edit = std::move(fill_edit),
                                     entry_type = group.get_name()](api::ChangeRequest& request) {
                                      inventory::validate_name(entry_type, arguments->name);
                                      fill_edit(*arguments, *request.mutable_edit());
                                    });
    command.add_option("name", arguments_->name, "Name of the " + group.get_name())->required();
    return command;
  }

  CommandContext& context_;
  const std::shared_ptr<Arguments> arguments_;
};

}  // namespace

void add_inventory_commands(CLI::App& app, CommandContext& context) {
  InventoryCommands commands(context, std::make_shared<Arguments>());
  commands.add_credentials_command(app);
  commands.add_file_commands(app);
  commands.add_host_commands(app);
  commands.add_network_commands(app);
  commands.add_vm_commands(app);
  add_rule_commands(app, context);
  add_tag_commands(app, context);
}

}  // namespace overlay::ctl
