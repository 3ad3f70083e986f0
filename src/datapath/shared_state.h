#pragma once

#include "datapath/membership/address_owners.h"
#include "datapath/migration/shared_move_state.h"
#include "datapath/neighbors/neighbor_table.h"
#include "datapath/policy/connection_tables.h"
#include "datapath/policy/retired_rules.h"
#include "datapath/receive_queue.h"

namespace overlay::datapath {

/// What the workers of one process share.
struct SharedState {
  SharedState() {
    for (std::atomic<protocol::Time>& time : read_times) {
      time = protocol::kDistantPast;
    }
  }

  ReceiveQueues receive_queues;
  SharedMoveState moves;
  AddressOwners address_owners;
  ConnectionTables connection_tables;
  RetiredRules retired_rules;
  /// RuleEnforcer::take_drop_events() has something for some worker.
  std::atomic<bool> has_drop_samples = false;
  NeighborTable neighbors;
  /// The host's devices still have the programs of release 0.4.0.
  std::atomic<bool> has_outdated_classifier = false;
  /// By worker: it has read every packet that arrived before this time. It advances in take-overs.
  std::array<std::atomic<protocol::Time>, wire::kMaxWorkerCount> read_times;
};

}  // namespace overlay::datapath
