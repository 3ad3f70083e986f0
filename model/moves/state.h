// The state of an explicit-state model of docs/moves.md. It is untimed: any packet or message may
// be delayed without bound, and any timeout may fire at any moment.
//
// Every field is a byte and unused ones are 0, so equal states have equal bytes.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace overlay::model {

using Byte = uint8_t;

inline constexpr int kMaxHostCount = 4;
inline constexpr int kMaxVmCount = 3;
inline constexpr int kMaxLocationCount = 4;
inline constexpr int kMaxFrameCount = 4;
inline constexpr int kMaxCopyCount = kMaxFrameCount * (kMaxVmCount - 1);
/// As a destination: every other VM, or every port of a host.
inline constexpr Byte kBroadcast = kMaxVmCount;
inline constexpr Byte kNoHost = kMaxHostCount;

inline bool has_bit(int mask, int index) { return (mask >> index & 1) != 0; }

/// A full queue drops what is pushed. Only duplicates can fill one.
template <typename Item, int kCapacity>
struct Queue {
  const Item* begin() const { return items.data(); }
  const Item* end() const { return items.data() + size; }
  void push_back(Item item) {
    if (size < kCapacity) {
      items[size++] = item;
    }
  }
  void append(const Queue& other) {
    for (const Item& item : other) {
      push_back(item);
    }
  }
  Item remove_at(int index) {
    const Item item = items[index];
    std::copy(items.begin() + index + 1, items.begin() + size, items.begin() + index);
    items[--size] = {};
    return item;
  }

  Byte size;
  std::array<Item, kCapacity> items;
};

/// A location as a host knows it: twice its index, plus 1 once the previous host is retired.
using Version = Byte;
inline int get_location_index(Version version) { return version / 2; }
inline bool is_retired(Version version) { return version % 2 != 0; }

struct Location {
  Byte host;
  Byte previous_host;
  /// The VM has been on this host before it last left it.
  Byte is_return;
  /// The VM has moved live in this location or an earlier one, since it was last added.
  Byte is_unsettled;
  /// The location index of the last cold move or addition, which began the guest's run.
  Byte run_location_index;
  /// An edit has ended the live move before its retirement.
  Byte is_aborted = 0;
};

struct Copy {
  Byte frame;
  Byte destination;
};

struct Packet {
  /// These three are the path.
  Byte from;
  Byte to;
  Byte lane;
  Copy copy;
};

struct Route {
  Byte is_source_drained;
  Byte is_previous_drained;
  Byte is_confirmed;
  Byte is_granted;
};

/// The lanes of a route are independent, so the model has one.
struct Grant {
  Byte exists;
  Byte owner;
};

/// The phase of a request for a grant. It is never consumed, which stands for its retransmissions
/// and replays.
enum class Request : Byte { kUnsent, kSent, kSyncing, kLogged, kSynced, kGranted };

struct Record {
  enum Kind : Byte { kReceived, kUnsent, kSynced, kDrained, kEnd };
  Kind kind;
  /// A frame, a source VM or a destination VM, by kind.
  Byte first;
  /// The unsent frame's destination, or the source's location index.
  Byte second;
  /// The location index of an unsent frame's destination, as the old host knows it.
  Byte destination_location_index = 0;
};

struct Port {
  Byte exists;
  Queue<Byte, kMaxFrameCount + 1> received;
  Queue<Copy, kMaxCopyCount> unsent;
  std::array<Route, kMaxVmCount> routes;
  std::array<Grant, kMaxVmCount> grants;
  /// The host has rebooted, with the guest or after the guest had left.
  Byte has_rebooted_with_guest;
  Byte has_rebooted_without_guest;

  // On the old host.
  Byte has_session;
  Byte is_gate_closed;
  Byte has_ended;
  /// A mask of the hosts whose leases ended, or were lost in a reboot, after this one learned of
  /// the move.
  Byte unleased_hosts;
  /// Masks of VMs.
  Byte switched_sources;
  Byte drained_destinations;
  /// The session's first record. All 0 once the new host has read it.
  std::array<Version, kMaxVmCount> logged_locations;
  Queue<Record, kMaxCopyCount + 6> log;

  /// On the new host: how many frames at the head of `unsent` came from the old one.
  Byte inherited_count;
};

struct Host {
  std::array<Version, kMaxVmCount> versions;
  std::array<Port, kMaxVmCount> ports;
};

struct Vm {
  std::array<Location, kMaxLocationCount> locations;
  Byte guest_location_index;
  Byte is_armed;
  /// What the controller has.
  Version listed_version;
};

struct Frame {
  Byte source;
  Byte destination;
  /// Masks of VMs: those that have received it, and those whose guest or whose sender's has
  /// rebooted since.
  Byte receivers;
  Byte rebooted_receivers;
  /// A mask of the VMs that may miss it because of an edit.
  Byte excused_receivers;
  /// Location::run_location_index of the source.
  Byte run_location_index;
};

enum class Violation : Byte { kNone, kDuplicate, kReordering };

struct State {
  Version get_version(int host, int vm) const { return hosts[host].versions[vm]; }
  const Location& get_location(int host, int vm) const {
    return vms[vm].locations[get_location_index(get_version(host, vm))];
  }
  int get_previous_host(int host, int vm) const {
    return is_retired(get_version(host, vm)) ? kNoHost : get_location(host, vm).previous_host;
  }
  int get_guest_host(int vm) const { return vms[vm].locations[vms[vm].guest_location_index].host; }
  Byte get_run_location_index(int vm) const {
    return vms[vm].locations[vms[vm].guest_location_index].run_location_index;
  }
  bool is_silent(int host) const { return has_bit(silent_hosts, host); }
  bool is_current(int host, int vm) const {
    return hosts[host].ports[vm].exists != 0 && get_location(host, vm).host == host;
  }
  bool is_departed(int host, int vm) const { return get_previous_host(host, vm) == host; }
  bool needs_route(int host, int source, int destination) const {
    return (get_location(host, source).is_unsettled |
            get_location(host, destination).is_unsettled) != 0;
  }

  std::array<Host, kMaxHostCount> hosts;
  std::array<Vm, kMaxVmCount> vms;
  /// Sorted by path.
  Queue<Packet, kMaxCopyCount> packets;
  /// By source, destination and their locations.
  Request requests[kMaxVmCount][kMaxVmCount][kMaxLocationCount][kMaxLocationCount];
  /// Masks of the destination's locations: the request was sent after its old host knew of the
  /// move.
  Byte informed_requests[kMaxVmCount][kMaxVmCount][kMaxLocationCount];
  Byte silent_hosts;
  Byte move_count;
  Byte edit_count;
  Byte fault_count;
  Byte has_timed_out;

  // For the checker.
  Queue<Frame, kMaxFrameCount> frames;
  Violation violation;
  /// By source, masks of destinations: a fault on that flow's own way permits loss, or a stall.
  std::array<Byte, kMaxVmCount> may_lose;
  std::array<Byte, kMaxVmCount> may_stall;
};

}  // namespace overlay::model
