// A vhost-user port whose session can outlast its process.
//
// QEMU reports the link as down from the end of its connection until it has reconnected, and its
// guest discards what it sends meanwhile. So another process keeps a checkpoint of the session,
// answers its requests once this process has ended, and passes it on to the next one.
#pragma once

#include <optional>

#include "io/device.h"

namespace overlay::io::vhost {

struct Checkpoint {
  /// For import_vhost_user_port(). That port serves the session, and accepts no other connection.
  ExportedDevice session;
  /// An eventfd that becomes readable before the session changes or is handed over.
  common::FileDescriptor obsolescence_event;
};

/// The type of what create_vhost_user_port() and import_vhost_user_port() return.
class VhostUserPort : public Port {
 public:
  /// Later connections are offered the offloads and multiqueue, which release 0.4.0 lacks. QEMU
  /// refuses a backend without a feature that its guest uses, so nothing takes the offer back. Any
  /// thread may call it.
  virtual void offer_offloads() = 0;

  /// Makes any earlier checkpoint obsolete. Empty unless the queues run, and the front end has
  /// negotiated RARP as QEMU does. Any thread may call these two.
  virtual std::optional<Checkpoint> take_checkpoint() = 0;
  virtual bool has_current_checkpoint() const = 0;

  /// Continues the session of `exported`, if it has one. Call it before the first start(), in which
  /// the front end must pass the PeerFilter as if it had reconnected.
  virtual void resume_session(ExportedDevice exported) = 0;
  /// Ends the connection, also for the holders of its duplicates. Call it on a stopped port.
  virtual void close_session() = 0;
};

}  // namespace overlay::io::vhost
