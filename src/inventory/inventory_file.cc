#include "inventory/inventory_file.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "common/address.h"
#include "common/file.h"
#include "common/toml_reader.h"
#include "inventory/edit.h"
#include "inventory/rule_file.h"
#include "inventory/validation.h"
#include "wire/format.h"

namespace overlay::inventory {
namespace {

using common::TomlReader;

constexpr uint32_t kFileVersion = 1;
/// No export with numeric tags is longer, with at most this many bytes for each entry, address, tag
/// name and unit of measure_rules().
constexpr size_t kMaxFileSize = size_t{1536} << 20;
static_assert(kMaxHostCount * 300 + kMaxNetworkCount * 450 + kMaxVmCount * 800 +
                  kMaxTotalExtraMacCount * 21 + kMaxTotalRuleCount * 90 + kMaxTagNameCount * 80 <=
              kMaxFileSize);
const std::vector<std::string_view> kVerdictNames = {"deny", "allow"};
/// A comment, so that release 0.4.0 reads an export too.
constexpr std::string_view kExportMarker = "# exported at revision ";
constexpr std::string_view kHistorySeparator = " of history ";
/// The exports of release 0.5.0 and earlier have neither line.
constexpr std::string_view kExportOpening = "# exported at full length only with its closing line";
constexpr std::string_view kExportClosing = "# exported at full length: this is the closing line";

/// A file that ends between two lines is still valid TOML, and would remove the missing entries.
void check_export_is_complete(std::string_view text, const std::string& file_name) {
  if (text.find(kExportOpening) != std::string_view::npos &&
      text.rfind(kExportClosing) == std::string_view::npos) {
    throw common::InputError(fmt::format(
        "{}: the export is truncated, because it lacks the line '{}'; if you have removed its last "
        "entries on purpose, append that line",
        file_name, kExportClosing));
  }
}

void read_export_version(std::string_view text, const std::string& file_name,
                         schema::InventorySpec& spec) {
  const size_t marker_index = text.find(kExportMarker);
  if (marker_index == std::string_view::npos) {
    return;
  }
  text.remove_prefix(marker_index + kExportMarker.size());
  const std::pair<absl::string_view, absl::string_view> fields =
      absl::StrSplit(absl::string_view(text.data(), std::min(text.find('\n'), text.size())),
                     std::string(kHistorySeparator));
  uint64_t revision = 0;
  uint64_t history_id = 0;
  if (!absl::SimpleAtoi(fields.first, &revision) ||
      !absl::SimpleHexAtoi(fields.second, &history_id)) {
    throw common::InputError(fmt::format(
        "{}: the line '# exported at' must end in 'revision NUMBER of history ID'", file_name));
  }
  spec.mutable_version()->set_revision(revision);
  spec.mutable_version()->set_history_id(history_id);
}

void read_host(TomlReader& table, schema::Host& host) {
  host.set_name(table.get<std::string>("name"));
  host.set_address(table.get_ipv4("address"));
  host.set_rack(table.get<std::string>("rack", ""));
  host.set_exempt(table.get<bool>("exempt", false));
  host.set_unmanaged(!table.get<bool>("managed", !host.exempt()));
  host.set_reports_ports(table.get<bool>("reports_ports", false));
  host.set_underlay_mtu(table.get_integer<uint32_t>("underlay_mtu", kMinUnderlayMtu, kMaxMtu, 0));
  host.set_vxlan_port(table.get_integer<uint32_t>("vxlan_port", 1, UINT16_MAX, 0));
}

void read_network(TomlReader& table, const TagNames& names, schema::Network& network) {
  network.set_name(table.get<std::string>("name"));
  network.set_vni(table.get_integer<uint32_t>("vni", 1, wire::kManagementVni - 1));
  network.set_default_deny(table.get_choice("default", kVerdictNames, 1) == 0);
  network.set_stateful(table.get<bool>("stateful", false));
  network.set_audit(table.get<bool>("audit", false));
  network.set_omit_tags_to_fit(table.get<bool>("omit_tags_to_fit", false));
  network.set_loss_repair(table.get<bool>("loss_repair", false));
  network.set_is_reported(table.get<bool>("reported", false));
  network.set_accepts_libvirt_tags(table.get<bool>("libvirt_tags", false));
  *network.mutable_default_tags() = read_tags(table, "default_tags", names);
  for (TomlReader& rule_table : table.get_tables("rules")) {
    *network.add_rules() = read_rule(rule_table, names);
  }
}

void read_vm(TomlReader& table, const TagNames& names, schema::VmSpec& spec) {
  schema::Vm& vm = *spec.mutable_vm();
  vm.set_name(table.get<std::string>("name"));
  spec.set_network(table.get<std::string>("network"));
  spec.set_host(table.get<std::string>("host"));
  vm.set_mac(table.get_mac("mac"));
  *vm.mutable_tags() = read_tags(table, "tags", names);
  vm.set_port_type(static_cast<schema::PortType>(table.get_choice("port", kPortTypeNames, 0)));
  vm.set_interface(table.get<std::string>("interface", ""));
  vm.set_guest_mtu(table.get_integer<uint32_t>("mtu", kMinGuestMtu, kMaxMtu, kDefaultGuestMtu));
  vm.set_ip(table.get<std::string>("ip", ""));
  vm.set_rate_limit_mbit(table.get<uint32_t>("rate_limit_mbit", 0));
  vm.set_broadcast_limit_fps(table.get<uint32_t>("broadcast_limit_fps", 0));
  for (const std::string& text : table.get_array<std::string>("extra_macs")) {
    const std::optional<uint64_t> mac = common::parse_mac(text);
    if (!mac) {
      table.fail("extra_macs",
                 fmt::format("'{}' is not a MAC address", absl::CEscape(text.substr(0, 80))));
    }
    vm.add_extra_macs(*mac);
  }
  vm.set_is_gateway(table.get<bool>("is_gateway", false));
  vm.set_is_reported(table.get<bool>("reported", false));
}

/// Appends `key = "value"` unless the value is empty.
void append_string(std::string& text, std::string_view key, const std::string& value) {
  if (value.empty()) {
    return;
  }
  text += fmt::format("{} = \"", key);
  for (const char character : value) {
    const auto code = static_cast<uint8_t>(character);
    const bool needs_escape = code < 0x20 || code == 0x7F || character == '"' || character == '\\';
    text += needs_escape ? fmt::format("\\u{:04X}", code) : std::string(1, character);
  }
  text += "\"\n";
}

/// Appends `key = value` unless the value is 0.
void append_integer(std::string& text, std::string_view key, uint32_t value) {
  text += value != 0 ? fmt::format("{} = {}\n", key, value) : "";
}

void append_host(std::string& text, const schema::Host& host) {
  text += "\n[[host]]\n";
  append_string(text, "name", host.name());
  append_string(text, "address", common::format_ipv4(host.address()));
  append_string(text, "rack", host.rack());
  text += host.unmanaged() ? "managed = false\n" : "";
  text += host.exempt() ? "exempt = true\n" : "";
  text += host.reports_ports() ? "reports_ports = true\n" : "";
  text += host.underlay_mtu() != 0 ? fmt::format("underlay_mtu = {}\n", host.underlay_mtu()) : "";
  text += host.vxlan_port() != 0 ? fmt::format("vxlan_port = {}\n", host.vxlan_port()) : "";
}

void append_network(std::string& text, const schema::Network& network, const TagNames& names) {
  text += "\n[[network]]\n";
  append_string(text, "name", network.name());
  text += fmt::format("vni = {}\n", network.vni());
  text += network.default_deny() ? "default = \"deny\"\n" : "";
  text += network.stateful() ? "stateful = true\n" : "";
  text += network.audit() ? "audit = true\n" : "";
  text += network.omit_tags_to_fit() ? "omit_tags_to_fit = true\n" : "";
  text += network.loss_repair() ? "loss_repair = true\n" : "";
  text += network.is_reported() ? "reported = true\n" : "";
  text += network.accepts_libvirt_tags() ? "libvirt_tags = true\n" : "";
  text += format_tags("default_tags", network.default_tags(), names);
  text += format_rules(network, names);
}

void append_vm(std::string& text, const schema::VmSpec& spec, const TagNames& names) {
  const schema::Vm& vm = spec.vm();
  text += "\n[[vm]]\n";
  append_string(text, "name", vm.name());
  append_string(text, "network", spec.network());
  append_string(text, "host", spec.host());
  append_string(text, "mac", common::format_mac(vm.mac()));
  text += format_tags("tags", vm.tags(), names);
  if (vm.port_type() != schema::PORT_TYPE_VHOST_USER) {
    append_string(text, "port", std::string(kPortTypeNames.at(vm.port_type())));
  }
  append_string(text, "interface", vm.interface());
  if (vm.guest_mtu() != 0 && vm.guest_mtu() != kDefaultGuestMtu) {
    text += fmt::format("mtu = {}\n", vm.guest_mtu());
  }
  append_string(text, "ip", vm.ip());
  append_integer(text, "rate_limit_mbit", vm.rate_limit_mbit());
  append_integer(text, "broadcast_limit_fps", vm.broadcast_limit_fps());
  std::vector<std::string> macs;
  std::ranges::transform(vm.extra_macs(), std::back_inserter(macs), common::format_mac);
  text += macs.empty() ? "" : fmt::format("extra_macs = [\"{}\"]\n", fmt::join(macs, "\", \""));
  text += vm.is_gateway() ? "is_gateway = true\n" : "";
  text += vm.is_reported() ? "reported = true\n" : "";
}

std::string format_entries(const schema::InventorySpec& spec, const TagNames& names) {
  std::string text = fmt::format("version = {}", kFileVersion);
  if (spec.has_version()) {
    text += fmt::format("\n{}{}{}{:016x}\n{}", kExportMarker, spec.version().revision(),
                        kHistorySeparator, spec.version().history_id(), kExportOpening);
  }
  text += "\n" + format_tag_names(spec.tag_names());
  for (const schema::Host& host : spec.hosts()) {
    append_host(text, host);
  }
  for (const schema::Network& network : spec.networks()) {
    append_network(text, network, names);
  }
  for (const schema::VmSpec& vm : spec.vms()) {
    append_vm(text, vm, names);
  }
  if (spec.has_version()) {
    text += fmt::format("{}\n", kExportClosing);
  }
  return text;
}

}  // namespace

std::string InventoryFile::format_location(const std::string& entry) const {
  const auto line = entry_lines.find(entry);
  return line == entry_lines.end() ? file_name : fmt::format("{}:{}", file_name, line->second);
}

InventoryFile parse_inventory_file(const std::filesystem::path& path) {
  try {
    return parse_inventory(common::read_file(path, kMaxFileSize), path.string());
  } catch (const std::system_error& error) {
    throw common::InputError(error.what());
  }
}

InventoryFile parse_inventory(std::string_view text, const std::string& file_name) {
  check_export_is_complete(text, file_name);
  const toml::table document = common::parse_toml(text, file_name);
  TomlReader root(document);
  root.get_integer<uint32_t>("version", kFileVersion, kFileVersion, kFileVersion);

  InventoryFile file = {.file_name = file_name};
  schema::InventoryEdit edit;
  schema::InventorySpec& spec = *edit.mutable_replace();
  const TagNames names = read_tag_names(root);
  *spec.mutable_tag_names() = names.make_list();
  const auto read_entries = [&](std::string_view entry_type, const auto& read_entry) {
    for (TomlReader& element : root.get_tables(entry_type)) {
      TomlReader table = std::move(element);
      if (const toml::node* tags = table.get_raw_table().get("tags"); tags && tags->is_table()) {
        table.fail("tags",
                   fmt::format("the table of tag names must precede the first [[{}]]", entry_type));
      }
      read_entry(table);
      table.reject_unknown_keys();
      const std::string entry = fmt::format("{} {}", entry_type, table.get<std::string>("name"));
      file.entry_lines[entry] = table.get_raw_table().source().begin.line;
    }
  };
  read_entries("host", [&](TomlReader& table) {
    schema::Host& host = *spec.add_hosts();
    read_host(table, host);
    if (!host.unmanaged() && table.get_raw_table().contains("managed")) {
      spec.add_explicitly_managed_hosts(host.name());
    }
  });
  read_entries("network",
               [&](TomlReader& table) { read_network(table, names, *spec.add_networks()); });
  read_entries("vm", [&](TomlReader& table) { read_vm(table, names, *spec.add_vms()); });
  root.reject_unknown_keys();
  read_export_version(text, file_name, spec);

  try {
    plan_change(Inventory(), edit, 1);
  } catch (const RequestError& error) {
    throw common::InputError(
        fmt::format("{}: {}", file.format_location(error.get_entry()), error.what()));
  }
  file.spec = std::move(spec);
  return file;
}

std::string format_inventory(const schema::InventorySpec& spec) {
  std::string text = format_entries(spec, TagNames(spec.tag_names()));
  return text.size() <= kMaxFileSize ? std::move(text) : format_entries(spec, TagNames());
}

}  // namespace overlay::inventory
