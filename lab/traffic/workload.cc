#include "lab/traffic/workload.h"

#include <cmath>
#include <numeric>

#include "lab/traffic/frame_builder.h"

namespace overlay::traffic {
namespace {

constexpr size_t kSizeTableLength = 1024;
constexpr uint32_t kDefaultFrameSize = 64;
constexpr uint32_t kMaxBurstSize = 4096;
constexpr uint32_t kMaxAddressPairCount = 256;
constexpr int64_t kMaxVlanId = 4094;
constexpr double kMaxFps = 1e9;
/// A host with few VM pairs gets more address pairs, so that its traffic uses most lanes.
constexpr size_t kMinChannelsPerHost = 32;
/// In a larger network one background broadcast would multiply the rate that the plan states.
constexpr size_t kMaxBackgroundGroupSize = 64;
constexpr uint64_t kMulticastMac = 0x01005E010101;
constexpr uint32_t kMulticastIp = 0xEF010101;
constexpr uint32_t kBroadcastIp = 0xFFFFFFFF;
constexpr uint64_t kUnknownMac = 0x06BADBADBAD0;

class Random {
 public:
  explicit Random(uint64_t seed) : state_(mix_bits(seed)) {}
  uint64_t draw_bits() { return mix_bits(state_ += 0x9E3779B97F4A7C15); }
  size_t draw_index(size_t count) { return draw_bits() % count; }
  double draw_fraction() { return static_cast<double>(draw_bits() >> 11) * 0x1p-53; }

