#include "datapath/remote_host.h"

#include "datapath/tables.h"

namespace overlay::datapath {
namespace {

schema::Host to_message(const RemoteHost::Entry& entry) {
  schema::Host host;
  host.set_underlay_mtu(entry.underlay_mtu);
  host.set_unmanaged(entry.is_unmanaged);
  host.set_exempt(entry.is_exempt);
  return host;
}

}  // namespace

bool RemoteHost::configure_peer(const Entry& settings) {
  // The Peer of an unmanaged host has work before the first frame, such as opening its gate.
  if (peer_ == nullptr && !settings.is_unmanaged && !settings.is_exempt) {
    return false;
  }
  const bool has_owner_changed = is_unmanaged() != settings.is_unmanaged;
  get_peer().configure(to_message(settings));
  return has_owner_changed;
}

Peer& RemoteHost::create_peer() {
  peer_ = tables_.create_peer(address_);
  if (entry) {
    peer_->configure(to_message(*entry));
  }
  return *peer_;
}

Peer* PeerPointer::resolve_peer() const { return peer_ = &host_->get_peer(); }

}  // namespace overlay::datapath
