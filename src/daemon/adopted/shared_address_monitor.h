// A bridge learns a shared address from its local guests at once, and overlayd only when it reads
// their frames. An older frame that overlayd writes in between moves the entry to the VXLAN device,
// although a local guest becomes the owner. The other local guests would then reach no owner.
//
// This removes such entries, so the bridge floods until the owner sends again. A flood also reaches
// overlayd, so a removal is harmless if the owner has changed meanwhile. Control thread only.
#pragma once

#include <vector>

#include "bridge/steering.h"
#include "daemon/event_loop.h"
#include "datapath/membership/address_owners.h"

namespace overlay::daemon {

class SharedAddressMonitor {
 public:
  SharedAddressMonitor(EventLoop& loop, bridge::Netlink& netlink, bridge::Steering& steering);

  /// Call after the ports have been bound. `addresses` is a copy of the classifier's map.
  void set_addresses(const bridge::AddressMap& addresses, datapath::AddressOwners& owners);

 private:
  /// A shared address with the slot of a local guest that lists it.
  struct Candidate {
    bridge::AddressKey key;
    datapath::AddressOwners::Owner owner;
  };

  void remove_stale_entries();

  bridge::Netlink& netlink_;
  bridge::Steering& steering_;
  std::vector<Candidate> candidates_;
  EventLoop::Timer timer_;
};

}  // namespace overlay::daemon
