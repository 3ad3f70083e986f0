#include "bridge/owner_change.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include "bridge/bpf_object.h"
#include "bridge/clsact_qdisc.h"
#include "common/address.h"
#include "wire/udp_port.h"

OVERLAY_EMBED_FILE(hand_back_object, BPF_OBJECT_PATH);

namespace overlay::bridge {
namespace {

using namespace std::chrono_literals;
using protocol::Duration;
using protocol::Time;
using Clock = std::chrono::steady_clock;

/// A packet that has not left the segmenter by then was dropped in it.
constexpr Duration kSegmenterTimeout = 200ms;
/// Lets a packet that passed the classifier just before the change reach overlayd's queue.
constexpr Duration kClassifierExitDelay = 100us;
/// The traffic is observed for at least this part of the longest expected hold.
constexpr int kObservationDivisor = 8;
/// The bookkeeping of one held frame, and the rounding of its allocation.
constexpr uint64_t kFrameOverheadBytes = 256;
/// Replies are read between this many peers, so that no spread begins late.
constexpr int kPeerBatchSize = 16;

/// Returns the peers that have an address in `current` which they lack in `earlier`.
PeerSet list_changed_peers(const PeersByNetwork& earlier, const PeersByNetwork& current) {
  PeerSet peers;
  const NetworkPeers no_network;
  for (const auto& [vni, network] : current) {
    const NetworkPeers& earlier_network = earlier.contains(vni) ? earlier.at(vni) : no_network;
    for (const auto& [mac, hosts] : network.hosts_by_mac) {
      const auto entry = earlier_network.hosts_by_mac.find(mac);
      if (entry == earlier_network.hosts_by_mac.end() || entry->second != hosts) {
        peers.insert(hosts.begin(), hosts.end());
      }
    }
    // A gateway gets the frames for every address that the network has lost.
    if (network != earlier_network) {
      peers.insert(network.gateway_hosts.begin(), network.gateway_hosts.end());
    }
  }
  return peers;
}

}  // namespace

void FlushProgress::report_peer(wire::Ipv4Address peer, Time last_packet_time) {
  const std::lock_guard lock(mutex_);
  PeerReports& reports = peers_[peer];
  ++reports.count;
  protocol::advance_time(reports.last_packet_time, last_packet_time);
}

std::optional<Time> FlushProgress::find_last_packet_time(wire::Ipv4Address peer) const {
  const std::lock_guard lock(mutex_);
  const auto reports = peers_.find(peer);
  return reports != peers_.end() && reports->second.count == worker_count_
             ? std::optional(reports->second.last_packet_time)
             : std::nullopt;
}

OwnerChange::OwnerChange(Steering steering, const PeersByNetwork& networks, size_t capacity_bytes)
    : steering_(std::move(steering)), capacity_bytes_(capacity_bytes), networks_(networks) {
  schedule_ = std::make_shared<datapath::ReleaseSchedule>(destinations_.list_peers());
  if (steering_.get_owner() == kOwnerDaemon) {
    attach_uplink_programs();
  }
  observed_since_ = Clock::now();
}

OwnerChange::~OwnerChange() {
  if (thread_.joinable()) {
    thread_.request_stop();
    thread_.join();
  }
  try {
    for (const int ifindex : attached_uplinks_) {
      detach_program(ifindex, kHandBackSite);
    }
  } catch (const std::runtime_error& error) {
    spdlog::warn("{}", error.what());
  }
}

void OwnerChange::attach_uplink_programs() {
  const common::FileDescriptor program =
      BpfObject({hand_back_object_begin, hand_back_object_end},
                {steering_.get_ingress_program(), steering_.get_egress_program()},
                "load the program of the hand-back")
          .open_program(std::string(kHandBackSite.program_name));
  for (const auto& [ifindex, device] : steering_.list_devices()) {
    if (device.role == kRoleUplink && find_program(ifindex, kIngressSite)) {
      attach_program(program.get(), ifindex, kHandBackSite,
                     static_cast<HookType>(steering_.get_state().hook_type));
      attached_uplinks_.push_back(ifindex);
    }
  }
}

void OwnerChange::add_clsact_qdisc(int ifindex) {
  add_clsact_qdisc_without_loss(netlink_, steering_, hold_, ifindex);
}

void OwnerChange::measure_paths(std::optional<Duration> known_spread,
                                std::function<void(const std::string&)> on_finished) {
  survey_.reset();
  meter_ = std::make_shared<io::SpreadMeter>(steering_.get_state().host_address, known_spread);
  survey_.emplace(destinations_, observed_since_, meter_, std::move(on_finished));
}

void OwnerChange::update_networks(const PeersByNetwork& networks) {
  survey_.reset();
  if (networks != networks_) {
    changed_peers_.merge(list_changed_peers(networks_, networks));
    networks_ = networks;
    destinations_.set_networks(networks);
    schedule_ = std::make_shared<datapath::ReleaseSchedule>(destinations_.list_peers());
  }
}

void OwnerChange::start(Plan plan, Callbacks callbacks) {
  plan_ = std::move(plan);
  callbacks_ = std::move(callbacks);
  survey_.reset();
  if (meter_) {
    plan_.peers.insert(meter_->get_results().begin(), meter_->get_results().end());
  }
  for (const wire::Ipv4Address peer : destinations_.list_peers()) {
    const bool is_measured = !meter_ || plan_.peers.contains(peer);
    peers_.emplace(peer, Peer{protocol::OwnerDrain(plan_.peers[peer]), is_measured});
  }
  thread_ = std::jthread([this](const std::stop_token& stop) { run_change(stop); });
}

void OwnerChange::check_capacity() const {
  Duration longest_hold{};
  for (const auto& [address, peer] : peers_) {
    if (peer.is_measured) {
      longest_hold = std::max(longest_hold, peer.drain.get_expected_duration());
    }
  }
  std::this_thread::sleep_until(observed_since_ + longest_hold / kObservationDivisor);
  const std::chrono::duration<double> observed_duration = Clock::now() - observed_since_;
  double total_bytes = 0;
  std::pair<double, wire::Ipv4Address> largest_holder;
  for (const auto& [address, peer] : peers_) {
    const Destinations::Traffic traffic = destinations_.get_traffic(address);
    const double bytes =
        static_cast<double>(traffic.byte_count + traffic.frame_count * kFrameOverheadBytes) *
        (peer.drain.get_expected_duration() / observed_duration);
    total_bytes += bytes;
    largest_holder = std::max(largest_holder, {bytes, address});
  }
  // The other half is for traffic that grows.
  if (const size_t limit = capacity_bytes_ / 2; total_bytes > static_cast<double>(limit)) {
    throw std::runtime_error(fmt::format(
        "keeping the order would hold {:.0f} MiB, and the limit is {} MiB; the frames for {} must "
        "wait {} ms. Let that peer answer TCP to port {}, pass --path-delay-spread-us, or raise "
        "hold_capacity_mib (--force proceeds, and may lose frames)",
        total_bytes / (1 << 20), limit >> 20, common::format_ipv4(largest_holder.second),
        peers_.at(largest_holder.second).drain.get_expected_duration() / 1ms,
        wire::get_vxlan_port()));
  }
}

void OwnerChange::change_owner() {
  if (std::atomic_ref(steering_.get_state().is_being_removed).load() ||
      steering_.get_owner() == plan_.new_owner) {
    throw std::runtime_error("another command has changed the classifier meanwhile");
  }
  closed_at_ = Clock::now();
  hold_.close_gate(kHostHoldIndex);
  if (is_hand_back()) {
    hold_.close_gate(destinations_.get_index(kAllPeers));
    for (const auto& [address, peer] : peers_) {
      hold_.close_gate(destinations_.get_index(address));
    }
  }
  std::this_thread::sleep_for(PacketHold::kSoftirqDelay);
  // See count_segmenter_packets().
  const std::atomic_ref segmenter_count(destinations_.get_gate(kUnknownDestination));
  while (static_cast<int64_t>(segmenter_count.load()) > 0 &&
         Clock::now() < closed_at_ + kSegmenterTimeout) {
    std::this_thread::sleep_for(kClassifierExitDelay);
  }
  changed_at_ = Clock::now();
  flush_deadline_ = changed_at_ + kFlushTimeout;
  schedule_->set_change_time(changed_at_);
  steering_.set_owner(plan_.new_owner);
  if (is_hand_back()) {
    std::this_thread::sleep_for(kClassifierExitDelay);
    flush_ = callbacks_.start_flush(destinations_.list_peers());
  }
}

bool OwnerChange::advance_received_packets(Time now) {
  if (is_hand_back() && !flush_->are_received_packets_delivered() && now < flush_deadline_) {
    return false;
  }
  if (now > changed_at_ + kFlushTimeout) {
    hold_.open_gate(kHostHoldIndex);
  }
  return hold_.release_packets(kHostHoldIndex, [](Time) { return true; });
}

void OwnerChange::advance_drain(wire::Ipv4Address address, Peer& peer, Time now) {
  if (!peer.drain.is_flushed()) {
    const Destinations::Traffic traffic = destinations_.get_traffic(address);
    std::optional<Time> last_packet_time = std::min(traffic.last_frame_time, now);
    if (is_hand_back()) {
      last_packet_time = now < flush_deadline_ ? flush_->find_last_packet_time(address) : now;
    } else if (changed_peers_.contains(address)) {
      last_packet_time = now;
    }
    if (!last_packet_time) {
      return;
    }
    peer.earlier_frame_count = traffic.frame_count;
    peer.drain.on_flushed(std::max(*last_packet_time, observed_since_),
                          /*is_idle=*/*last_packet_time < observed_since_, now);
  }
  const bool is_waiting =
      peer.is_measured || destinations_.get_traffic(address).last_frame_time >= closed_at_;
  if (is_waiting && !peer.is_measured && !peer.drain.is_drained(now)) {
    meter_->add_peer(address);
    if (const auto result = meter_->get_results().find(address);
        result != meter_->get_results().end()) {
      peer.is_measured = true;
      peer.drain.on_measured(result->second, now);
    }
  }
  if (peer.drain.poll_echo(now)) {
    prober_.send_request(address);
  }
  if (peer.drain.is_drained(now)) {
    peer.is_drained = true;
    schedule_->set_drain_time(address, now);
    if (is_waiting) {
      result_.hold_duration = std::max(result_.hold_duration, now - changed_at_);
    }
    if (!is_hand_back()) {
      const uint64_t count =
          destinations_.get_traffic(address).frame_count - peer.earlier_frame_count;
      peer.has_held_frames = count != 0;
      result_.held_count += count;
    }
  }
}

bool OwnerChange::advance_release(wire::Ipv4Address address, const Peer& peer, Time now) {
  if (!is_hand_back()) {
    return !peer.has_held_frames || schedule_->get_release_time(address, now) <= now;
  }
  const uint32_t gate_index = destinations_.get_index(address);
  if (schedule_->get_release_time(address, now) + kFlushTimeout <= now) {
    hold_.open_gate(gate_index);
  }
  return hold_.release_packets(gate_index, [&](Time held_at) {
    return schedule_->get_release_time(address, held_at) <= now;
  });
}

bool OwnerChange::advance_peers() {
  if (meter_ && !meter_->is_idle()) {
    meter_->run_step(/*timeout=*/{});
  }
  bool are_all_drained = true;
  int visited_count = 0;
  for (auto entry = peers_.begin(); entry != peers_.end(); ++visited_count) {
    auto& [address, peer] = *entry;
    if (visited_count % kPeerBatchSize == 0) {
      for (const wire::Ipv4Address replier : prober_.receive_replies()) {
        if (const auto other = peers_.find(replier);
            other != peers_.end() && other->second.drain.is_flushed()) {
          other->second.drain.on_echo_reply(Clock::now());
        }
      }
    }
    const Time now = Clock::now();
    if (!peer.is_drained) {
      advance_drain(address, peer, now);
    }
    are_all_drained &= peer.is_drained;
    entry = peer.is_drained && advance_release(address, peer, now) ? peers_.erase(entry)
                                                                   : std::next(entry);
  }
  if (are_all_drained) {
    hold_.open_gate(destinations_.get_index(kAllPeers));
  }
  return peers_.empty();
}

void OwnerChange::run_change(const std::stop_token& stop) {
  // Without the privilege for this, a busy host only lengthens the holds.
  ::setpriority(PRIO_PROCESS, ::gettid(), PRIO_MIN);
  try {
    if (!plan_.is_forced) {
      check_capacity();
    }
    change_owner();
  } catch (const std::runtime_error& error) {
    callbacks_.on_owner_changed(error.what());
    callbacks_.on_finished({});
    return;
  }
  for (bool is_receiving = false;;) {
    if (stop.stop_requested()) {
      flush_deadline_ = protocol::kDistantPast;
    }
    const uint64_t earlier_count = hold_.get_released_count();
    hold_.collect_packets();
    if (!is_receiving && advance_received_packets(Clock::now())) {
      is_receiving = true;
      result_.hold_duration = std::max<Duration>(result_.hold_duration, Clock::now() - closed_at_);
      callbacks_.on_owner_changed({});
    }
    const bool are_peers_finished = advance_peers();
    if (is_receiving && (are_peers_finished || (stop.stop_requested() && !is_hand_back()))) {
      break;
    }
    if (hold_.get_released_count() == earlier_count) {
      std::this_thread::sleep_for(datapath::ReleaseSchedule::kPollInterval);
    }
  }
  result_.held_count += hold_.get_held_count();
  result_.dropped_count = hold_.get_dropped_count();
  callbacks_.on_finished(result_);
}

}  // namespace overlay::bridge
