#include "bridge/guest_directory.h"

#include <set>
#include <utility>

#include "bridge/residency.h"
#include "wire/headers.h"

namespace overlay::bridge {
namespace {

/// After this time, a softirq that had routed a frame to the relay before a round began has
/// finished. The frames of the round itself are counted.
constexpr protocol::Duration kGracePeriod = std::chrono::milliseconds(500);
/// A round whose count does not match by then has lost a frame to a full relay or a rate limit.
constexpr protocol::Duration kRoundDuration = 2 * kGracePeriod;

/// Longer than a frame stays in the relay of a running process.
constexpr protocol::Duration kFormerPortLifetime = std::chrono::minutes(1);

using SlotBits = std::array<uint64_t, kSlotWordCount>;

}  // namespace

struct GuestDirectory::Snapshot {
  using SlotByVm = std::map<datapath::VmKey, SteeringSlot*>;
  /// By slot and address index.
  using FurtherMacs = std::map<std::pair<const SteeringSlot*, uint32_t>, wire::MacAddress>;

  SteeringSlot* find_slot(datapath::VmKey vm) const {
    const auto find_in = [&](const SlotByVm& entries) {
      const auto entry = entries.find(vm);
      return entry != entries.end() && load_shared(entry->second->mac) == vm.mac ? entry->second
                                                                                 : nullptr;
    };
    if (SteeringSlot* slot = find_in(slots_by_vm)) {
      return slot;
    }
    const std::scoped_lock lock(announcement_mutex);
    return find_in(announced_slots);
  }
  /// 0 if the slot has no address with that index.
  wire::MacAddress find_further_mac(const SteeringSlot* slot, uint32_t index) const {
    const std::scoped_lock lock(announcement_mutex);
    for (const FurtherMacs* macs : {&std::as_const(announced_macs), &further_macs}) {
      if (const auto entry = macs->find({slot, index}); entry != macs->end()) {
        return entry->second;
      }
    }
    return 0;
  }
  void notify_once() const {
    if (!is_notified.exchange(true)) {
      on_location_changed();
    }
  }

  /// Returns the index of a receiver set with `bits`. A set is reused only while half the ring
  /// protects it, because frames that refer to it are on their way through the kernel.
  uint32_t write_receiver_set(const SlotBits& bits) const {
    const std::scoped_lock lock(set_mutex);
    std::atomic_ref next_number(receiver_sets->next_number);
    if (set_numbers.size() == kReceiverSetCount) {
      set_numbers.clear();
    }
    const auto [entry, is_new] = set_numbers.try_emplace(bits);
    if (is_new || next_number - entry->second > kReceiverSetCount / 2) {
      entry->second = next_number++;
      std::ranges::copy(bits, receiver_sets->slots[entry->second % kReceiverSetCount]);
    }
    return entry->second % kReceiverSetCount;
  }

  std::shared_ptr<SteeringState> state;
  std::shared_ptr<SteeringSlot> slots;
  SlotByVm slots_by_vm;
  FurtherMacs further_macs;
  /// Never held across a system call.
  mutable std::mutex announcement_mutex;
  mutable SlotByVm announced_slots;
  mutable FurtherMacs announced_macs;
  /// The addresses that only one local guest may use.
  std::set<datapath::VmKey> exclusive_macs;
  std::shared_ptr<ReceiverSets> receiver_sets;
  std::shared_ptr<UnlistedAddresses> unlisted_addresses;
  std::shared_ptr<GuestDropMap> drops;
  mutable std::mutex set_mutex;
  mutable std::map<SlotBits, uint64_t> set_numbers;
  std::function<void()> on_location_changed;
  mutable std::atomic<bool> is_notified = false;
};

class GuestDirectory::Port final : public datapath::BridgePort {
 public:
  Port(GuestDirectory& directory, datapath::VmKey vm) : directory_(directory), vm_(vm) {}

