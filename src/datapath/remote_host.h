#pragma once

#include <memory>
#include <optional>

#include "datapath/peer.h"

namespace overlay::datapath {

/// Another host that this one knows. Most hosts of a large network never exchange a frame with it,
/// so the Peer of a managed host is created on first use. It is then as a restart would leave it.
class RemoteHost {
 public:
  /// What a Peer needs of a schema::Host.
  struct Entry {
    uint32_t underlay_mtu = 0;
    bool is_unmanaged = false;
    bool is_exempt = false;
  };

  RemoteHost(Tables& tables, wire::Ipv4Address address) : tables_(tables), address_(address) {}

  wire::Ipv4Address get_address() const { return address_; }
  bool is_unmanaged() const { return peer_ != nullptr && peer_->is_unmanaged(); }
  Peer& get_peer() { return peer_ != nullptr ? *peer_ : create_peer(); }
  /// Null unless get_peer() has been called.
  Peer* find_peer() const { return peer_.get(); }
  /// Applies `settings`, which may differ from `entry`. Returns true if that changes
  /// is_unmanaged().
  bool configure_peer(const Entry& settings);

  /// Empty unless the tables list the host.
  std::optional<Entry> entry;

 private:
  Peer& create_peer();

  Tables& tables_;
  wire::Ipv4Address address_;
  std::unique_ptr<Peer> peer_;
};

/// A pointer to the Peer of a RemoteHost, which creates that when it is first followed. A
/// comparison with null does not.
class PeerPointer {
 public:
  PeerPointer() = default;
  explicit PeerPointer(RemoteHost* host) : host_(host) {}

  bool operator==(std::nullptr_t) const { return host_ == nullptr; }
  // NOLINTNEXTLINE(google-explicit-constructor): it stands for a Peer*.
  operator Peer*() const { return get_peer(); }
  Peer* get_peer() const { return peer_ != nullptr || host_ == nullptr ? peer_ : resolve_peer(); }
  Peer* operator->() const { return peer_ != nullptr ? peer_ : resolve_peer(); }
  Peer& operator*() const { return *operator->(); }
  /// The pointer is not null.
  const RemoteHost& get_host() const { return *host_; }
  /// Null unless the pointer has been followed.
  const Peer* get_resolved_peer() const { return peer_; }

 private:
  Peer* resolve_peer() const;

  RemoteHost* host_ = nullptr;
  mutable Peer* peer_ = nullptr;
};

}  // namespace overlay::datapath
