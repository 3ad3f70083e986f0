// A process that keeps what must outlast overlayd:
//
// - The descriptors of moved TAP devices. Without CAP_SYS_ADMIN such a device cannot be opened
//   again, and systemd's descriptor store is emptied when the service stops.
// - The descriptors of local TAP devices, for 6 s after overlayd has ended. Linux discards a
//   device's frames while it has no descriptor.
// - An adopted host's tunnel sockets and relays (kept_queues.h), for the same time.
// - QEMU's vhost-user sessions (io/vhost/port.h), for the same time. It answers their requests
//   meanwhile, because QEMU blocks on each, and aborts if one of a migration fails.
// - nftables tables that close guests' bridges, and that `nft flush ruleset` leaves.
// - A backup of an adopted host's table `bridge overlayd`, which it restores after that command.
//
// Under systemd, overlay-devices.socket starts it, and otherwise overlayd does. keeper_protocol.h
// has its requests.
#pragma once

namespace overlay::daemon {

/// Serves the listening socket on standard input. It closes the descriptor of a device that is
/// deleted or back in this network namespace, and returns once it has nothing to keep or
/// another socket has replaced its own.
void run_device_keeper();

}  // namespace overlay::daemon