  bool is_ready() override {
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* slot = snapshot->find_slot(vm_);
    const GuestLocation location = slot != nullptr ? load_shared(slot->location) : kRemote;
    if (location == kArrived) {
      snapshot->notify_once();
    }
    return location != kArriving && location != kArrived;
  }

  bool has_port() override { return directory_.get_snapshot()->find_slot(vm_) != nullptr; }

  uint32_t get_backlog_count(int cpu) override {
    const auto snapshot = directory_.get_snapshot();
    return snapshot->state ? load_shared(snapshot->state->backlog_counts[cpu % kBacklogCountSize])
                           : 0;
  }

  bool has_arrived() override {
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* slot = snapshot->find_slot(vm_);
    const GuestLocation location = slot != nullptr ? load_shared(slot->location) : kRemote;
    return location == kArrived || (location == kLocal && load_shared(slot->first_generation) != 0);
  }

  std::vector<uint8_t> make_shared_copy(wire::Bytes frame,
                                        std::span<const wire::MacAddress> other_macs) override {
    constexpr size_t kAddressesSize = 12;
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* own_slot = snapshot->find_slot(vm_);
    // The classifier decides for each receiver whether the bridge has delivered a guest's frame.
    if (!snapshot->receiver_sets || own_slot == nullptr ||
        snapshot->exclusive_macs.contains({vm_.vni, wire::load_mac(&frame[6])})) {
      return {};
    }
    SlotBits bits{};
    const auto add_slot = [&](const SteeringSlot* slot) {
      const size_t index = slot - snapshot->slots.get();
      bits[index / 64] |= uint64_t{1} << index % 64;
    };
    add_slot(own_slot);
    for (const wire::MacAddress mac : other_macs) {
      if (const SteeringSlot* slot = snapshot->find_slot({vm_.vni, mac})) {
        add_slot(slot);
      }
    }
    std::array<uint8_t, 4> tag{};
    wire::store_big_endian<uint32_t>(
        tag.data(), uint32_t{wire::kEtherTypeVlan} << 16 | snapshot->write_receiver_set(bits));
    std::vector<uint8_t> copy(frame.begin(), frame.end());
    copy.insert(copy.begin() + kAddressesSize, tag.begin(), tag.end());
    copy[6] |= 1;
    return copy;
  }

  void leave_bridge() override {
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* slot = snapshot->find_slot(vm_);
    if (slot != nullptr && load_shared(slot->location) == kLocal) {
      end_residency(*snapshot->state, *slot, kArriving);
      snapshot->on_location_changed();
    }
  }

  wire::MacAddress get_source(wire::Bytes frame) override {
    const uint32_t index = get_address_index(wire::load_mac(&frame[6]));
    if (index == 0) {
      return vm_.mac;
    }
    if (index == kUnlistedAddressIndex && frame.size() >= kUnlistedAddressOffset + 6) {
      return wire::load_mac(&frame[kUnlistedAddressOffset]);
    }
    const auto snapshot = directory_.get_snapshot();
    const SteeringSlot* slot = snapshot->find_slot(vm_);
    const auto former = slot == nullptr ? directory_.find_former_port(vm_) : nullptr;
    if (index >= kFirstDynamicAddressIndex && (slot != nullptr || former) &&
        snapshot->unlisted_addresses) {
      const auto slot_index =
          former ? former->slot_index : static_cast<uint32_t>(slot - snapshot->slots.get());
      return snapshot->unlisted_addresses->find_entry({index, vm_.vni, slot_index}).value_or(0) &
             kMacMask;
    }
    return former && former->further_macs.contains(index) ? former->further_macs.at(index)
                                                          : snapshot->find_further_mac(slot, index);
  }

  uint32_t get_exceeded_mtu(datapath::Annotation annotation) override {
    return (annotation & kDivertedFlag) != 0 && get_annotated_slot(annotation) == kOversizeSlot
               ? annotation & 0xffffff
               : 0;
  }

