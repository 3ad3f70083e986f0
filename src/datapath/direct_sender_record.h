#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "datapath/vm_key.h"

namespace overlay::datapath {

/// For each VM that is moving to this host, the senders that gave up their drain and send directly.
/// It outlives a crash, unlike the record of which relayed frames theirs have overtaken.
class DirectSenderRecord {
 public:
  using Senders = std::map<VmKey, std::set<wire::Ipv4Address>>;

  DirectSenderRecord() = default;
  /// `save` is called with each new content.
  DirectSenderRecord(Senders senders, std::function<void(const Senders&)> save)
      : senders_(std::move(senders)), save_(std::move(save)) {}

  std::set<wire::Ipv4Address> get_senders(VmKey vm) const {
    const std::lock_guard lock(mutex_);
    const auto entry = senders_.find(vm);
    return entry == senders_.end() ? std::set<wire::Ipv4Address>() : entry->second;
  }

  void add_sender(VmKey vm, wire::Ipv4Address sender) {
    const std::lock_guard lock(mutex_);
    if (senders_[vm].insert(sender).second) {
      save_(senders_);
    }
  }

  void remove_vm(VmKey vm) {
    const std::lock_guard lock(mutex_);
    if (senders_.erase(vm) != 0) {
      save_(senders_);
    }
  }

 private:
  mutable std::mutex mutex_;
  Senders senders_;
  std::function<void(const Senders&)> save_ = [](const Senders&) {};
};

}  // namespace overlay::datapath
