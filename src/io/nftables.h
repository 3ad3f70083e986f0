// Builds and sends the netlink messages of nftables.
#pragma once

#include <functional>
#include <vector>

#include "io/netlink.h"

namespace overlay::io::nftables {

using Message = std::unique_ptr<nl_msg, void (*)(nl_msg*)>;

/// `command` is an NFT_MSG_* value, and `family` an NFPROTO_* value.
Message make_command(int command, int flags, uint8_t family);

void put_number(nl_msg* message, int type, uint32_t value);
void put_nested(nl_msg* message, int type, const std::function<void()>& put_content);
void put_expression(nl_msg* message, const char* name, const std::function<void()>& put_data);
/// Tells the nft program that the keys of a new set are in host byte order.
void put_host_byte_order(nl_msg* message);

/// Returns the number that every transaction in the network namespace increments. `socket` must
/// have no sequence check. Throws std::runtime_error.
uint32_t get_generation(nl_sock* socket);

/// Runs `commands` atomically, and returns a libnl error code. `socket` must have no sequence
/// check. After a failure, it may have further errors to read if there are several commands.
int run_transaction(nl_sock* socket, const std::vector<Message>& commands);

}  // namespace overlay::io::nftables