 private:
  uint64_t state_;
};

template <typename Number>
Number check_range(Number value, std::string_view key, Number minimum, Number maximum) {
  if (!(value >= minimum && value <= maximum)) {
    throw common::InputError(
        fmt::format("{} is {}, but must be from {} to {}", key, value, minimum, maximum));
  }
  return value;
}

uint32_t read_count(const Json& object, const char* key, int64_t default_value, int64_t maximum) {
  return check_range<int64_t>(object.value(key, default_value), key, 1, maximum);
}

/// Returns the index at which the running sum of `weights` passes `fraction` of their total.
size_t select_by_weight(const std::vector<double>& weights, double fraction) {
  double remaining = fraction * std::reduce(weights.begin(), weights.end());
  size_t index = 0;
  while (index + 1 < weights.size() && (remaining -= weights[index]) >= 0) {
    ++index;
  }
  return index;
}

FrameKind parse_kind(std::string_view name) {
  return static_cast<FrameKind>(find_choice(kFrameKindNames, name, "kind"));
}

const SizeTable* add_size_table(Plan& plan, const Json& traffic) {
  const auto read_size = [](const Json& size) {
    return check_range<int64_t>(size, "a frame size", 1, kMaxFrameSize);
  };
  SizeTable& table = *plan.size_tables.emplace_back(std::make_unique<SizeTable>());
  if (traffic.contains("sweep")) {
    const int64_t first = read_size(traffic["sweep"].at(0));
    const int64_t last =
        check_range<int64_t>(traffic["sweep"].at(1), "the end of sweep", first, kMaxFrameSize);
    table.resize(last - first + 1);
    std::iota(table.begin(), table.end(), first);
  } else if (traffic.contains("sizes") && !traffic["sizes"].empty()) {
    std::vector<double> weights;
    for (const Json& entry : traffic["sizes"]) {
      reject_unknown_keys(entry, "an entry of sizes", {"size", "weight"});
      weights.push_back(check_range(entry.value("weight", 1.0), "weight", 0.0, 1e12));
    }
    const size_t length = weights.size() == 1 ? 1 : kSizeTableLength;
    for (size_t index = 0; index < length; ++index) {
      table.push_back(read_size(
          traffic["sizes"][select_by_weight(weights, (index + 0.5) / length)].at("size")));
    }
  } else {
    table.push_back(kDefaultFrameSize);
  }
  plan.max_frame_size = std::max<uint32_t>(plan.max_frame_size, std::ranges::max(table));
  return &table;
}

/// Prefers the address of a third VM of the network, which a receiver would accept.
uint64_t select_spoofed_mac(const Plan& plan, const Channel& channel) {
  for (const uint32_t vm : plan.networks[plan.vms[channel.source_vm].network].vms) {
    if (vm != channel.source_vm && vm != channel.destination_vm) {
      return plan.vms[vm].mac;
    }
  }
  return kUnknownMac;
}

/// Completes `channel` from its kind and its VMs, and adds it to the plan.
void add_channel(Plan& plan, Channel channel, uint32_t address_pair, double fps) {
  Vm& source = plan.vms[channel.source_vm];
  channel.index = plan.channels.size();
  channel.has_loss_repair = plan.networks[source.network].has_loss_repair;
  channel.seed = mix_bits(mix_bits(plan.seed) + channel.index + 1);
  channel.min_frame_size = get_min_frame_size(channel.kind) + channel.get_vlan_size();
  channel.burst_interval_ns = channel.burst_size * 1e9 / fps;
  channel.source_mac =
      channel.kind == FrameKind::kSpoofed ? select_spoofed_mac(plan, channel) : source.mac;
  channel.source_ip = source.ip ^ address_pair << 16;
  if (is_group_kind(channel.kind)) {
    const bool is_broadcast = channel.kind == FrameKind::kBroadcast;
    channel.destination_vm = kNoIndex;
    channel.destination_mac = is_broadcast ? wire::kBroadcastMac : kMulticastMac;
    channel.destination_ip = is_broadcast ? kBroadcastIp : kMulticastIp;
  } else {
    channel.destination_mac = plan.vms[channel.destination_vm].mac;
    channel.destination_ip = plan.vms[channel.destination_vm].ip;
  }
  if (channel.kind == FrameKind::kNonIp || channel.kind == FrameKind::kFragments) {
    channel.flow_count = 1;
  }
  source.channels.push_back(channel.index);
  plan.channels.push_back(channel);
}

void read_vlan_ids(const Json& ids, Channel& channel) {
  check_range<size_t>(ids.size(), "the length of vlan_ids", 0, channel.vlan_ids.size());
  for (const Json& id : ids) {
    channel.vlan_ids[channel.vlan_count++] = check_range<int64_t>(id, "a VLAN ID", 1, kMaxVlanId);
  }
}

void add_stream(Plan& plan, const Json& stream) {
  reject_unknown_keys(
      stream, "a stream",
      {"name", "source", "destination", "kind", "fps", "burst", "flows", "address_pairs", "sizes",
       "sweep", "start_s", "stop_s", "paused", "vlan_ids", "ecn", "exceeds_capacity"});
  const auto read_time = [&](const char* key) {
    return static_cast<Nanoseconds>(check_range<double>(stream.at(key), key, 0, 1e6) * kSecond);
  };
  const uint32_t pair_count = read_count(stream, "address_pairs", 1, kMaxAddressPairCount);
  const double fps = check_range<double>(stream.at("fps"), "fps", 1e-3, kMaxFps);
  Channel channel = {
      .sizes = add_size_table(plan, stream),
      .source_vm = plan.vm_names.get_index(stream.at("source")),
      .flow_count = (read_count(stream, "flows", 1, kMaxFlowCount) + pair_count - 1) / pair_count,
      .burst_size = read_count(stream, "burst", 1, kMaxBurstSize),
      .kind = parse_kind(stream.value("kind", "ipv4")),
      .is_sweep = stream.contains("sweep"),
      .exceeds_capacity = stream.value("exceeds_capacity", false),
      .stream = static_cast<uint32_t>(plan.streams.size()),
      .start_time = stream.contains("start_s") ? read_time("start_s") : 0,
      .stop_time = stream.contains("stop_s") ? read_time("stop_s") : kNever,
  };
  read_vlan_ids(stream.value("vlan_ids", Json::array()), channel);
  channel.ecn =
      static_cast<wire::Ecn>(find_choice(kEcnNames, stream.value("ecn", "not_ect"), "ecn"));
  if (channel.kind == FrameKind::kNonIp && channel.ecn != wire::kNotEct) {
    throw common::InputError(
        fmt::format("stream {} is non_ip and cannot have an ecn", stream.at("name").dump()));
  }
  if (!is_group_kind(channel.kind)) {
    channel.destination_vm = plan.vm_names.get_index(stream.at("destination"));
    if (channel.destination_vm == channel.source_vm) {
      throw common::InputError(
          fmt::format("stream {} has the same source and destination", stream.at("name").dump()));
    }
  }
  if (channel.exceeds_capacity) {
    for (const uint32_t vm : plan.networks[plan.vms[channel.source_vm].network].vms) {
      plan.vms[vm].is_flooded |= is_group_kind(channel.kind) || vm == channel.destination_vm;
    }
  }
  plan.stream_names.add_name(stream.at("name"));
  plan.streams.push_back({stream.at("name"), stream.value("paused", false)});
  for (uint32_t pair = 0; pair < pair_count; ++pair) {
    add_channel(plan, channel, pair, fps / pair_count);
    channel.start_time += static_cast<Nanoseconds>(channel.burst_size * 1e9 / fps);
  }
}

struct VmPair {
  uint32_t source;
  uint32_t destination;
};

/// Returns the background's VM pairs, by the host of their source.
std::vector<std::vector<VmPair>> draw_pairs(const Plan& plan, size_t peer_count, Random& random) {
  std::vector<std::vector<VmPair>> pairs(plan.hosts.size());
  for (const Network& network : plan.networks) {
    std::vector<uint32_t> members;
    std::ranges::copy_if(network.vms, std::back_inserter(members),
                         [&](uint32_t vm) { return plan.vms[vm].has_background; });
    std::vector<uint32_t> candidates = members;
    for (const uint32_t source : members) {
      size_t remaining = peer_count;
      for (size_t index = 0; index < candidates.size() && remaining > 0; ++index) {
        std::swap(candidates[index],
                  candidates[index + random.draw_index(candidates.size() - index)]);
        if (candidates[index] != source) {
          pairs[plan.vms[source].host].push_back({source, candidates[index]});
          --remaining;
        }
      }
    }
  }
  std::erase_if(pairs, [](const auto& host_pairs) { return host_pairs.empty(); });
  return pairs;
}

void add_background(Plan& plan, const Json& background) {
  reject_unknown_keys(background, "background",
                      {"fps", "burst", "sizes", "flows_per_host", "peers_per_vm", "skew", "kinds"});
  const double fps = check_range<double>(background.at("fps"), "fps", 0, kMaxFps);
  const double skew = check_range(background.value("skew", 1.0), "skew", 0.0, 3.0);
  const uint32_t max_burst_size = read_count(background, "burst", 1, kMaxBurstSize);
  const uint32_t flows_per_host = read_count(background, "flows_per_host", 50000, kMaxFlowCount);
  const SizeTable* sizes = add_size_table(plan, background);
  std::vector<double> kind_weights(kFrameKindNames.size());
  const Json kinds = background.value("kinds", Json{{"ipv4", 1}});
  for (const auto& [name, weight] : kinds.items()) {
    kind_weights[static_cast<size_t>(parse_kind(name))] = weight;
  }
  check_range(std::reduce(kind_weights.begin(), kind_weights.end()), "the sum of kinds", 1e-9,
              1e12);
  if (fps == 0) {
    return;
  }

  Random random(plan.seed);
  auto pairs_by_host = draw_pairs(plan, read_count(background, "peers_per_vm", 4, 100000), random);
  if (pairs_by_host.empty()) {
    throw common::InputError("background has an fps above 0, but no network has two VMs");
  }
  for (std::vector<VmPair>& pairs : pairs_by_host) {
    for (size_t index = pairs.size(); index > 1; --index) {
      std::swap(pairs[index - 1], pairs[random.draw_index(index)]);
    }
    std::vector<double> weights(std::max(pairs.size(), kMinChannelsPerHost));
    for (size_t rank = 0; rank < weights.size(); ++rank) {
      weights[rank] = std::pow(rank + 1.0, -skew);
    }
    const double total_weight = std::accumulate(weights.begin(), weights.end(), 0.0);
    for (size_t rank = 0; rank < weights.size(); ++rank) {
      const VmPair pair = pairs[rank % pairs.size()];
      const double share = weights[rank] / total_weight;
      auto kind = static_cast<FrameKind>(select_by_weight(kind_weights, random.draw_fraction()));
      if (is_group_kind(kind) &&
          plan.networks[plan.vms[pair.source].network].vms.size() > kMaxBackgroundGroupSize) {
        kind = FrameKind::kIpv4;
      }
      add_channel(plan,
                  {.sizes = sizes,
                   .source_vm = pair.source,
                   .destination_vm = pair.destination,
                   .flow_count = static_cast<uint32_t>(std::ceil(flows_per_host * share)),
                   .burst_size = 1 + static_cast<uint32_t>(random.draw_index(max_burst_size)),
                   .kind = kind,
                   .has_skewed_flows = skew > 0,
                   .has_jitter = true},
                  rank / pairs.size(), fps / pairs_by_host.size() * share);
    }
  }
}

void select_latency_samples(Plan& plan, double duration_s, double sample_limit) {
  double background_frame_count = 0;
  for (const Channel& channel : plan.channels) {
    background_frame_count += channel.stream == kNoIndex ? channel.get_fps() * duration_s : 0;
  }
  Random random(~plan.seed);
  for (Channel& channel : plan.channels) {
    channel.is_latency_sampled = !is_group_kind(channel.kind) && !channel.exceeds_capacity &&
                                 sample_limit > 0 &&
                                 (channel.stream != kNoIndex ||
                                  random.draw_fraction() * background_frame_count < sample_limit);
  }
}

}  // namespace

void expand_workload(Plan& plan, const Json& document) {
  for (const Json& stream : document.value("streams", Json::array())) {
    add_stream(plan, stream);
  }
  if (document.contains("background")) {
    add_background(plan, document["background"]);
  }
  select_latency_samples(plan, document.value("duration_s", 60.0),
                         document.value("latency_sample_limit", 16e6));
}

}  // namespace overlay::traffic
