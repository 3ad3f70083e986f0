#include "datapath/leases/lease_releases.h"

#include "datapath/engine_implementation.h"

namespace overlay::datapath {
namespace {

using protocol::ReleaseMessage;
using protocol::Safeguard;
using protocol::Time;

constexpr protocol::Duration kDrainCheckInterval = std::chrono::milliseconds(1);

}  // namespace

LeaseReleases& Engine::get_lease_releases() {
  return implementation_->pipeline.control.get_lease_releases();
}

LeaseReleases::LeaseReleases(Context& context, Tables& tables, protocol::Responder& responder,
                             ControlHandler& control)
    : context_(context),
      tables_(tables),
      responder_(responder),
      holders_(*context.config.runtime_record, context.config.worker_index,
               context.config.worker_count),
      held_leases_(*context.config.runtime_record, context.config.worker_index),
      started_at_(context.now) {
  control.register_handler(protocol::kReleaseRequest, MessageRole::kNotice, *this);
  control.register_handler(protocol::kReleaseReply, MessageRole::kReply, *this);
}

void LeaseReleases::complete_lease_reply(wire::Ipv4Address requester,
                                         const wire::ControlMessage& request,
                                         wire::ControlMessage& reply) {
  reply.offered_formats &= ~leaving_formats_;
  reply.is_granted &= !context_.config.is_starting;
  if (!reply.is_granted) {
    return;
  }
  update_closing_formats();
  const bool can_release = !holders_.is_closing(request.format);
  holders_.on_grant({request.format, requester, request.worker}, can_release, context_.now);
}

bool LeaseReleases::is_needed_for_leaving(const wire::ControlMessage& request) const {
  // A refusal delays its requester, so only one that must ask about its earlier mapping gets one.
  return leaving_formats_ != 0 &&
         (request.type == protocol::kReleaseRequest || request.type == wire::MessageType::kMarker ||
          request.type == protocol::kMappingFenceRequest ||
          (request.type == wire::MessageType::kLeaseRequest &&
           protocol::parse_payload<paths::SenderMapping>(request).is_unsettled()));
}

void LeaseReleases::on_implied_grant(wire::Format format) {
  holders_.on_grant({.format = format}, false, context_.now);
}

void LeaseReleases::start_leaving(wire::FormatSet formats) {
  leaving_formats_ = formats;
  left_formats_ = closing_formats_ = 0;
}

wire::FormatSet LeaseReleases::get_closing_formats() const {
  return responder_.get_closing_formats() | leaving_formats_;
}

void LeaseReleases::update_closing_formats() {
  const wire::FormatSet formats = get_closing_formats();
  const wire::FormatSet previous_formats = std::exchange(closing_formats_, formats);
  for (const wire::Format format : wire::kFormats) {
    if (!wire::has_format(formats, format)) {
      holders_.stop_closing(format);
    } else if (!wire::has_format(previous_formats, format)) {
      std::vector<wire::Ipv4Address> managed_peers = tables_.list_host_addresses();
      std::erase_if(managed_peers, [&](wire::Ipv4Address address) {
        return tables_.find_host(address)->is_unmanaged();
      });
      holders_.start_closing(format, managed_peers, context_.now);
    }
  }
}

void LeaseReleases::advance_closing() {
  if (context_.now < get_deadline()) {
    return;
  }
  update_closing_formats();
  for (const auto& [holder, cookie, miss_count] :
       holders_.advance_time(context_.round_trip.get_smoothed(context_.now), context_.now)) {
    if (Peer* peer = tables_.find_peer(holder.address)) {
      const ReleaseMessage request = {
          .format = holder.format,
          .closing_worker = static_cast<uint8_t>(context_.config.worker_index),
          .holder_worker = holder.worker,
          .is_urgent = leaving_formats_ != 0,
          .cookie = cookie};
      peer->send_message(protocol::kReleaseRequest, request.encode_payload(), context_.now,
                         miss_count, holder.worker);
    }
  }
  drain_check_at_ = protocol::kNever;
  for (const wire::Format format : wire::kFormats) {
    if (!holders_.is_released(format)) {
      continue;
    }
    if (!wire::has_format(leaving_formats_, format)) {
      responder_.on_format_released(format);
    } else if (drain_all_peers(format)) {
      left_formats_ |= wire::to_set(format);
    } else {
      drain_check_at_ = context_.now + kDrainCheckInterval;
    }
  }
}

bool LeaseReleases::drain_all_peers(wire::Format format) {
  if (context_.now >= started_at_ + protocol::kSilenceDuration) {
    return true;
  }
  bool is_drained = true;
  for (const wire::Ipv4Address address : tables_.list_host_addresses()) {
    is_drained &= !held_leases_.may_have_frames_in_flight(address, format, context_.now) ||
                  tables_.find_peer(address)->release_format(format, protocol::kDistantPast);
  }
  return is_drained;
}

Time LeaseReleases::get_deadline() const {
  return closing_formats_ != get_closing_formats()
             ? context_.now
             : std::min(holders_.get_deadline(), drain_check_at_);
}

void LeaseReleases::on_message(Peer& peer, const InboundPacket& /*packet*/,
                               const wire::ControlMessage& message) {
  std::optional<ReleaseMessage> release = ReleaseMessage::decode_payload(message.payload);
  if (!release) {
    ++context_.counters[kDropControlInvalid];
  } else if (message.type == protocol::kReleaseRequest) {
    answer_request(peer, message, *release);
  } else if (wire::is_known_format(release->format)) {
    update_closing_formats();
    // The holder has given up the frames behind a fence, but they still arrive in the format.
    release->is_released &= !protocol::InboundPaths::has_recent_fence(
        *context_.config.runtime_record, peer.get_address(), release->format, context_.now);
    holders_.on_reply(peer.get_address(), *release, protocol::get_request_time(message),
                      context_.now);
  }
}

void LeaseReleases::answer_request(Peer& peer, wire::ControlMessage request,
                                   ReleaseMessage release) {
  const Time cookie_time{protocol::Duration(release.cookie.time_ns)};
  if (!wire::is_known_format(release.format) ||
      !wire::has_format(context_.policy.build_formats, release.format)) {
    release.is_released = true;
  } else if (release.cookie.incarnation == context_.config.incarnation &&
             cookie_time <= context_.now) {
    const bool is_unused =
        !held_leases_.may_have_frames_in_flight(peer.get_address(), release.format, context_.now) ||
        !is_enabled(Safeguard::kReleaseDrain);
    release.is_released = is_unused || peer.release_format(release.format, protocol::kDistantPast);
    if (release.is_released || release.is_urgent) {
      peer.release_format(release.format, cookie_time);
    }
  } else {
    release.is_released = false;
    release.cookie = {context_.config.incarnation, protocol::write_time(context_.now)};
  }
  release.holder_worker_count = context_.config.worker_count;
  request.worker = release.closing_worker;
  peer.send_reply(request, release.encode_payload());
}

}  // namespace overlay::datapath
