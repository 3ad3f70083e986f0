// The nftables commands of StackIsolation and PersistentIsolation.
#pragma once

#include "io/nftables.h"
#include "io/tap/bridge_policy.h"

namespace overlay::io::tap {

/// The sets of a bridge table. Each holds bridge ports.
enum class PortSet : uint8_t {
  /// Nothing passes between the port and its bridge's own interface.
  kClosed,
  /// The same for the frames with the element's MAC address.
  kClosedForMac,
  /// Fragments from the port are exempt from connection tracking.
  kUntracked,
  /// For a device that may join a bridge at any time. As kClosed, but on input only for the frames
  /// that the bridge has marked as the host's, so that a macvlan device above it loses none.
  kUnbridged,
};

struct PortSetElement {
  PortSet set;
  int ifindex;
  LinkTable::Mac mac = {};

  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 misreads a defaulted comparison.
  auto operator<=>(const PortSetElement&) const = default;
};

/// The NFPROTO_* family of the table for each MarkedInput::Kind.
extern const std::array<uint8_t, 4> kFamilies;

uint8_t get_family(const MarkedInput& input);
std::string get_chain_name(const MarkedInput& input);

/// One transaction on the tables with one name.
class RuleBatch {
 public:
  explicit RuleBatch(std::string table_name) : table_name_(std::move(table_name)) {}

  /// `flags` are NFT_TABLE_F_* values.
  void add_table(uint8_t family, uint32_t flags);
  /// With the rules that drop by them.
  void add_port_sets();
  void add_untracked_fragment_chain();
  void add_element(const PortSetElement& element);
  void remove_element(const PortSetElement& element);
  void add_marking_chain(const MarkedInput& input);
  void remove_chain(uint8_t family, const std::string& name);

  /// Returns a libnl error code. `socket` must have no sequence check.
  int run_commands(nl_sock* socket) const;

 private:
  nl_msg* add_command(uint8_t family, int command, int flags);
  void add_element_command(int command, int flags, const PortSetElement& element);
  void add_chain(uint8_t family, const std::string& name, uint32_t hook,
                 const std::string& device = {});
  void add_rule(uint8_t family, const std::string& chain,
                const std::function<void(nl_msg*)>& put_expressions);

  std::string table_name_;
  std::vector<nftables::Message> commands_;
};

/// A socket for RuleBatch.
NetlinkSocket open_rule_socket();

/// Returns the name for a table that `socket` owns.
std::string make_owned_table_name(std::string_view prefix, nl_sock* socket);

}  // namespace overlay::io::tap
