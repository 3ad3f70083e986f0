#include "controller/membership/presence.h"

namespace overlay::controller {
namespace {

void set_revisions(HostProgress& progress, const schema::LaggingHost& report,
                   uint64_t published_revision) {
  const auto raise_revision = [&](uint64_t revision) -> uint64_t {
    if (report.sent_revision() == 0) {
      return 0;
    }
    return revision < report.sent_revision() ? revision
                                             : std::max(published_revision, report.sent_revision());
  };
  progress.applied_revision = raise_revision(report.applied_revision());
  progress.saved_revision = raise_revision(report.saved_revision());
  progress.settled_revision = raise_revision(report.settled_revision());
  progress.signalled_revision =
      std::max(progress.settled_revision, raise_revision(report.signalled_revision()));
}

}  // namespace

ReplicaProgress::ReplicaProgress(const schema::ReplicaProgress& message)
    : published_revision(message.published_revision()),
      last_session_number(message.last_session_number()) {
  for (const schema::LaggingHost& host : message.lagging_hosts()) {
    lagging_hosts[host.session_number()] = host;
  }
}

std::optional<Presence::Entry> Presence::find(const std::string& name) const {
  const auto member = members_->find(name);
  if (member == members_->end()) {
    return std::nullopt;
  }
  const auto& [replica_id, host] = member->second;
  HostProgress progress = {
      .replica_id = replica_id,
      .join_order = host.join_order(),
      .error = host.error(),
      .failed_vms = {host.failed_vms().begin(), host.failed_vms().end()},
      .omits_failed_vms = host.omits_failed_vms(),
      .has_blocking_error = !host.error().empty() && !host.is_error_nonblocking()};
  const auto entry = replicas_.find(replica_id);
  if (entry == replicas_.end() || host.session_number() > entry->second->last_session_number) {
    return Entry(member->first, std::move(progress));
  }
  const ReplicaProgress& replica = *entry->second;
  if (const auto lagging = replica.lagging_hosts.find(host.session_number());
      lagging != replica.lagging_hosts.end()) {
    set_revisions(progress, lagging->second, replica.published_revision);
  } else {
    progress.applied_revision = progress.saved_revision = progress.settled_revision =
        progress.signalled_revision = replica.published_revision;
  }
  return Entry(member->first, std::move(progress));
}

}  // namespace overlay::controller
