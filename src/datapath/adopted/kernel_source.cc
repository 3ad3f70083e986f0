#include "datapath/adopted/kernel_source.h"

#include <atomic>

#include "datapath/adopted/transmit_admission.h"
#include "datapath/tables.h"
#include "wire/frame_sample.h"

namespace overlay::datapath {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kWindowFrameCount = 256;
/// More than one window, because the first one also has the arrivals of a pause of the worker.
constexpr uint32_t kWaitLagFrameCount = 2 * kWindowFrameCount;
/// About the largest window of a TCP connection.
constexpr uint32_t kTcpLagFrameCount = 4096;
constexpr uint32_t kMaxLagFrameCount = 32768;
/// Many windows of TCP aggregates. A time would also pass while the worker has no CPU.
constexpr uint32_t kMaxReturnedPacketCount = 2048;
/// The worker renews the pressure after each read, so none applies while it does not run.
constexpr protocol::Duration kPressureLifetime = 2ms;
/// If the relay is not empty after this time, other frames fill it, and the guest is left alone for
/// kPressurePause.
constexpr protocol::Duration kMaxPressureDuration = 250ms;
constexpr protocol::Duration kPressurePause = 2s;

constexpr uint64_t kByteMask = (uint64_t{1} << kSourceByteBits) - 1;

/// Returns how far `shared` has advanced since `last`, and updates that.
template <typename Integer>
Integer take_increase(Integer& shared, Integer& last) {
  const Integer value = std::atomic_ref(shared).load();
  return value - std::exchange(last, value);
}

}  // namespace

std::unique_ptr<KernelSource> KernelSource::create_source(TransmitTables& tables, LocalPort& port,
                                                          uint16_t first_source_port,
                                                          Counters& counters) {
  for (TransmitSource& entry : tables.sources) {
    if (uint32_t free = 0;
        std::atomic_ref(entry.first_source_port).load() == 0 &&
        std::atomic_ref(entry.first_source_port).compare_exchange_strong(free, first_source_port)) {
      return std::make_unique<KernelSource>(entry, port, counters);
    }
  }
  return nullptr;
}

KernelSource::KernelSource(TransmitSource& entry, LocalPort& port, Counters& counters)
    : entry_(entry),
      port_(port),
      counters_(counters),
      encapsulation_(port.vm->encapsulation),
      totals_(load_shared(entry.totals)),
      limit_drop_totals_(load_shared(entry.limit_drop_totals)),
      overload_drop_count_(load_shared(entry.overload_drop_count)),
      admitted_byte_count_(port.input.get_admitted_byte_count()),
      follower_count_(load_shared(entry.follower_count)) {
  for (const wire::Format format : wire::kFormats) {
    const PrebuiltHeader& header = encapsulation_->tagged[format];
    entry.header_sizes[format] = header.size;
    std::memcpy(entry.headers[format], header.bytes.data(), sizeof(entry.headers[format]));
  }
  write_limit();
  set_pressure(Pressure::kNone, protocol::kDistantPast);
  port.kernel_source = this;
}

void KernelSource::free_entry(protocol::Time now) {
  collect_counts(now);
  port_.kernel_source = nullptr;
  std::atomic_ref(entry_.first_source_port).store(0);
}

bool KernelSource::has_current_headers() const { return port_.vm->encapsulation == encapsulation_; }

void KernelSource::write_limit() {
  const RateLimiter& limiter = port_.input.get_byte_limiter();
  const double byte_cost_ns = limiter.is_enabled() ? 1e9 / limiter.get_rate() : 0;
  const auto byte_cost = static_cast<uint64_t>(byte_cost_ns * (1 << 16));
  if (std::atomic_ref(entry_.byte_cost).exchange(byte_cost) != byte_cost || route_count == 0) {
    // The classifier's bucket begins with what the worker's holds.
    const double used_byte_count = std::max(limiter.get_capacity() - limiter.get_tokens(), 0.0);
    std::atomic_ref(entry_.limit_time_ns)
        .store(limiter.get_update_time().time_since_epoch().count() +
               static_cast<int64_t>(used_byte_count * byte_cost_ns));
    std::atomic_ref(entry_.limit_burst_ns)
        .store(static_cast<int64_t>(limiter.get_capacity() * byte_cost_ns));
  }
}

