#include "tests/simulation/worker.h"

#include "datapath/engine_implementation.h"
#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

constexpr int kMaxOverduePollCount = 1000;

datapath::EngineConfig make_engine_config(World& world, int host, uint32_t worker,
                                          wire::FormatSet build_formats) {
  datapath::EngineConfig config = {
      .address = get_host_address(host),
      .underlay_mtu = world.fleet.underlay_mtu,
      .control_keys = {kControlKey},
      .incarnation = world.scheduler.random.draw_bits(),
      .worker_index = worker,
      .worker_count = world.fleet.hosts[host].worker_count,
      .shared_state = world.hosts[host]->get_shared_state(),
      .runtime_record = world.hosts[host]->get_runtime_record(),
      .shares_kernel_port =
          world.shares_kernel_port || world.hosts[host]->get_classifier() != nullptr};
  config.crash_log = world.hosts[host]->get_crash_log(worker);
  for (wire::Format format : wire::kFormats) {
    config.codecs[format] = wire::has_format(build_formats, format) ? kAllCodecs[format] : nullptr;
  }
  return config;
}

}  // namespace

Worker::Worker(World& world, Host& host, uint32_t index, wire::FormatSet build_formats,
               Sockets& sockets)
    : world_(world),
      host_(host),
      index_(index),
      sockets_(sockets),
      engine_(make_engine_config(world, host.get_index(), index, build_formats), host.get_clock(),
              sockets, *this) {}

datapath::Pipeline& Worker::get_pipeline() { return engine_.get_implementation().pipeline; }

bool Worker::has_unsent_frames(int vm) {
  const auto entry = attachments_.find(vm);
  return entry == attachments_.end() || engine_.has_unsent_frames(entry->second.id);
}

void Worker::collect_records() {
  engine_.get_implementation().begin_operation().context.send_offload->collect_packets();
  engine_.get_implementation().complete_operation();
  wake();
}

void Worker::update_ports(const daemon::TableSet& tables) {
  const wire::Ipv4Address address = get_host_address(host_.get_index());
  std::erase_if(attachments_, [&](const auto& entry) {
    const auto& [vm, attachment] = entry;
    const bool is_removed =
        !tables.get_vms().contains({world_.fleet.get_vni(vm), world_.fleet.vms[vm].mac});
    if (is_removed) {
      engine_.detach_port(attachment.id);
    }
    return is_removed;
  });
  for (const auto& [key, entry] : tables.get_vms()) {
    const int vm = world_.fleet.find_vm(entry.vni(), entry.mac());
    const bool is_local = entry.host_address() == address || entry.next_host_address() == address ||
                          entry.previous_host_address() == address;
    if (is_local && !attachments_.contains(vm)) {
      GuestPort& port = host_.get_port(vm);
      const datapath::Engine::PortId id = engine_.attach_port(
          {entry.vni(), entry.mac()}, port, host_.get_polling_worker(vm) == index_);
      attachments_[vm] = {&port, id};
    } else if (!is_local && attachments_.contains(vm)) {
      engine_.detach_port(attachments_[vm].id);
      attachments_.erase(vm);
    }
  }
}

void Worker::update_guest_state(int vm) {
  if (const auto entry = attachments_.find(vm); entry != attachments_.end()) {
    engine_.update_guest_state(entry->second.id);
    wake();
  }
}

std::string Worker::export_state() {
  report_counters();
  return engine_.export_state();
}

void Worker::import_state(const std::string& state) {
  engine_.import_state(state);
  reported_counters_ = engine_.get_counters();
}

void Worker::drain_redirected_packets() {
  for (auto& [packet, payload] : std::exchange(redirected_packets_, {})) {
    packet.payload = payload;
    engine_.handle_redirected_packet(packet);
  }
}

void Worker::read_backlog() {
  engine_.read_backlog();
  report_counters();
}

