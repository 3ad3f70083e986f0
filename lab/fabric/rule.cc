#include "lab/fabric/rule.h"

#include <algorithm>

#include "lab/fabric/clock.h"
#include "lab/fabric/json_reader.h"

namespace overlay::fabric {
namespace {

using Names = std::vector<std::string>;
constexpr std::array<std::string_view, 2> kFormatNames = {wire::kFormatInfo[0].name,
                                                          wire::kFormatInfo[1].name};
constexpr std::array<std::string_view, 2> kIcmpErrorNames = {"port_unreachable", "too_big"};

size_t find_name_index(const JsonReader& reader, const std::string& key, const std::string& name,
                       std::span<const std::string_view> known_names) {
  const auto position = std::ranges::find(known_names, name);
  if (position == known_names.end()) {
    reader.throw_invalid(
        key, fmt::format("has \"{}\", expected one of {}", name, fmt::join(known_names, ", ")));
  }
  return position - known_names.begin();
}

template <size_t Size>
std::optional<std::bitset<Size>> find_name_set(
    JsonReader& reader, const std::string& key,
    const std::array<std::string_view, Size>& known_names) {
  const auto names = reader.find<Names>(key);
  if (!names) {
    return std::nullopt;
  }
  std::bitset<Size> set;
  for (const std::string& name : *names) {
    set.set(find_name_index(reader, key, name, known_names));
  }
  return set;
}

std::vector<bool> read_endpoint_set(JsonReader& reader, const std::string& key,
                                    const Config& config) {
  const auto names = reader.find<Names>(key);
  std::vector<bool> set(config.endpoints.size(), !names);
  for (const std::string& name : names.value_or(Names())) {
    const auto entry = config.endpoints_by_name.find(name);
    if (entry == config.endpoints_by_name.end()) {
      reader.throw_invalid(key, fmt::format("has the unknown endpoint \"{}\"", name));
    }
    set[entry->second] = true;
  }
  return set;
}

constexpr uint64_t to_bit(PacketClass packet_class) { return 1U << static_cast<int>(packet_class); }
constexpr uint64_t kTunnelClasses = to_bit(PacketClass::kTenant) | to_bit(PacketClass::kControl);
constexpr uint64_t kAllBits = ~uint64_t{0};

RuleMatch parse_match(const nlohmann::json& object, const Config& config) {
  JsonReader reader(object, "rule.match");
  RuleMatch match{
      .formats = kAllBits, .paths = kAllBits, .messages = kAllBits, .ecn_codepoints = kAllBits};
  match.sources = read_endpoint_set(reader, "sources", config);
  match.destinations = read_endpoint_set(reader, "destinations", config);
  match.is_bidirectional = reader.find<bool>("both_directions").value_or(false);
  match.classes =
      find_name_set(reader, "classes", kPacketClassNames).value_or(~to_bit(PacketClass::kArp));
  if (const auto name = reader.find<std::string>("format")) {
    match.formats.reset().set(find_name_index(reader, "format", *name, kFormatNames));
    match.classes &= kTunnelClasses;
  }
  if (const auto indexes = reader.find<std::vector<size_t>>("paths")) {
    match.paths.reset();
    for (const size_t index : *indexes) {
      if (index >= config.paths.size()) {
        reader.throw_invalid("paths", fmt::format("has index {}, but the path count is {}", index,
                                                  config.paths.size()));
      }
      match.paths.set(index);
    }
    match.classes &= kTunnelClasses;
  }
  if (const auto messages = find_name_set(reader, "messages", kMessageNames)) {
    match.messages = *messages;
    match.classes &= to_bit(PacketClass::kControl);
  }
  if (const auto codepoints = find_name_set(reader, "ecn", traffic::kEcnNames)) {
    match.ecn_codepoints = *codepoints;
    match.classes &= kTunnelClasses;
  }
  match.requires_format_switch = reader.find<bool>("is_format_switch").value_or(false);
  match.probability = reader.find_number("probability", 0, 1).value_or(1);
  match.skip_count = reader.find_number("skip_count", 0, 1e15).value_or(0);
  const auto limit = reader.find_number("limit", 1, 1e15);
  match.limit = limit ? static_cast<uint64_t>(*limit) : kAllBits;
  reader.reject_unknown_keys();
  return match;
}

RuleEffect parse_effect(const nlohmann::json& object) {
  JsonReader reader(object, "rule.effect");
  RuleEffect effect;
  effect.drops = reader.find<bool>("drop").value_or(false);
  effect.rejects = reader.find<bool>("reject").value_or(false);
  effect.duplicates = reader.find<bool>("duplicate").value_or(false);
  effect.forges = reader.find<bool>("forge").value_or(false);
  effect.notifies = reader.find<bool>("notify").value_or(false);
  effect.delay_ns = reader.find_duration_ns("delay_us", kMicrosecond);
  effect.extra_delay_ns = reader.find_duration_ns("extra_delay_us", kMicrosecond).value_or(0);
  effect.mtu = reader.find_number("mtu", kMinMtu, kMaxMtu);
  effect.sends_icmp = reader.find<bool>("icmp");
  effect.replay_delay_ns = reader.find_duration_ns("replay_after_ms", kMillisecond);
  if (const auto name = reader.find<std::string>("forge_icmp")) {
    effect.forged_icmp =
        static_cast<IcmpError>(find_name_index(reader, "forge_icmp", *name, kIcmpErrorNames));
  }
  if (const auto name = reader.find<std::string>("set_ecn")) {
    effect.ecn =
        static_cast<wire::Ecn>(find_name_index(reader, "set_ecn", *name, traffic::kEcnNames));
  }
  reader.reject_unknown_keys();
  return effect;
}

template <typename Value>
void override_value(std::optional<Value>& value, const std::optional<Value>& later) {
  if (later) {
    value = later;
  }
}

}  // namespace

bool RuleMatch::matches(const RoutedPacket& packet) const {
  const EndpointIndex source = packet.source_index;
  const EndpointIndex destination = packet.destination_index;
  return classes[static_cast<size_t>(packet.packet_class)] && formats[packet.format] &&
         paths[packet.path_index] && messages[packet.message_index] &&
         ecn_codepoints[packet.get_ecn()] && (packet.is_format_switch || !requires_format_switch) &&
         ((sources[source] && destinations[destination]) ||
          (is_bidirectional && sources[destination] && destinations[source]));
}

void RuleEffect::merge(const RuleEffect& later) {
  drops |= later.drops;
  rejects |= later.rejects;
  duplicates |= later.duplicates;
  forges |= later.forges;
  extra_delay_ns += later.extra_delay_ns;
  override_value(delay_ns, later.delay_ns);
  override_value(mtu, later.mtu);
  override_value(sends_icmp, later.sends_icmp);
  override_value(replay_delay_ns, later.replay_delay_ns);
  override_value(forged_icmp, later.forged_icmp);
  override_value(ecn, later.ecn);
}

Rule::Rule(const nlohmann::json& object, const Config& config) {
  JsonReader reader(object, "rule");
  id = reader.require<std::string>("id");
  match =
      parse_match(reader.find<nlohmann::json>("match").value_or(nlohmann::json::object()), config);
  effect = parse_effect(reader.require<nlohmann::json>("effect"));
  reader.reject_unknown_keys();
  if (effect.notifies && match.limit == kAllBits) {
    reader.throw_invalid("match.limit", "is required with effect.notify");
  }
}

bool Rule::admit_packet() {
  const uint64_t index = match_count_.fetch_add(1, std::memory_order_relaxed);
  return index >= match.skip_count && index - match.skip_count < match.limit;
}

uint64_t Rule::get_packet_count() const {
  const uint64_t count = match_count_.load(std::memory_order_relaxed);
  return std::min(count - std::min(count, match.skip_count), match.limit);
}

}  // namespace overlay::fabric