void KernelSource::collect_counts(protocol::Time now) {
  const uint64_t sent = take_increase(entry_.totals, totals_);
  const uint64_t limited = take_increase(entry_.limit_drop_totals, limit_drop_totals_);
  const uint64_t limited_count = limited >> kSourceByteBits;
  const uint32_t overload_count = take_increase(entry_.overload_drop_count, overload_drop_count_);
  VmCounters& counters = port_.counters;
  counters[kVmSentFrames] += (sent >> kSourceByteBits) + limited_count + overload_count;
  counters[kVmSentBytes] += (sent & kByteMask) + (limited & kByteMask);
  counters[kVmSentDrops] += limited_count + overload_count;
  counters[kVmLimitDrops] += limited_count;
  counters_[kDropLimit] += limited_count;
  counters_[kDropOverload] += overload_count;
  if (port_.input.get_byte_limiter().is_enabled()) {
    const uint64_t byte_count = port_.input.get_admitted_byte_count();
    charge_limit(entry_, byte_count - std::exchange(admitted_byte_count_, byte_count),
                 now.time_since_epoch().count());
    port_.input.charge_bytes(sent & kByteMask);
  }
}

void KernelSource::limit_followers(protocol::Time now) {
  if (window_frame_count_ >= kWindowFrameCount) {
    const uint64_t arrival_count = take_increase(entry_.follower_count, follower_count_);
    const bool is_lagging = 8 * arrival_count >= uint64_t{7} * window_frame_count_;
    lagging_frame_count_ = is_lagging ? lagging_frame_count_ + window_frame_count_ : 0;
    window_frame_count_ = 0;
  }
  Pressure pressure = lagging_frame_count_ >= kMaxLagFrameCount    ? Pressure::kDropAll
                      : lagging_frame_count_ >= kTcpLagFrameCount  ? Pressure::kDropTcp
                      : lagging_frame_count_ >= kWaitLagFrameCount ? Pressure::kWait
                                                                   : Pressure::kNone;
  // Each step lasts until the relay is empty.
  pressure = std::max({pressure, pressure_,
                       returned_packet_count_ >= kMaxReturnedPacketCount ? Pressure::kDropTcp
                       : returned_packet_count_ != 0                     ? Pressure::kWait
                                                                         : Pressure::kNone});
  pressure_start_ = pressure != pressure_ ? now : pressure_start_;
  if (pressure != Pressure::kNone && now - pressure_start_ > kMaxPressureDuration) {
    next_pressure_time_ = now + kPressurePause;
  }
  if (now < next_pressure_time_) {
    pressure = Pressure::kNone;
    lagging_frame_count_ = 0;
  }
  if (pressure != Pressure::kNone || pressure_ != Pressure::kNone) {
    set_pressure(pressure, now + kPressureLifetime);
  }
}

bool KernelSource::return_aggregate(wire::Bytes aggregate, protocol::Time now) {
  const wire::TransportHeader transport = wire::find_transport_header(aggregate);
  uint64_t identifier = kReturnRefused;
  // The classifier would refuse a packet with a VLAN tag.
  if (transport.protocol == wire::kProtocolTcp &&
      transport.link.size == wire::kEthernetHeaderSize &&
      transport.offset + sizeof identifier <= aggregate.size()) {
    std::memcpy(&identifier, &aggregate[transport.offset], sizeof identifier);
  }
  if (identifier <= kReturnSent) {
    return false;
  }
  const std::atomic_ref state(entry_.returned_packet);
  state = identifier;
  port_.device->return_aggregate();
  // The classifier has run within that write, unless Linux has deferred the CPU's backlog.
  state.compare_exchange_strong(identifier, kReturnRefused);
  while (state == kReturnClaimed) {
  }
  if (state.exchange(kReturnRefused) != kReturnSent) {
    return false;
  }
  port_.device->pop_aggregate();
  ++returned_packet_count_;
  limit_followers(now);
  return true;
}

void KernelSource::on_relay_empty() {
  returned_packet_count_ = 0;
  window_frame_count_ = lagging_frame_count_ = 0;
  follower_count_ = load_shared(entry_.follower_count);
  if (pressure_ != Pressure::kNone) {
    set_pressure(Pressure::kNone, protocol::kDistantPast);
  }
}

void KernelSource::set_pressure(Pressure pressure, protocol::Time end_time) {
  pressure_ = pressure;
  const auto write_time = [&](int64_t& time_ns, bool applies) {
    std::atomic_ref(time_ns).store(applies ? end_time.time_since_epoch().count() : 0);
  };
  write_time(entry_.wait_until_ns, pressure == Pressure::kWait);
  write_time(entry_.drop_tcp_until_ns, pressure == Pressure::kDropTcp);
  write_time(entry_.drop_all_until_ns, pressure == Pressure::kDropAll);
}

}  // namespace overlay::datapath
