// The files in RUNTIME_DIRECTORY/ports, and the guest processes that use them.
//
// A guest knows only its socket's path, which is its VM's name, and reconnects to it for as long as
// it runs. So the runtime record keeps the ID of the VM that each process has reached through each
// name. While that process lives, the name leads it to no other network, and it follows a renamed
// VM as a link. A process outside this PID namespace gets no link, because its end may go
// unnoticed. released_names.h covers the guests that the record does not know.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>

#include "daemon/guest_processes.h"
#include "daemon/socket_guest_files.h"
#include "datapath/vm_key.h"
#include "protocol/runtime_record.h"

namespace overlay::daemon {

/// Workers call admit_process(). All other methods belong to the control thread.
class PortSockets {
 public:
  struct Owner {
    std::string vm_name;
    std::string network_name;
    /// schema::Vm::id, which may be 0.
    uint64_t vm_id = 0;
  };

  PortSockets(std::filesystem::path directory, protocol::RuntimeRecord& record)
      : directory_(std::move(directory)), record_(record) {}

  std::filesystem::path get_path(const std::string& vm_name) const;
  /// Call it before a socket is created, which a link might lead to. update_directory() restores
  /// them.
  void remove_links();
  /// Call it once the port listens on get_path().
  void add_socket(datapath::VmKey vm, Owner owner);
  void remove_socket(datapath::VmKey vm);
  /// Moves listening sockets to their VMs' new names, which may be each other's old ones.
  void rename_sockets(const std::map<datapath::VmKey, std::string>& new_names);
  /// For a VM that has kept its socket.
  void set_vm_id(datapath::VmKey vm, uint64_t vm_id);

  /// False if the peer of `connection` is the guest of another VM that had the name of `vm`.
  /// The other arguments are those of io::PeerFilter.
  bool admit_process(datapath::VmKey vm, int connection, int memory_file);
  /// Forgets the processes that have ended. Returns why a process is being refused, or nothing.
  std::string check_processes();
  /// Creates the links of renamed VMs, and removes every other socket and link.
  void update_directory();

 private:
  /// While a guest runs under an earlier name of `vm`, any other process may have come through that
  /// name and mean its next VM. Refused, it connects again by its path.
  bool is_reserved_for_other_process(datapath::VmKey vm, uint64_t process_id) const;
  /// These need `mutex_`.
  bool admit_connection(datapath::VmKey vm, uint64_t process_id);
  bool admit_memory(datapath::VmKey vm, uint64_t process_id, int memory_file);
  /// Gives each guest whose VM is known only by its address that VM's current ID.
  void update_guest_ids();
  bool has_reached_vm(datapath::VmKey vm, uint64_t process_id) const;
  void record_guest(datapath::VmKey vm, const Owner& owner, uint64_t process_id);

  const std::filesystem::path directory_;
  protocol::RuntimeRecord& record_;
  SocketGuestFiles guest_files_{directory_.parent_path() / "guests"};
  GuestProcesses processes_;
  bool is_directory_current_ = false;
  bool may_have_links_ = true;
  /// Guards the members below, against workers.
  std::mutex mutex_;
  std::map<datapath::VmKey, Owner> owners_;
  /// By the entry that refuses the process.
  std::map<protocol::RecordKey, std::pair<datapath::VmKey, std::string>> refusals_;
};

}  // namespace overlay::daemon