void Worker::wake() {
  const Duration max_latency = world_.fleet.hosts[host_.get_index()].max_poll_latency;
  run_at(world_.scheduler.now() +
         Duration(world_.scheduler.random.draw_integer(1, max_latency.count())));
}

void Worker::resume_after(Duration delay) {
  resumes_at_ = world_.scheduler.now() + delay;
  next_poll_ = kEndOfTime;
  wake();
}

void Worker::run_at(Instant time) {
  time = std::max(time, resumes_at_);
  if (time >= next_poll_) {
    return;
  }
  next_poll_ = time;
  world_.scheduler.run_at(time, [weak_worker = weak_from_this()] {
    const std::shared_ptr<Worker> worker = weak_worker.lock();
    if (worker && worker->next_poll_ <= worker->world_.scheduler.now()) {
      worker->next_poll_ = kEndOfTime;
      if (!worker->host_.is_suspended()) {
        worker->poll_once();
      }
    }
  });
}

void Worker::poll_once() {
  HostClock& clock = host_.get_clock();
  drain_redirected_packets();
  size_t work_count = 0;
  // After a pause, timers and frames may run before the backlog is read.
  const bool reads_uplink_first = world_.scheduler.random.draw_chance(0.5);
  if (reads_uplink_first && sockets_.is_readable()) {
    work_count += engine_.poll_uplink();
  }
  for (auto& [vm, attachment] : attachments_) {
    if (host_.get_polling_worker(vm) == index_ &&
        (attachment.port->has_frames() || engine_.has_unsent_frames(attachment.id))) {
      work_count += engine_.poll_port(attachment.id);
    }
  }
  if (engine_.get_next_deadline() <= clock.now()) {
    engine_.run_timers();
  }
  if (!reads_uplink_first && sockets_.is_readable()) {
    work_count += engine_.poll_uplink();
  }
  report_counters();

  const protocol::Time deadline = engine_.get_next_deadline();
  overdue_poll_count_ = work_count == 0 && deadline <= clock.now() ? overdue_poll_count_ + 1 : 0;
  if (overdue_poll_count_ > kMaxOverduePollCount) {
    world_.scheduler.fail("busy loop", "run_timers() on host {} never moves the deadline",
                          host_.get_index());
  }
  if (work_count != 0 || deadline <= clock.now()) {
    wake();
  } else if (deadline != protocol::kNever) {
    run_at(clock.to_instant(deadline));
  }
}

void Worker::report_counters() {
  const datapath::Counters& counters = engine_.get_counters();
  for (size_t counter = 0; counter < counters.size(); ++counter) {
    if (counters[counter] > reported_counters_[counter]) {
      world_.delivery_checker.on_counter_raised(host_.get_index(),
                                                static_cast<datapath::Counter>(counter),
                                                counters[counter] - reported_counters_[counter]);
    }
  }
  reported_counters_ = counters;
}

void Worker::on_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t /*frame_size*/,
                        uint32_t ip_mtu) {
  world_.delivery_checker.on_too_big_signal(world_.fleet.find_vm(vm.vni, vm.mac),
                                            {read_frame_id(headers), ip_mtu});
}

void Worker::on_suspected_too_big(datapath::VmKey vm, wire::Bytes headers, uint32_t /*frame_size*/,
                                  uint32_t /*ip_mtu*/) {
  world_.delivery_checker.on_suspected_too_big(world_.fleet.find_vm(vm.vni, vm.mac),
                                               read_frame_id(headers));
}

void Worker::on_move_progress() { host_.on_move_progress(); }

void Worker::wake_worker(uint32_t worker_index) { host_.wake_worker(worker_index); }

void Worker::on_redirect(uint32_t worker_index, const datapath::InboundPacket& packet) {
  Worker& worker = host_.get_worker(worker_index);
  worker.redirected_packets_.push_back(
      {packet, Buffer(packet.payload.begin(), packet.payload.end())});
  worker.wake();
}

}  // namespace overlay::simulation
