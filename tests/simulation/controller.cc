#include "tests/simulation/controller.h"

#include "tests/simulation/world.h"

namespace overlay::simulation {
namespace {

void set_tags(schema::Vm& vm, const VmSpec& spec) {
  vm.mutable_tags()->Assign(spec.tag_history.back().begin(), spec.tag_history.back().end());
}

}  // namespace

Controller::Controller(World& world) : world_(world) {
  const Fleet& fleet = world.fleet;
  schema::TableUpdate snapshot;
  snapshot.set_is_snapshot(true);
  snapshot.set_revision(1);
  for (int host = 0; host < fleet.get_host_count(); ++host) {
    rollout_.add_host(get_host_name(host), !fleet.hosts[host].starts_unmanaged);
    *snapshot.add_hosts() = describe_host(host);
  }
  for (const NetworkSpec& spec : fleet.networks) {
    schema::Network& network = *snapshot.add_networks();
    network.set_vni(spec.vni);
    network.set_omit_tags_to_fit(spec.omits_tags_to_fit);
    network.set_loss_repair(spec.has_loss_repair);
    if (spec.has_policy) {
      network.add_rules()->set_source_tag(kDeniedTag);
    }
  }
  for (const VmSpec& spec : fleet.vms) {
    schema::Vm& vm = *snapshot.add_vms();
    vm.set_vni(fleet.networks[spec.network].vni);
    vm.set_mac(spec.mac);
    vm.set_host_address(get_host_address(spec.initial_host));
    set_tags(vm, spec);
  }
  *snapshot.mutable_witness_list() = make_witness_list(1);
  tables_.apply_update(snapshot);
}

// Every host gets every change, and the fleet is small enough for all to be witnesses.
schema::WitnessList Controller::make_witness_list(uint64_t revision) const {
  schema::WitnessList list;
  for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
    if (rollout_.hosts.at(get_host_name(host)).is_managed) {
      schema::Witness& witness = *list.add_witnesses();
      witness.set_address(get_host_address(host));
      witness.set_required_revision(revision);
    }
  }
  return list;
}

schema::Host Controller::describe_host(int host) const {
  schema::Host entry;
  entry.set_name(get_host_name(host));
  entry.set_address(get_host_address(host));
  entry.set_unmanaged(!rollout_.hosts.at(entry.name()).is_managed);
  return entry;
}

bool Controller::change_rollout(const std::function<void(protocol::Rollout&)>& command) {
  try {
    command(rollout_);
  } catch (const protocol::RolloutError& error) {
    world_.scheduler.trace("controller refuses: {}", error.what());
    return false;
  }
  rollout_.advance();
  for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
    const std::string name = get_host_name(host);
    const schema::Assignment assignment = rollout_.get_assignment(name);
    world_.stage_checker.on_assignment_issued(host, assignment.stage(),
                                              rollout_.hosts.at(name).build_formats);
    Stream& stream = streams_[host];
    if (stream.has_joined && assignment.SerializeAsString() != stream.sent_assignment) {
      schema::ControllerMessage message;
      if (stream.sent_assignment.empty()) {
        *message.mutable_tables() = tables_.make_snapshot();
      }
      *message.mutable_assignment() = assignment;
      stream.sent_assignment = assignment.SerializeAsString();
      send_message(host, message);
    }
  }
  return true;
}

void Controller::set_managed(int host, bool is_managed) {
  if (!change_rollout([&](protocol::Rollout& rollout) {
        rollout.set_managed(get_host_name(host), is_managed);
      })) {
    return;
  }
  world_.history.hosts[host].is_handed_back.set_value(world_.scheduler.now(), !is_managed);
  schema::TableUpdate update;
  *update.add_hosts() = describe_host(host);
  publish_update(update);
}

schema::Vm Controller::get_vm(int vm) const {
  return tables_.get_vms().at({world_.fleet.get_vni(vm), world_.fleet.vms[vm].mac});
}

