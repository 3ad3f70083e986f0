#include "io/vhost/port.h"

#include "io/arp.h"
#include "io/factory.h"
#include "io/vhost/backend.h"
#include "io/vhost/too_big_replies.h"
#include "wire/headers.h"

namespace overlay::io {
namespace {

using Announcement = std::array<uint8_t, 60>;

/// The RARP request (RFC 903) with which hypervisors announce a migrated guest.
Announcement make_announcement(wire::MacAddress mac) {
  constexpr uint16_t kEtherTypeRarp = 0x8035;
  constexpr uint16_t kReverseRequest = 3;
  Announcement frame = {};
  write_arp_packet(
      wire::write_ethernet_header(frame.data(), wire::kBroadcastMac, mac, kEtherTypeRarp),
      {.operation = kReverseRequest, .sender_mac = mac, .target_mac = mac});
  return frame;
}

class BackendPort final : public vhost::VhostUserPort {
 public:
  BackendPort(const std::filesystem::path& socket_path, wire::MacAddress mac, PeerFilter admit_peer)
      : backend_(socket_path, datapath::kMaxGuestFrameSize), mac_(mac) {
    set_callbacks(std::move(admit_peer));
  }

  BackendPort(const state::VhostUserPort& state, ExportReader& reader, PeerFilter admit_peer)
      : backend_(state.backend(), reader, datapath::kMaxGuestFrameSize), mac_(state.mac()) {
    set_callbacks(std::move(admit_peer));
  }

  void start(Poller& poller, DeviceCallbacks callbacks) override {
    backend_.start(poller, std::move(callbacks));
  }
  void stop() override { backend_.stop(); }
  bool enable_notifications() override {
    return backend_.enable_notifications() && !too_big_replies_.has_replies();
  }
  void disable_notifications() override { backend_.disable_notifications(); }
  uint64_t get_generation() const override { return backend_.get_generation(); }
  void remove_endpoint() override { ::unlink(backend_.get_socket_path().c_str()); }

  ExportedDevice export_device() const override {
    ExportWriter writer;
    state::VhostUserPort& state = *writer.get_state().mutable_vhost_user_port();
    state.set_mac(mac_);
    backend_.export_state(*state.mutable_backend(), writer);
    return writer.finish_export();
  }

  /// A handover calls it before the successor's start(). Otherwise the checkpoint's
  /// holder would serve the session beside the successor, once this process has ended.
  std::string export_position() const override {
    backend_.invalidate_checkpoint();
    return backend_.export_position();
  }
  void import_position(const std::string& position) override { backend_.import_position(position); }

  void offer_offloads() override { backend_.offer_offloads(); }

  std::optional<vhost::Checkpoint> take_checkpoint() override {
    ExportWriter writer;
    state::VhostUserPort& state = *writer.get_state().mutable_vhost_user_port();
    state.set_mac(mac_);
    common::FileDescriptor event = backend_.export_checkpoint(*state.mutable_backend(), writer);
    if (!event) {
      return std::nullopt;
    }
    return vhost::Checkpoint{writer.finish_export(), std::move(event)};
  }
  bool has_current_checkpoint() const override { return backend_.has_current_checkpoint(); }
  void resume_session(ExportedDevice exported) override {
    ExportReader reader(std::move(exported), state::Device::kVhostUserPort);
    backend_.resume_session(reader.get_state().vhost_user_port().backend(), reader);
  }
  void close_session() override { backend_.close_session(); }

  std::vector<DeviceCounter> get_counters() const override {
    std::vector<DeviceCounter> counters;
    backend_.append_counters(counters);
    return counters;
  }

  size_t receive(std::span<wire::Bytes> frames) override {
    is_own_frame_ = true;
    if (backend_.take_announcement_request()) [[unlikely]] {
      frames[0] = announcement_;
      return 1;
    }
    if (const size_t count = too_big_replies_.take_replies(frames); count != 0) [[unlikely]] {
      return count;
    }
    is_own_frame_ = false;
    return backend_.receive(frames);
  }

  void release() override {
    if (!is_own_frame_) {
      backend_.release();
    }
  }

  size_t send(std::span<const wire::Bytes> frames) override {
    size_t sent_count = backend_.deliver_frames(frames);
    if (sent_count < frames.size() && !backend_.request_space_notification()) {
      sent_count += backend_.deliver_frames(frames.subspan(sent_count));
    }
    return sent_count;
  }

  datapath::Discards take_output_discards() override { return backend_.take_output_discards(); }
  std::vector<datapath::OversizeFrameReport> take_oversize_reports() override {
    return too_big_replies_.take_reports();
  }
  uint64_t take_input_discard_count() override {
    const uint64_t count = backend_.get_input_discard_count();
    return count - std::exchange(taken_discard_count_, count);
  }

  datapath::GuestState get_guest_state() const override {
    return backend_.is_attached() ? datapath::GuestState::kAttached
                                  : datapath::GuestState::kDetached;
  }

 private:
  void set_callbacks(PeerFilter admit_peer) {
    backend_.set_peer_filter(std::move(admit_peer));
    backend_.set_oversize_handler(
        std::bind_front(&vhost::TooBigReplies::add_reply, &too_big_replies_));
  }

  vhost::Backend backend_;
  wire::MacAddress mac_;
  Announcement announcement_ = make_announcement(mac_);
  vhost::TooBigReplies too_big_replies_;
  /// The last receive() returned no frame of the guest.
  bool is_own_frame_ = false;
  uint64_t taken_discard_count_ = 0;
};

}  // namespace

std::unique_ptr<Port> create_vhost_user_port(const std::filesystem::path& socket_path,
                                             wire::MacAddress mac, PeerFilter admit_peer) {
  return std::make_unique<BackendPort>(socket_path, mac, std::move(admit_peer));
}

std::unique_ptr<Port> import_vhost_user_port(ExportedDevice exported, PeerFilter admit_peer) {
  ExportReader reader(std::move(exported), state::Device::kVhostUserPort);
  return std::make_unique<BackendPort>(reader.get_state().vhost_user_port(), reader,
                                       std::move(admit_peer));
}

}  // namespace overlay::io
