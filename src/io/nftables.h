// Builds and sends the netlink messages of nftables.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "io/netlink.h"

namespace overlay::io::nftables {

using Message = NetlinkMessage;
using io::find_nested;

/// `command` is an NFT_MSG_* value, and `family` an NFPROTO_* value.
Message make_command(int command, int flags, uint8_t family);

void put_number(nl_msg* message, int type, uint32_t value);
void put_nested(nl_msg* message, int type, const std::function<void()>& put_content);
void put_expression(nl_msg* message, const char* name, const std::function<void()>& put_data);

/// These append an expression that reads or writes NFT_REG_1. A `value` is in the byte order of the
/// field that it meets.
void put_meta_load(nl_msg* message, uint32_t key);
void put_meta_store(nl_msg* message, uint32_t key);
void put_payload_load(nl_msg* message, uint32_t base, uint32_t offset, uint32_t size);
void put_immediate(nl_msg* message, std::span<const std::byte> value);
void put_comparison(nl_msg* message, uint32_t operation, std::span<const std::byte> value);
/// Computes `register & mask ^ value`.
void put_bitwise(nl_msg* message, std::span<const std::byte> mask,
                 std::span<const std::byte> value);
/// `chain` is the target of NFT_JUMP and NFT_GOTO.
void put_verdict(nl_msg* message, int verdict, const std::string& chain = {});
/// Ends the rule unless the packet, which has this IP version, is a fragment.
void put_fragment_match(nl_msg* message, bool is_ipv4);

/// The nft program prints an ifindex as a name, and refuses a whole saved ruleset once that device
/// is gone. So rules and sets use keys that it prints as numbers.
uint32_t make_device_key(int ifindex);
/// `meta_key` is NFT_META_IIF or NFT_META_OIF.
void put_device_key_load(nl_msg* message, uint32_t meta_key);

std::span<const std::byte> view_bytes(const auto& value) {
  return std::as_bytes(std::span(&value, 1));
}

enum class ByteOrder : uint8_t { kHost = 1, kBigEndian };

/// Tells the nft program how to print the keys of a new set.
void put_byte_order(nl_msg* message, ByteOrder order);

/// `elements` is the payload of NFTA_SET_ELEM_LIST_ELEMENTS.
std::set<std::string> parse_element_keys(std::string_view elements);

/// Returns the number that every transaction in the network namespace increments. `socket` must
/// have no sequence check. Throws std::runtime_error.
uint32_t get_generation(nl_sock* socket);

/// Runs `commands` atomically, and returns a libnl error code. `socket` must have no sequence
/// check. With a `generation` other than 0, it fails if another transaction has ended that one.
int run_transaction(nl_sock* socket, const std::vector<Message>& commands, uint32_t generation = 0);

/// A socket for run_transaction().
NetlinkSocket open_rule_socket();

/// Returns the name for a table that `socket` owns.
std::string make_owned_table_name(std::string_view prefix, nl_sock* socket);

struct Hook {
  uint32_t number;
  int priority;
  /// Only in the netdev family.
  std::string device = {};
};

/// One transaction on the tables with one name.
class Batch {
 public:
  explicit Batch(std::string table_name) : table_name_(std::move(table_name)) {}

  /// `other_table_name` replaces the batch's.
  nl_msg* add_command(uint8_t family, int command, int flags,
                      const char* other_table_name = nullptr);
  /// `flags` are NFT_TABLE_F_* values.
  void add_table(uint8_t family, uint32_t flags = 0);
  /// The table may be absent.
  void remove_table(uint8_t family, uint32_t flags = 0);
  void add_chain(uint8_t family, const std::string& name, const std::optional<Hook>& hook = {});
  void add_rule(uint8_t family, const std::string& chain,
                const std::function<void(nl_msg*)>& put_expressions);
  size_t get_command_count() const { return commands_.size(); }

  /// As run_transaction().
  int run_commands(nl_sock* socket, uint32_t generation = 0) const;

 private:
  std::string table_name_;
  std::vector<Message> commands_;
};

}  // namespace overlay::io::nftables
