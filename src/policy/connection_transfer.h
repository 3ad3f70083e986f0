// Passes over a whole ConnectionTable. Any thread may make them while frames are forwarded.
#pragma once

#include <span>
#include <vector>

#include "policy/connection_table.h"

namespace overlay::policy {

/// An entry in a form that means the same on every host. Its word has an age in place of a time.
/// If that word is 0, `addresses` is an element of ConnectionTable::server_ports.
using ConnectionRecord = ConnectionEntry;

/// Returns the connections in the entries from `first_index` to before `end_index`.
std::vector<ConnectionRecord> export_connections(const ConnectionTable& table, uint64_t now_ns,
                                                 uint32_t first_index = 0,
                                                 uint32_t end_index = ConnectionTable::kEntryCount);

/// Each record replaces the entry of its connection, unless that has had a later packet. So a
/// repeated import changes nothing. Invalid records are ignored.
void import_connections(ConnectionTable& table, std::span<const ConnectionRecord> records,
                        uint64_t now_ns);

void clear_connections(ConnectionTable& table);

/// Frees the expired entries, and returns the number of connections that the VM has open.
uint32_t sweep_connections(ConnectionTable& table, uint64_t now_ns);

}  // namespace overlay::policy
