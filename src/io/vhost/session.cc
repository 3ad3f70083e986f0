#include "io/vhost/session.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <cstring>
#include <filesystem>

#include "common/system_error.h"
#include "common/unix_socket.h"
#include "io/vhost/reclaimer.h"

namespace overlay::io::vhost {
namespace {

// A front end that reconnects keeps the features that it negotiated, so never remove one.
constexpr uint64_t kBaseFeatures =
    kFeatureMergeableBuffers | kFeatureGuestAnnounce | kFeatureLogAll | kFeatureAnyLayout |
    kFeatureIndirectDescriptors | kFeatureProtocolFeatures | kFeatureVersion1 | kFeatureInOrder;
constexpr uint64_t kBaseProtocolFeatures =
    kProtocolFeatureLogFile | kProtocolFeatureRarp | kProtocolFeatureReplyAck;
constexpr uint64_t kOffloadFeatures =
    kTransmitOffloadFeatures | kReceiveOffloadFeatures | kFeatureMultiqueue;

uint64_t check_features(uint64_t features, uint64_t offered_features) {
  if ((features & ~offered_features) != 0) {
    throw ProtocolError(
        fmt::format("feature bits {:#x} were not offered", features & ~offered_features));
  }
  return features;
}

/// True for the requests for which Session::apply_request() returns a value.
bool has_own_reply(Request request) {
  return request == Request::kGetFeatures || request == Request::kGetProtocolFeatures ||
         request == Request::kGetQueueCount || request == Request::kSetLogBase ||
         request == Request::kGetRingBase;
}

/// Adding another kind of descriptor to epoll can fail at any time, also in a later process.
common::FileDescriptor check_eventfd(common::FileDescriptor descriptor) {
  if (std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", descriptor.get())) !=
      "anon_inode:[eventfd]") {
    throw ProtocolError("a kick descriptor must be an eventfd");
  }
  return descriptor;
}

}  // namespace

Session::Session(const state::VhostSession& state, ExportReader& reader)
    : connection_(reader.take_descriptor(state.connection())),
      offers_offloads_(state.offers_offloads()),
      message_(state.partial_message().begin(), state.partial_message().end()),
      features_(check_features(state.features(), get_offered_features())),
      protocol_features_(
          check_features(state.protocol_features(), get_offered_protocol_features())),
      has_pair_count_decreased_(state.has_pair_count_decreased()),
      is_announcement_requested_(state.is_announcement_requested()) {
  for (const uint32_t reference : state.partial_message_descriptors()) {
    message_descriptors_.push_back(reader.take_descriptor(reference));
  }
  memory_.import_state(state, reader);
  for (int index = 0; index < state.queues_size(); ++index) {
    const state::Virtqueue& queue = state.queues(index);
    get_queue(index) = {
        .size = queue.size(),
        .descriptor_address = queue.descriptor_address(),
        .available_address = queue.available_address(),
        .used_address = queue.used_address(),
        .log_address = queue.has_log_address() ? std::optional(queue.log_address()) : std::nullopt,
        .base_index = static_cast<uint16_t>(queue.base_index()),
        .is_base_pending = queue.is_base_pending(),
        .skipped_count = static_cast<uint16_t>(queue.skipped_count()),
        .enabled = queue.enabled(),
        .is_polled = queue.is_polled(),
        .kick = reader.take_optional_descriptor(queue.kick()),
        .call = reader.take_optional_descriptor(queue.call()),
    };
  }
}

void Session::export_state(state::VhostSession& state, ExportWriter& writer) const {
  state.set_connection(writer.add_descriptor(connection_));
  state.set_features(features_);
  state.set_protocol_features(protocol_features_);
  state.set_offers_offloads(offers_offloads_);
  state.set_has_pair_count_decreased(has_pair_count_decreased_);
  // QEMU accepts the protocol feature when it connects, and its guest can take the others later.
  if ((features_ & kOffloadFeatures) != 0 || queues_.size() > kQueuesPerPair ||
      (protocol_features_ & kProtocolFeatureMultiqueue) != 0) {
    writer.require_version(3);
  }
  state.set_is_announcement_requested(is_announcement_requested_);
  state.mutable_partial_message()->assign(message_.begin(), message_.end());
  for (const common::FileDescriptor& descriptor : message_descriptors_) {
    state.add_partial_message_descriptors(writer.add_descriptor(descriptor));
  }
  memory_.export_state(state, writer);
  for (const QueueConfig& config : queues_) {
    state::Virtqueue& queue = *state.add_queues();
    queue.set_size(config.size);
    queue.set_descriptor_address(config.descriptor_address);
    queue.set_available_address(config.available_address);
    queue.set_used_address(config.used_address);
    if (config.log_address) {
      queue.set_log_address(*config.log_address);
    }
    queue.set_base_index(config.base_index);
    queue.set_is_base_pending(config.is_base_pending);
    queue.set_skipped_count(config.skipped_count);
    queue.set_enabled(config.enabled);
    queue.set_is_polled(config.is_polled);
    if (config.is_polled || config.skipped_count != 0) {
      writer.require_version(2);
    }
    queue.set_kick(writer.add_descriptor(config.kick));
    queue.set_call(writer.add_descriptor(config.call));
  }
}

uint64_t Session::get_offered_features() const {
  return kBaseFeatures | (offers_offloads_ ? kOffloadFeatures : 0);
}

uint64_t Session::get_offered_protocol_features() const {
  return kBaseProtocolFeatures | (offers_offloads_ ? kProtocolFeatureMultiqueue : 0);
}

QueueConfig& Session::get_queue(uint64_t queue_index) {
  const uint64_t pair_index = queue_index / kQueuesPerPair;
  if (pair_index >= get_max_pair_count()) {
    throw ProtocolError(fmt::format("queue {} does not exist: the device's queue pair limit is {}",
                                    queue_index, get_max_pair_count()));
  }
  if (queue_index >= queues_.size()) {
    queues_.resize((pair_index + 1) * kQueuesPerPair);
  }
  return queues_[queue_index];
}

uint32_t Session::count_enabled_pairs() const {
  size_t count = 1;
  while (count < queues_.size() / kQueuesPerPair &&
         queues_[count * kQueuesPerPair + kReceiveQueue].enabled) {
    ++count;
  }
  return count;
}

bool Session::is_awaiting_log() const {
  return (features_ & kFeatureLogAll) != 0 && (protocol_features_ & kProtocolFeatureLogFile) != 0 &&
         !memory_.has_log();
}

bool Session::is_queue_running(uint32_t queue_index) const {
  const QueueConfig& queue = queues_[queue_index];
  return queue.kick && (queue.enabled || (features_ & kFeatureProtocolFeatures) == 0) &&
         !is_awaiting_log();
}

bool Session::has_lost_features() const {
  return (features_ & ~kFeatureLogAll) == kFeatureProtocolFeatures;
}

bool Session::is_awaiting_features() const {
  return has_lost_features() && std::ranges::none_of(queues_, [&](const QueueConfig& queue) {
           // Nothing announces the first buffer of a polled queue.
           return queue.kick && (queue.is_polled || Virtqueue::has_had_buffer(memory_, queue));
         });
}

void Session::restore_lost_features() {
  if (has_lost_features()) {
    features_ |= Virtqueue::infer_features(memory_, queues_[kReceiveQueue]);
    // A driver without them leaves the header's fields zero. The receive offloads are optional.
    features_ |= get_offered_features() & kTransmitOffloadFeatures;
  }
}

MessageHeader Session::get_header() const {
  MessageHeader header;
  std::memcpy(&header, message_.data(), sizeof(header));
  if ((header.flags & kFlagVersionMask) != kFlagVersion || header.payload_size > kMaxPayloadSize) {
    throw ProtocolError(fmt::format("request {} has invalid flags {:#x} or payload size {}",
                                    static_cast<uint32_t>(header.request), header.flags,
                                    header.payload_size));
  }
  return header;
}

template <typename Value>
Value Session::get_payload(size_t offset) const {
  if (sizeof(MessageHeader) + offset + sizeof(Value) > message_.size()) {
    throw ProtocolError(fmt::format("the payload of request {} is shorter than {} bytes",
                                    static_cast<uint32_t>(get_header().request),
                                    offset + sizeof(Value)));
  }
  Value value;
  std::memcpy(&value, message_.data() + sizeof(MessageHeader) + offset, sizeof(value));
  return value;
}

common::FileDescriptor Session::take_descriptor(size_t index) {
  if (index >= message_descriptors_.size()) {
    throw ProtocolError(fmt::format("request {} lacks descriptor {}",
                                    static_cast<uint32_t>(get_header().request), index));
  }
  return std::move(message_descriptors_[index]);
}

Session::ReadResult Session::read_message() {
  while (true) {
    const bool has_header = message_.size() >= sizeof(MessageHeader);
    const size_t expected_size =
        sizeof(MessageHeader) + (has_header ? get_header().payload_size : 0);
    if (message_.size() >= expected_size) {
      return ReadResult::kComplete;
    }
    std::array<uint8_t, kMaxPayloadSize> buffer;
    const ssize_t size = common::receive_with_descriptors(
        connection_.get(), std::span(buffer).first(expected_size - message_.size()),
        message_descriptors_, MSG_DONTWAIT);
    if (size < 0 && errno == EAGAIN) {
      return ReadResult::kIncomplete;
    }
    if (size == 0 || (size < 0 && errno == ECONNRESET)) {
      return ReadResult::kClosed;
    }
    common::check_system_call(size, "receive request");
    if (message_descriptors_.size() > kMaxRegionCount) {
      throw ProtocolError(fmt::format("a request has more than {} descriptors", kMaxRegionCount));
    }
    message_.insert(message_.end(), buffer.begin(), buffer.begin() + size);
  }
}

bool Session::has_unread_input() const {
  pollfd entry = {.fd = connection_.get(), .events = POLLIN};
  return ::poll(&entry, 1, 0) > 0;
}

void Session::handle_message() {
  const MessageHeader header = get_header();
  if ((header.flags & kFlagNeedReply) != 0 && !has_own_reply(header.request)) {
    unacknowledged_request_ = header.request;
  }
  if (const std::optional<uint64_t> reply = apply_request(header.request)) {
    send_reply(header.request, *reply);
  }
  message_.clear();
  for (common::FileDescriptor& unused : std::exchange(message_descriptors_, {})) {
    reclaim_file(std::move(unused));
  }
}

void Session::acknowledge_request(bool is_success) {
  if (const auto request = std::exchange(unacknowledged_request_, std::nullopt)) {
    send_reply(*request, is_success ? 0 : 1, /*may_fail=*/!is_success);
  }
}

std::optional<uint64_t> Session::apply_request(Request request) {
  switch (request) {
    case Request::kGetFeatures:
      return get_offered_features();
    case Request::kSetFeatures:
      features_ = check_features(get_payload<uint64_t>(), get_offered_features());
      break;
    case Request::kGetProtocolFeatures:
      return get_offered_protocol_features();
    case Request::kSetProtocolFeatures:
      protocol_features_ = check_features(get_payload<uint64_t>(), get_offered_protocol_features());
      break;
    case Request::kGetQueueCount:
      return get_max_pair_count();
    case Request::kSetOwner:
    case Request::kSetLogDescriptor:
    case Request::kSetRingError:
      break;
    case Request::kResetOwner:
      queues_ = std::vector<QueueConfig>(kQueuesPerPair);
      memory_.clear_log();
      break;
    case Request::kSetMemoryTable:
      set_memory_table();
      break;
    case Request::kSetLogBase:
      memory_.set_log(get_payload<LogDescription>(), take_descriptor(0));
      return 0;
    case Request::kSetRingSize:
      get_queue(get_payload<RingState>().queue_index).size = get_payload<RingState>().value;
      break;
    case Request::kSetRingAddresses:
      set_ring_addresses();
      break;
    case Request::kSetRingBase: {
      QueueConfig& queue = get_queue(get_payload<RingState>().queue_index);
      queue.base_index = get_payload<RingState>().value;
      queue.is_base_pending = true;
      break;
    }
    case Request::kGetRingBase: {
      const uint32_t queue_index = get_payload<RingState>().queue_index;
      QueueConfig& queue = get_queue(queue_index);
      queue.kick.reset();
      // QEMU frees its log with the last ring, and no longer reads what is written to it.
      if (std::ranges::none_of(queues_, &common::FileDescriptor::is_valid, &QueueConfig::kick)) {
        memory_.clear_log();
      }
      return std::bit_cast<uint64_t>(RingState{queue_index, queue.base_index});
    }
    case Request::kSetRingKick:
    case Request::kSetRingCall:
      set_ring_descriptor(request);
      break;
    case Request::kSetRingEnable:
      set_ring_enable();
      break;
    case Request::kSendRarp:
      is_announcement_requested_ = true;
      break;
    default:
      throw ProtocolError(
          fmt::format("request {} is not supported", static_cast<uint32_t>(request)));
  }
  return std::nullopt;
}

void Session::set_memory_table() {
  const auto region_count = get_payload<uint32_t>();
  memory_.clear_regions();
  for (size_t index = 0; index < region_count; ++index) {
    memory_.add_region(
        get_payload<RegionDescription>(kRegionTableOffset + index * sizeof(RegionDescription)),
        take_descriptor(index));
  }
}

void Session::set_ring_addresses() {
  const auto addresses = get_payload<RingAddresses>();
  QueueConfig& queue = get_queue(addresses.queue_index);
  queue.descriptor_address = addresses.descriptor_address;
  queue.available_address = addresses.available_address;
  queue.used_address = addresses.used_address;
  queue.log_address =
      (addresses.flags & kRingFlagLog) != 0 ? std::optional(addresses.log_address) : std::nullopt;
}

void Session::set_ring_enable() {
  const auto [queue_index, value] = get_payload<RingState>();
  const bool is_enabled = value != 0;
  if (std::exchange(get_queue(queue_index).enabled, is_enabled) != is_enabled) {
    has_pair_count_decreased_ = !is_enabled;
  }
}

void Session::set_ring_descriptor(Request request) {
  const auto payload = get_payload<uint64_t>();
  QueueConfig& queue = get_queue(payload & kRingIndexMask);
  if (request == Request::kSetRingKick) {
    queue.is_polled = (payload & kRingNoDescriptor) != 0;
    queue.kick = queue.is_polled
                     ? common::check_descriptor(::eventfd(0, EFD_CLOEXEC), "create eventfd")
                     : check_eventfd(take_descriptor(0));
  } else {
    queue.call = (payload & kRingNoDescriptor) != 0 ? common::FileDescriptor() : take_descriptor(0);
  }
}

void Session::send_reply(Request request, uint64_t value, bool may_fail) const {
  const MessageHeader header = {request, kFlagVersion | kFlagReply, sizeof(value)};
  std::array<uint8_t, sizeof(header) + sizeof(value)> reply;
  std::memcpy(reply.data(), &header, sizeof(header));
  std::memcpy(reply.data() + sizeof(header), &value, sizeof(value));
  if (common::send_with_descriptors(connection_.get(), reply, {}, MSG_DONTWAIT) !=
          std::ssize(reply) &&
      !may_fail) {
    throw ProtocolError("the front end does not read its replies");
  }
}

}  // namespace overlay::io::vhost
