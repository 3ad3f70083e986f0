#include "daemon/handover/device_keeper.h"

#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/un.h>

#include <map>

#include "common/program.h"
#include "common/system_error.h"
#include "common/unix_socket.h"
#include "daemon/handover/keeper_protocol.h"
#include "daemon/handover/kept_session.h"
#include "daemon/link_watch.h"
#include "io/port_set_update.h"
#include "io/tap/interface.h"

namespace overlay::daemon {
namespace {

/// How long local TAP devices, sockets, relays and sessions wait for the next overlayd.
constexpr protocol::Duration kRestartTimeout = std::chrono::seconds(6);
constexpr protocol::Duration kCheckInterval = std::chrono::seconds(1);

std::filesystem::path get_socket_path() {
  sockaddr_un address = {};
  socklen_t size = sizeof(address);
  ::getsockname(STDIN_FILENO, reinterpret_cast<sockaddr*>(&address), &size);
  return address.sun_path;
}

/// The inode number of the file at the listener's path, or 0 if there is none.
ino_t get_socket_inode() {
  struct stat status = {};
  return ::stat(get_socket_path().c_str(), &status) == 0 ? status.st_ino : 0;
}

bool is_daemon_listening() {
  try {
    common::connect_unix(get_socket_path().parent_path() / "admin.sock",
                         SOCK_SEQPACKET | SOCK_NONBLOCK);
    return true;
  } catch (const std::system_error& error) {
    return error.code().value() == EAGAIN;
  }
}

class DeviceKeeper {
 public:
  void serve_requests() {
    const std::filesystem::path path = get_socket_path().parent_path();
    if (::inotify_add_watch(inotify_.get(), path.c_str(), IN_DELETE | IN_MOVE_SELF) >= 0) {
      directory_watch_ =
          loop_.watch_descriptor(inotify_.get(), [this] { read_directory_events(); });
    } else {
      spdlog::warn("cannot watch {}, so its removal will not release the devices at once: {}",
                   path.string(), std::strerror(errno));
    }
    const common::FileDescriptor registration = register_keeper(path);
    release_resources();
    while (!is_finished_) {
      loop_.run_once();
    }
  }

 private:
  struct LocalDevice {
    std::string state;
    /// Those of the device, and the write end of its pipe.
    std::vector<common::FileDescriptor> descriptors;
    /// The last time at which the process that stored it was running.
    protocol::Time owner_time;

    bool has_owner() const { return is_pipe_connected(descriptors.back().get()); }
  };

  /// Nobody can fetch anything once the socket's file is gone, and a running overlayd stores it all
  /// again in another keeper.
  void read_directory_events() {
    alignas(inotify_event) std::array<char, 4096> buffer;
    const ssize_t size = ::read(inotify_.get(), buffer.data(), buffer.size());
    for (ssize_t offset = 0; offset < size;) {
      const auto& event = *reinterpret_cast<const inotify_event*>(buffer.data() + offset);
      offset += static_cast<ssize_t>(sizeof(event) + event.len);
      if ((event.mask & IN_MOVE_SELF) != 0 || (event.len != 0 && event.name == kKeeperSocketName)) {
        moved_devices_.clear();
        local_devices_.clear();
        sessions_.clear();
      }
    }
  }

  void accept_request() {
    const common::FileDescriptor connection(::accept(STDIN_FILENO, nullptr, nullptr));
    if (!connection) {
      if (is_empty()) {
        common::throw_system_error("accept a connection on standard input", errno);
      }
      return;
    }
    if (const uid_t user = common::get_peer_credentials(connection.get()).uid;
        user == ::geteuid() || user == 0) {
      set_keeper_timeouts(connection.get());
      serve_request(connection.get(), receive_keeper_message(connection.get()));
    }
  }

  void serve_request(int connection, KeeperMessage request) {
    const auto& [name, device] = request;
    if (name == kHeartbeatRequest) {
      send_keeper_message(connection, name);
      return;
    }
    has_recent_request_ = true;
    if (name == kFetchSessionsRequest) {
      send_sessions(connection);
    } else if (name == kFetchDevicesRequest) {
      // Release 0.4.0 does not fetch them, and QEMU must be able to reconnect to it.
      std::erase_if(sessions_, [](const auto& entry) { return !entry.second.has_owner(); });
      send_tap_devices(connection);
    } else if (name == kFetchSocketsRequest || name == kFetchRelaysRequest) {
      // Only the holder of the runtime directory's lock asks, so their owner has ended or is about
      // to close its last descriptors.
      std::erase_if(local_devices_, [&, prefix = request.name == kFetchSocketsRequest
                                                     ? kSocketPrefix
                                                     : kRelayPrefix](const auto& entry) {
        return entry.first.starts_with(prefix) && send_local_device(connection, entry);
      });
    } else if (name == kStartRequest) {
      close_ownerless_queues();
    } else {
      moved_devices_.erase(name);
      local_devices_.erase(name);
      sessions_.erase(name);
      if (device.descriptors.size() >= 2) {
        store_device(name, std::move(request.device));
      }
    }
  }

