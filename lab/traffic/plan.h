// The fleet and its traffic, as lab/traffic/README.md defines them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "lab/traffic/channel.h"
#include "lab/traffic/json_reader.h"

namespace overlay::traffic {

using Tags = std::vector<uint32_t>;

struct Host {
  std::string name;
  uint32_t address;
  uint32_t underlay_mtu;
};

struct Rule {
  std::optional<uint32_t> source_tag;
  std::optional<uint32_t> destination_tag;
  bool is_allowed;
};

struct Network {
  std::string name;
  uint32_t vni;
  std::vector<Rule> rules;
  bool is_default_deny;
  bool omits_tags_to_fit;
  bool has_loss_repair;
  std::vector<uint32_t> vms;
};

struct Vm {
  std::string name;
  uint32_t network;
  /// Where it runs first.
  uint32_t host;
  uint64_t mac;
  uint32_t ip;
  Tags tags;
  bool is_present;
  bool has_background;
  /// The channels that it sends.
  std::vector<uint32_t> channels;
  /// A stream with `exceeds_capacity` is addressed to it.
  bool is_flooded = false;
};

struct Stream {
  std::string name;
  bool is_paused;
};

/// Maps the names of one kind of object to their indexes.
class NameIndex {
 public:
  explicit NameIndex(std::string_view object_name) : object_name_(object_name) {}
  /// Each throws common::InputError, for a duplicate and for an unknown name.
  void add_name(const std::string& name);
  uint32_t get_index(const Json& name) const;

 private:
  std::string_view object_name_;
  absl::flat_hash_map<std::string, uint32_t> indexes_;
};

struct Plan {
  /// Identifies the plan in result files.
  uint64_t digest = 0;
  uint64_t seed = 0;
  uint32_t underlay_mtu = 0;
  uint32_t max_frame_size = 0;
  std::vector<Host> hosts;
  std::vector<Network> networks;
  std::vector<Vm> vms;
  std::vector<Stream> streams;
  std::vector<Channel> channels;
  std::vector<std::unique_ptr<SizeTable>> size_tables;
  NameIndex host_names{"host"};
  NameIndex network_names{"network"};
  NameIndex vm_names{"VM"};
  NameIndex stream_names{"stream"};
};

/// Each throws common::InputError.
Plan parse_plan(const Json& document);
Plan load_plan(const std::filesystem::path& path);

}  // namespace overlay::traffic
