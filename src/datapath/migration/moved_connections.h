// Takes a VM's connections to its new host.
//
// In a live move they travel in the old host's first TransferBatch, which every grant awaits, so
// the new host judges no reply before it has them. A guest can also migrate without such a move,
// after which its entry is relocated, or removed and added. ColdTransfers serves that case.
#pragma once

#include "datapath/migration/move_context.h"

namespace overlay::datapath {

/// Adds the connections that this host has for `vm` to `batch`.
void write_connections(const Context& engine, VmKey vm, wire::TransferBatch& batch);
/// Adds the connections of `batch` to the table of `vm`, and the datagrams of which the old host
/// has allowed the first fragment.
void read_connections(const Context& engine, VmKey vm, const wire::TransferBatch& batch);

/// Both hosts' ends of a pull from a VM's origin_host_address. Only one worker uses it.
class ColdTransfers {
 public:
  explicit ColdTransfers(MoveContext& moves) : moves_(moves) {}

  /// Call before the tables apply `update`.
  void start_pulls(const schema::TableUpdate& update);
  /// `message` has is_for_connections.
  void on_message(wire::Ipv4Address sender, const wire::MoveMessage& message);
  void update_transfers();

 private:
  struct Pull {
    wire::Ipv4Address host;
    protocol::TransferReader reader;
  };
  struct Answer {
    uint64_t reader_id;
    protocol::Time expires_at;
    protocol::TransferWriter writer;
  };

  void answer_pull(wire::Ipv4Address sender, VmKey vm, const wire::MoveMessage& message);

  MoveContext& moves_;
  bool has_tables_ = false;
  std::map<VmKey, Pull> pulls_;
  std::map<VmKey, Answer> answers_;
};

}  // namespace overlay::datapath
