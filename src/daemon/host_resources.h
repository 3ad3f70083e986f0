#pragma once

#include <memory>

#include "bridge/new_port_hold.h"
#include "daemon/data_plane.h"
#include "daemon/event_stream.h"
#include "daemon/membership/host_state.h"
#include "daemon/record_file.h"
#include "io/tap/guest_queues.h"

namespace overlay::daemon {

/// Everything that belongs to the one process that serves a host, and passes on in a handover.
struct HostResources {
  common::FileDescriptor lock;
  common::FileDescriptor admin_listener;
  std::unique_ptr<EventStream> events;
  HostState state;
  std::shared_ptr<RecordFile> record;
  /// Null until the host is live.
  std::unique_ptr<DataPlane> data_plane;
  /// The connection to the old process, from the commit until complete_handover().
  std::optional<AdminChannel> previous_process;
  /// AdoptedPorts owns it.
  std::weak_ptr<const bridge::NewPortHold> new_port_hold;
  /// That of the old process, until AdoptedPorts continues with it.
  std::optional<bridge::NewPortHold::State> inherited_port_hold;
  /// By the ifindex of the TAP device. MigrationQueueManager owns them.
  std::map<int, std::weak_ptr<const io::tap::GuestQueues>> guest_queues;
  /// The interface names and descriptors of the old process's, until MigrationQueueManager takes
  /// them.
  std::map<int, std::pair<std::string, std::vector<common::FileDescriptor>>> inherited_guest_queues;
};

}  // namespace overlay::daemon
