#pragma once

#include <set>

#include "datapath/vm_key.h"
#include "protocol/runtime_record.h"

namespace overlay::datapath {

/// For each VM that is moving to this host, the senders that gave up their drain and send directly.
/// It outlives a crash, unlike the record of which relayed frames theirs have overtaken.
class DirectSenderRecord {
 public:
  explicit DirectSenderRecord(protocol::RuntimeRecord& record) : record_(record) {}

  std::set<wire::Ipv4Address> get_senders(VmKey vm) const {
    std::set<wire::Ipv4Address> senders;
    for (const auto& [key, value] : record_.list_entries(kKind, vm.vni)) {
      if (key.second == vm.mac) {
        senders.insert(key.third);
      }
    }
    return senders;
  }

  void add_sender(VmKey vm, wire::Ipv4Address sender) {
    std::ignore = record_.put_entry({kKind, vm.vni, vm.mac, sender}, {});
  }

  void remove_vm(VmKey vm) {
    for (const wire::Ipv4Address sender : get_senders(vm)) {
      record_.erase_entry({kKind, vm.vni, vm.mac, sender});
    }
  }

 private:
  static constexpr protocol::RecordKind kKind = protocol::RecordKind::kDirectSender;

  protocol::RuntimeRecord& record_;
};

}  // namespace overlay::datapath