  void store_device(const std::string& name, io::ExportedDevice device) {
    if (name.starts_with(kSessionPrefix)) {
      sessions_.try_emplace(name, loop_, std::move(device), [this] {
        std::erase_if(sessions_, [](const auto& entry) { return entry.second.is_obsolete(); });
      });
    } else if (name.starts_with(kLocalDevicePrefix) || name.starts_with(kSocketPrefix) ||
               name.starts_with(kRelayPrefix)) {
      local_devices_[name] = {std::move(device.state), std::move(device.descriptors),
                              get_monotonic_time()};
    } else {
      moved_devices_[name] = std::move(device.descriptors);
    }
  }

  void send_sessions(int connection) {
    for (auto entry = sessions_.begin(); entry != sessions_.end();) {
      if (entry->second.has_owner()) {
        ++entry;
        continue;
      }
      if (const io::ExportedDevice session = entry->second.export_session();
          !session.state.empty()) {
        send_keeper_message(connection, entry->first, session.state, session.descriptors);
      }
      entry = sessions_.erase(entry);
    }
  }

  void send_tap_devices(int connection) {
    for (const auto& [name, descriptors] : moved_devices_) {
      if (!send_keeper_message(connection, name, {}, std::span(descriptors).first(1))) {
        return;
      }
    }
    std::erase_if(local_devices_, [&](const auto& entry) {
      return entry.first.starts_with(kLocalDevicePrefix) && !entry.second.has_owner() &&
             send_local_device(connection, entry);
    });
  }

  static bool send_local_device(int connection,
                                const std::pair<const std::string, LocalDevice>& entry) {
    const auto& [name, device] = entry;
    return send_keeper_message(connection, name, device.state,
                               std::span(device.descriptors).first(device.descriptors.size() - 1));
  }

  void close_ownerless_queues() {
    std::erase_if(local_devices_, [](const auto& entry) {
      return !entry.first.starts_with(kLocalDevicePrefix) && !entry.second.has_owner();
    });
  }

  bool is_empty() const {
    return moved_devices_.empty() && local_devices_.empty() && sessions_.empty();
  }

  void update_port_filter_backup() {
    try {
      port_filter_backup_.update_backup(link_watch_.is_host_adopted());
      backup_error_.clear();
    } catch (const std::runtime_error& error) {
      if (std::exchange(backup_error_, error.what()) != error.what()) {
        spdlog::error("{}", backup_error_);
      }
    }
  }

  /// A running overlayd lists the ports itself, and would answer a foreign change with a rewrite.
  void update_port_sets() {
    const io::nftables::Batch batch =
        io::make_port_set_update(port_filter_backup_, link_watch_.get_links());
    if (batch.get_command_count() != 0 && !is_daemon_listening()) {
      // It fails only if the table has changed, and the next check uses the new one.
      batch.run_commands(rule_socket_.get());
    }
  }

  void release_resources() {
    timer_.start(kCheckInterval);
    link_watch_.update_isolation();
    update_port_filter_backup();
    update_port_sets();
    std::erase_if(moved_devices_, [](const auto& entry) {
      return !io::tap::is_in_other_namespace(entry.second[0].get());
    });
    const protocol::Time now = get_monotonic_time();
    for (auto& [name, device] : local_devices_) {
      device.owner_time = device.has_owner() ? now : device.owner_time;
    }
    std::erase_if(local_devices_, [&](const auto& entry) {
      return now - entry.second.owner_time >= kRestartTimeout;
    });
    std::erase_if(sessions_, [&](const auto& entry) {
      return entry.second.get_start_time() <= now - kRestartTimeout;
    });
    const ino_t inode = get_socket_inode();
    // Without its runtime directory, the tables alone must not keep the network namespace alive.
    is_finished_ = !std::exchange(has_recent_request_, false) && is_empty() &&
                   !((link_watch_.may_have_rules() || link_watch_.is_host_adopted()) && inode != 0);
    // Nobody can fetch the descriptors any more. overlayd stores them again once they are closed.
    is_finished_ |= inode != 0 && inode != socket_inode_;
  }

  EventLoop loop_;
  LinkWatch link_watch_{loop_, io::tap::PersistentIsolation(/*has_owned_copy=*/true),
                        [this] { update_port_sets(); }, [] {}};
  EventLoop::Timer timer_{loop_, [this] { release_resources(); }};
  io::Poller::Watch watch_ = loop_.watch_descriptor(STDIN_FILENO, [this] { accept_request(); });
  io::TableBackup port_filter_backup_;
  io::Poller::Watch ruleset_watch_ = loop_.watch_descriptor(
      port_filter_backup_.get_descriptor(), [this] { update_port_filter_backup(); });
  std::string backup_error_;
  io::NetlinkSocket rule_socket_ = io::nftables::open_rule_socket();
  const ino_t socket_inode_ = get_socket_inode();
  std::map<std::string, std::vector<common::FileDescriptor>> moved_devices_;
  std::map<std::string, LocalDevice> local_devices_;
  std::map<std::string, KeptSession> sessions_;
  common::FileDescriptor inotify_{::inotify_init1(IN_NONBLOCK)};
  io::Poller::Watch directory_watch_;
  bool has_recent_request_ = true;
  bool is_finished_ = false;
};

}  // namespace

void run_device_keeper() {
  ::prctl(PR_SET_NAME, "overlay-devices");
  common::raise_descriptor_limit();
  DeviceKeeper().serve_requests();
}

}  // namespace overlay::daemon