  std::optional<wire::MacAddress> read_annotation(datapath::Annotation annotation) override {
    if ((annotation & kDivertedFlag) == 0) {
      return std::nullopt;
    }
    // The segments of one packet have one annotation.
    if (std::exchange(last_annotation_, annotation) != annotation &&
        static_cast<uint8_t>(annotation) == static_cast<uint8_t>(diversion_ >> 32)) {
      diversion_ += kDivertedIncrement;
    }
    const auto snapshot = directory_.get_snapshot();
    const uint32_t slot_index = get_annotated_slot(annotation);
    return snapshot->slots && slot_index < kSlotCount
               ? load_shared(snapshot->slots.get()[slot_index].mac)
               : 0;
  }

  bool has_copy(datapath::Annotation annotation, wire::MacAddress destination) override {
    const auto snapshot = directory_.get_snapshot();
    return std::ranges::all_of(std::array{vm_.mac, destination}, [&](wire::MacAddress mac) {
      const SteeringSlot* slot = snapshot->find_slot({vm_.vni, mac});
      const auto former = slot == nullptr ? directory_.find_former_port({vm_.vni, mac}) : nullptr;
      slot = former ? &former->slot : slot;
      return slot != nullptr && was_resident(*slot, static_cast<uint32_t>(annotation));
    });
  }

  bool is_diverted(wire::MacAddress destination) override {
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* source = snapshot->find_slot(vm_);
    const SteeringSlot* slot = snapshot->find_slot({vm_.vni, destination});
    return source == nullptr || slot == nullptr ||
           !is_bridged(*source, *slot, load_shared(source->diversion));
  }

  protocol::Time get_resume_time(protocol::Time now) override {
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* slot = snapshot->find_slot(vm_);
    if (slot == nullptr ||
        (list_diverted_destinations(*snapshot, *slot).empty() && !diverts_later_guests(*slot))) {
      return protocol::kNever;
    }
    if (now >= round_end_) {
      round_end_ = now + kRoundDuration;
      round_generation_ = load_shared(snapshot->state->generation);
      diversion_ = (load_shared(slot->diversion) + kRoundIncrement) % kDivertedIncrement;
      store_shared(slot->diversion, diversion_);
    }
    return round_end_ - kRoundDuration + kGracePeriod;
  }

  void resume_bridging(const std::function<bool(wire::MacAddress)>& is_drained) override {
    const auto snapshot = directory_.get_snapshot();
    SteeringSlot* slot = snapshot->find_slot(vm_);
    uint64_t expected = diversion_;
    if (slot != nullptr &&
        std::ranges::all_of(list_diverted_destinations(*snapshot, *slot), is_drained) &&
        std::atomic_ref(slot->diversion)
            .compare_exchange_strong(expected, diversion_ >> 32 << 32 | round_generation_)) {
      round_end_ = protocol::kDistantPast;
    }
  }

 private:
  /// True from the guest's arrival until its first round ends, even if it has no neighbor yet.
  static bool diverts_later_guests(SteeringSlot& slot) {
    const GuestLocation location = load_shared(slot.location);
    return location == kArrived ||
           (location == kLocal && !is_bridged(slot, slot, load_shared(slot.diversion)));
  }

  std::vector<wire::MacAddress> list_diverted_destinations(const Snapshot& snapshot,
                                                           SteeringSlot& source) const {
    const auto is_here = [&](SteeringSlot& slot) {
      const GuestLocation location = load_shared(slot.location);
      if (location == kArrived) {
        snapshot.notify_once();
      }
      return location == kArrived || location == kLocal;
    };
    std::vector<wire::MacAddress> macs;
    for (auto entry = snapshot.slots_by_vm.lower_bound({vm_.vni, 0});
         is_here(source) && entry != snapshot.slots_by_vm.end() && entry->first.vni == vm_.vni;
         ++entry) {
      if (entry->second != &source && is_here(*entry->second) &&
          !is_bridged(source, *entry->second, load_shared(source.diversion))) {
        macs.push_back(entry->first.mac);
      }
    }
    return macs;
  }

