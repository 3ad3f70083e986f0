// LocalPorts' part in the frames for the guests of one Linux bridge. A bridge floods each write of
// a group-addressed frame to all its ports. So each port queues its own copy, and the first port
// to send it does so for all that have it next.
#include <algorithm>

#include "datapath/local_ports.h"
#include "wire/flow_hash.h"

namespace overlay::datapath {
namespace {

/// Fragments are not shared: conntrack gives a reassembled datagram to the receivers of its first
/// fragment, and the others may have the later ones next at different times.
bool is_shareable(wire::Bytes frame) {
  return wire::is_multicast(wire::load_mac(frame.data())) &&
         wire::classify_flow(frame).part == wire::FlowInfo::Part::kWhole;
}

}  // namespace

size_t LocalPorts::send_bridged_frames(LocalPort& port, std::span<const wire::Bytes> frames,
                                       size_t& other_count) {
  size_t sent_count = 0;
  while (sent_count < frames.size()) {
    const auto rest = frames.subspan(sent_count);
    const size_t unshared_count = std::ranges::find_if(rest, is_shareable) - rest.begin();
    const size_t count = unshared_count != 0 ? send_frames(port, rest.first(unshared_count))
                                             : send_group_frame(port, rest.front(), other_count);
    sent_count += count;
    if (count < std::max<size_t>(unshared_count, 1)) {
      break;
    }
  }
  return sent_count;
}

size_t LocalPorts::send_group_frame(LocalPort& port, wire::Bytes frame, size_t& other_count) {
  if (!port.can_send()) {
    return 0;
  }
  std::vector<std::pair<LocalPort*, ReceiveQueue::Reader>> receivers;
  std::vector<wire::MacAddress> macs;
  for (auto entry = ports_.lower_bound({port.key.vni, 0});
       entry != ports_.end() && entry->first.vni == port.key.vni; ++entry) {
    LocalPort& other = *entry->second;
    if (&other == &port || other.queue->empty() || !other.has_bridge() || !other.can_send()) {
      continue;
    }
    ReceiveQueue::Reader reader(*other.queue);
    wire::Bytes oldest = reader.get_oldest_frame();
    for (size_t count = 0; count < kBatchSize && !oldest.empty() && !is_shareable(oldest) &&
                           send_frames(other, {&oldest, 1}) != 0;
         ++count, ++other_count) {
      reader.remove_oldest_frame();
      oldest = reader.get_oldest_frame();
    }
    if (std::ranges::equal(oldest, frame)) {
      receivers.emplace_back(&other, std::move(reader));
      macs.push_back(other.key.mac);
    }
  }
  const OwnedFrame copy =
      macs.empty() ? OwnedFrame() : port.device->bridge->make_shared_copy(frame, macs);
  if (copy.empty()) {
    return send_frames(port, {&frame, 1});
  }
  if (port.device->send(std::array{wire::Bytes(copy)}) == 0) {
    return 0;
  }
  count_deliveries(port, {&frame, 1});
  for (auto& [receiver, reader] : receivers) {
    count_deliveries(*receiver, {&frame, 1});
    reader.remove_oldest_frame();
  }
  other_count += receivers.size();
  return 1;
}

}  // namespace overlay::datapath