bool Controller::is_listed(int vm) const {
  return tables_.get_vms().contains({world_.fleet.get_vni(vm), world_.fleet.vms[vm].mac});
}

void Controller::publish_tags(int vm) {
  if (!is_listed(vm)) {
    return;
  }
  schema::Vm entry = get_vm(vm);
  set_tags(entry, world_.fleet.vms[vm]);
  publish_vm(entry);
}

void Controller::publish_vm(const schema::Vm& vm) {
  schema::TableUpdate update;
  *update.add_vms() = vm;
  publish_update(update);
}

void Controller::publish_update(schema::TableUpdate update) {
  update.set_revision(tables_.get_revision() + 1);
  *update.mutable_witness_list() = make_witness_list(update.revision());
  tables_.apply_update(update);
  schema::ControllerMessage message;
  *message.mutable_tables() = std::move(update);
  for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
    if (streams_[host].has_joined) {
      send_message(host, message);
    }
  }
}

void Controller::disconnect_host(int host, Duration duration) {
  close_stream(host);
  streams_[host].blocked_until = world_.scheduler.now() + duration;
}

void Controller::delay_stream(int host, Duration duration) {
  streams_[host].last_arrival =
      std::max(streams_[host].last_arrival, world_.scheduler.now() + duration);
}

void Controller::close_stream(int host) {
  Stream& stream = streams_[host];
  stream = {.id = stream.id + 1, .blocked_until = stream.blocked_until};
}

void Controller::accept_hosts() {
  for (int host = 0; host < world_.fleet.get_host_count(); ++host) {
    Stream& stream = streams_[host];
    if (stream.is_open || world_.scheduler.now() < stream.blocked_until) {
      continue;
    }
    if (const std::optional<schema::Hello> hello = world_.hosts[host]->make_hello()) {
      stream.is_open = true;
      transmit(host, [this, host, hello = *hello] { join_host(host, hello); });
    }
  }
}

void Controller::join_host(int host, const schema::Hello& hello) {
  const bool is_accepted = change_rollout([&](protocol::Rollout& rollout) {
    const protocol::JoinResult result = rollout.join(
        get_host_name(host), hello.build_formats(),
        hello.has_saved_assignment() ? std::optional(hello.saved_assignment()) : std::nullopt);
    if (result.detected_restore) {
      world_.scheduler.fail("P4 false restore", "host {} joined with {}", host,
                            hello.ShortDebugString());
    }
    world_.scheduler.statistics["automatic rollbacks"] += result.started_rollback;
    streams_[host].has_joined = true;
  });
  if (!is_accepted) {
    disconnect_host(host, 1s);
  }
}

void Controller::transmit(int host, std::function<void()> action) {
  Stream& stream = streams_[host];
  stream.last_arrival =
      std::max(stream.last_arrival,
               world_.scheduler.now() + world_.scheduler.random.draw_duration(100us, 20ms));
  world_.scheduler.run_at(stream.last_arrival,
                          [&stream, id = stream.id, action = std::move(action)] {
                            if (stream.id == id) {
                              action();
                            }
                          });
}

void Controller::send_message(int host, const schema::ControllerMessage& message) {
  transmit(host, [this, host, message] { world_.hosts[host]->on_controller_message(message); });
}

void Controller::send_status(int host, const schema::HostStatus& status) {
  if (!streams_[host].is_open) {
    return;
  }
  transmit(host, [this, host, status] {
    world_.scheduler.trace("controller hears h{}: {}", host, status.ShortDebugString());
    streams_[host].status = status;
    if (status.has_confirmed_assignment()) {
      world_.stage_checker.on_confirmation_received(host, status.confirmed_assignment().stage());
      change_rollout([&](protocol::Rollout& rollout) {
        rollout.confirm(get_host_name(host), status.confirmed_assignment());
      });
    }
  });
}

}  // namespace overlay::simulation
