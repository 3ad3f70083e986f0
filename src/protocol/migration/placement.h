// Where a VM is, from the tables and from what other hosts have said since.
#pragma once

#include <array>
#include <memory>
#include <vector>

#include "schema/tables.pb.h"
#include "wire/move_message.h"

namespace overlay::protocol {

/// The version of a location that the tables of `revision` introduce.
constexpr uint64_t to_version(uint64_t revision) { return 2 * revision; }

struct Location {
  static Location from_message(const wire::VmLocation& message);
  wire::VmLocation to_message(wire::MacAddress mac) const;

  /// Within a version, the only change is that the previous host is retired.
  uint64_t get_version() const { return 2 * version + (previous_host == 0 ? 1 : 0); }
  bool is_newer_than(const Location& other) const { return get_version() > other.get_version(); }
  /// `host` has rebooted during the VM's next move, and so cannot know whether that has happened.
  /// The version is the one just before that move's.
  bool is_in_doubt() const { return version % 2 != 0; }
  /// True if the VM has been relocated or added since `earlier`, before or after a live move. It
  /// may then have got shared broadcasts on a host for which `earlier` does not account.
  bool has_restarted_since(const Location& earlier) const {
    return run_version > earlier.version &&
           (host != earlier.host || !is_settled || !earlier.is_settled);
  }
  bool operator==(const Location&) const = default;

  uint64_t version = 0;
  wire::Ipv4Address host = 0;
  /// The host that may still have frames from or for the VM, or 0 once it is retired.
  wire::Ipv4Address previous_host = 0;
  /// The VM has been on `host` before. A host that missed both moves could not tell that otherwise.
  bool is_return = false;
  /// Some host's tables list the VM as settled here, so `host` gives it shared broadcasts without a
  /// grant. A host that learns of a move this way knows that it was a cold one.
  bool is_settled = false;
  /// The version of the VM's last cold move or addition.
  uint64_t run_version = 0;
};

enum class PortRole : uint8_t {
  kNone,
  /// The guest has yet to arrive.
  kArmed,
  kCurrent,
  kDeparted,
};

class Placement {
 public:
  Placement() = default;
  explicit Placement(const schema::Vm& entry);

  /// False for a location that tables of `revision` contradict or have settled.
  bool is_plausible(const Location& location, uint64_t revision) const;
  /// Makes `location` the current one if it is newer.
  void learn_location(const Location& location);

  const Location& get_current() const { return move_ ? move_->current : listed_; }
  /// What the tables alone say.
  const Location& get_listed() const { return listed_; }
  const std::vector<wire::Ipv4Address>& get_former_hosts() const { return get_move().former_hosts; }
  /// The location for which the VM is armed. Its host is 0 if there is none.
  Location get_next() const {
    return get_move().next.version > get_current().version ? get_move().next : Location();
  }
  /// What the old host of an armed VM announces after a reboot.
  Location get_in_doubt() const {
    return {get_move().next.version - 1, listed_.host, 0,
            listed_.is_return,           false,        listed_.run_version};
  }
  /// The other host of a move from or to an unmanaged host, or 0. Such a move follows the tables
  /// alone, and keeps no order.
  wire::Ipv4Address get_unordered_host() const { return get_move().unordered_host; }

  /// An unmanaged host may still send the VM's frames to an earlier host.
  bool awaits_acknowledgements() const { return get_move().awaits_acknowledgements; }
  bool pulls_unmanaged_frames() const { return get_move().pulls_unmanaged_frames; }
  const std::vector<wire::Ipv4Address>& get_relay_hosts() const { return get_move().relay_hosts; }
  bool has_relay_host(wire::Ipv4Address host) const;
  /// Only the oldest relay host passes on broadcasts, since a sender may flood to all. 0 if none.
  wire::Ipv4Address get_broadcast_relay_host() const {
    return get_move().relay_hosts.empty() ? 0 : get_move().relay_hosts.front();
  }
  /// Where relayed frames go. The previous host keeps that role until it relays itself.
  wire::Ipv4Address get_relay_target() const {
    return listed_.previous_host == 0 || has_relay_host(listed_.previous_host)
               ? listed_.host
               : listed_.previous_host;
  }

  /// Every host has saved the location, so routes need no grant.
  bool is_settled() const {
    // A cancellation changes only the version.
    return get_move().former_hosts.empty() && get_current().host == listed_.host &&
           get_current().previous_host == 0 && !get_current().is_return &&
           !get_current().is_in_doubt();
  }
  /// The VM was settled on its previous host.
  bool was_settled() const {
    return get_move().former_hosts.empty() ||
           get_move().former_hosts == std::vector{get_current().previous_host};
  }
  bool is_moving() const {
    return !is_settled() || get_move().next.host != 0 || get_move().unordered_host != 0;
  }
  /// True if the tables give the VM a port on `host`.
  bool has_port(wire::Ipv4Address host) const;
  PortRole get_role(wire::Ipv4Address host) const;
  /// True if the VM has left `host` since it last settled, even if it has returned.
  bool has_left(wire::Ipv4Address host) const;
  /// True if the VM's port on `host` is not its first since it last settled, so that frames of an
  /// earlier stay may be in flight.
  bool has_returned(wire::Ipv4Address host) const;
  /// True if frames of the VM may still, or already, come from `host`.
  bool may_send_from(wire::Ipv4Address host) const {
    return host != 0 && (host == get_current().host || host == get_current().previous_host ||
                         host == get_next().host || host == get_move().unordered_host);
  }
  /// The current, previous and next host, or 0 for those that do not exist.
  std::array<wire::Ipv4Address, 3> list_hosts() const {
    return {get_current().host, get_current().previous_host, get_next().host};
  }

 private:
  /// What a VM at rest does not need. Copies of a Placement share it.
  struct Move {
    Location current;
    Location next;
    wire::Ipv4Address unordered_host = 0;
    bool awaits_acknowledgements = false;
    bool pulls_unmanaged_frames = false;
    std::vector<wire::Ipv4Address> former_hosts;
    std::vector<wire::Ipv4Address> relay_hosts;
  };

  static const Move kNoMove;

  const Move& get_move() const { return move_ ? *move_ : kNoMove; }

  Location listed_;
  /// Null for a VM at rest, which most are.
  std::shared_ptr<const Move> move_;
};

}  // namespace overlay::protocol