  GuestDirectory& directory_;
  datapath::VmKey vm_;
  datapath::Annotation last_annotation_ = 0;
  /// Equals SteeringSlot::diversion if every packet that was diverted in this round has been read.
  uint64_t diversion_ = 0;
  uint32_t round_generation_ = 0;
  protocol::Time round_end_ = protocol::kDistantPast;
};

std::unique_ptr<datapath::BridgePort> GuestDirectory::create_port(datapath::VmKey vm) {
  return std::make_unique<Port>(*this, vm);
}

void GuestDirectory::load_slots(const Steering* steering, const AddressMap& addresses,
                                std::function<void()> on_location_changed) {
  auto snapshot = std::make_shared<Snapshot>();
  snapshot->on_location_changed = std::move(on_location_changed);
  if (steering != nullptr) {
    std::tie(snapshot->state, snapshot->slots) = steering->share_memory();
    snapshot->receiver_sets = steering->get_receiver_sets();
    snapshot->drops = steering->get_guest_drops();
    snapshot->unlisted_addresses = steering->get_unlisted_addresses();
    for (const auto& [ifindex, device] : steering->list_devices()) {
      SteeringSlot& slot = steering->get_slots()[device.slot];
      if (device.role == kRoleGuest && slot.mac != 0) {
        snapshot->slots_by_vm[{device.vni, slot.mac}] = &slot;
      }
    }
    for (const auto& [key, index] : addresses) {
      if (key.slot != 0) {
        snapshot->further_macs[{&steering->get_slots()[key.slot], index}] = key.mac;
      } else if (index != 0) {
        snapshot->exclusive_macs.insert({key.vni, key.mac});
      }
    }
  }
  const std::scoped_lock lock(mutex_);
  snapshot_ = std::move(snapshot);
}

void GuestDirectory::announce_slot(datapath::VmKey vm, uint32_t slot_index) {
  const auto snapshot = get_snapshot();
  const std::scoped_lock lock(snapshot->announcement_mutex);
  snapshot->announced_slots[vm] = &snapshot->slots.get()[slot_index];
}

void GuestDirectory::announce_address(const AddressKey& key, uint32_t index) {
  const auto snapshot = get_snapshot();
  const std::scoped_lock lock(snapshot->announcement_mutex);
  snapshot->announced_macs[{&snapshot->slots.get()[key.slot], index}] = key.mac;
}

void GuestDirectory::record_former_port(datapath::VmKey vm, uint32_t slot_index) {
  const auto snapshot = get_snapshot();
  const SteeringSlot* slot = &snapshot->slots.get()[slot_index];
  const auto now = std::chrono::steady_clock::now();
  auto port = std::make_shared<FormerPort>(FormerPort{now, slot_index, *slot});
  // Only this thread changes announced_macs.
  for (const auto* macs : {&snapshot->further_macs, &std::as_const(snapshot->announced_macs)}) {
    for (auto entry = macs->lower_bound({slot, 0});
         entry != macs->end() && entry->first.first == slot; ++entry) {
      port->further_macs[entry->first.second] = entry->second;
    }
  }
  const std::scoped_lock lock(mutex_);
  std::erase_if(former_ports_, [&](const auto& entry) {
    return now - entry.second->removal_time > kFormerPortLifetime;
  });
  former_ports_[vm] = std::move(port);
}

std::shared_ptr<const GuestDirectory::FormerPort> GuestDirectory::find_former_port(
    datapath::VmKey vm) {
  const std::scoped_lock lock(mutex_);
  const auto entry = former_ports_.find(vm);
  return entry != former_ports_.end() ? entry->second : nullptr;
}

GuestDrops GuestDirectory::get_drops(datapath::VmKey vm) {
  const auto snapshot = get_snapshot();
  return snapshot && snapshot->drops
             ? snapshot->drops->find_entry({vm.mac, vm.vni, 0}).value_or(GuestDrops())
             : GuestDrops();
}

std::shared_ptr<const GuestDirectory::Snapshot> GuestDirectory::get_snapshot() {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

}  // namespace overlay::bridge
