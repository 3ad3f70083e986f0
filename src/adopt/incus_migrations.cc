#include "adopt/incus_migrations.h"

#include <absl/strings/str_split.h>
#include <spdlog/spdlog.h>
#include <sys/eventfd.h>

#include <condition_variable>
#include <deque>

#include "adopt/incus_client.h"
#include "common/address.h"
#include "common/system_error.h"

namespace overlay::adopt {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using nlohmann::json;

constexpr auto kReconnectInterval = 1s;
/// No event tells that the destination has created an instance's devices. It starts QEMU next.
constexpr auto kArrivalPollInterval = 50ms;
/// The codes from this one on are final.
constexpr int kSuccessStatusCode = 200;
constexpr size_t kMaxFinishedIdCount = 4096;

/// The unfinished operations of a server and of the other members of its cluster.
class Operations {
 public:
  explicit Operations(const json& environment)
      : is_clustered_(environment.value("server_clustered", false)),
        server_name_(environment.value("server_name", "")) {}

  void update_operation(const json& operation) {
    const std::string id = operation.at("id");
    const std::string description = operation.at("description");
    const bool is_migration = description == "Migrating instance";
    const bool is_local = !is_clustered_ || operation.at("location") == server_name_;
    const json::json_pointer url_pointer("/resources/instances/0");
    if (operation.at("status_code") >= kSuccessStatusCode) {
      operations_.erase(id);
      finished_ids_.push_front(id);
      finished_ids_.resize(std::min(finished_ids_.size(), kMaxFinishedIdCount));
    } else if (std::ranges::count(finished_ids_, id) == 0 &&
               (is_migration || (is_local && description == "Creating instance")) &&
               operation.contains(url_pointer)) {
      operations_[id] = {operation.at(url_pointer), is_migration, is_local};
    }
  }

  /// By the instance's URL. The source runs the migration, and the destination a creation.
  std::map<std::string, MigrationRole> list_roles() const {
    std::map<std::string, MigrationRole> roles;
    for (const auto& [id, operation] : operations_) {
      const auto is_its_migration = [&url = operation.instance_url](const auto& other) {
        return other.second.is_migration && other.second.instance_url == url;
      };
      if (operation.is_local && operation.is_migration) {
        roles[operation.instance_url] = MigrationRole::kSource;
      } else if (operation.is_local && std::ranges::any_of(operations_, is_its_migration)) {
        roles.try_emplace(operation.instance_url, MigrationRole::kDestination);
      }
    }
    return roles;
  }

 private:
  struct Operation {
    std::string instance_url;
    bool is_migration = false;
    bool is_local = false;
  };

  const bool is_clustered_;
  const std::string server_name_;
  /// By ID.
  std::map<std::string, Operation> operations_;
  /// The latest first. An operation's earlier events can follow its final one.
  std::deque<std::string> finished_ids_;
};

/// Returns the name of the directory of the instance at /1.0/instances/NAME[?project=PROJECT].
std::string get_instance_name(const std::string& url) {
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(url.substr(url.rfind('/') + 1), "?project=");
  return parts.second.empty() ? parts.first : parts.second + "_" + parts.first;
}

DomainInterfaces list_interfaces(const std::string& name, const json& instance) {
  const json config = instance.value("config", json::object());
  const json devices = instance.value("expanded_devices", json::object());
  DomainInterfaces interfaces;
  for (const auto& device : devices.items()) {
    const auto get_setting = [&](const std::string& key) {
      return device.value().value(key, config.value("volatile." + device.key() + "." + key, ""));
    };
    if (const auto mac = common::parse_mac(get_setting("hwaddr"))) {
      interfaces[get_setting("host_name")] = {.domain_name = name,
                                              .mac = *mac,
                                              .tags = DomainTags(),
                                              .is_from_libvirt = false,
                                              .uuid = config.value("volatile.uuid", ""),
                                              .shows_arrivals = false};
    }
  }
  return interfaces;
}

}  // namespace

void IncusMigrations::Snapshot::update_interfaces(DomainInterfaces& known_interfaces) const {
  known_interfaces.insert(interfaces.begin(), interfaces.end());
  for (auto& [name, interface] : known_interfaces) {
    if (!interface.is_from_libvirt && leaving_instances.contains(interface.domain_name)) {
      interface.migration_role = MigrationRole::kSource;
    }
  }
}

IncusMigrations::IncusMigrations(const std::filesystem::path& directory)
    : socket_path_(directory / "unix.socket"),
      event_descriptor_(
          common::check_descriptor(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "create an eventfd")) {
  if (std::error_code error; std::filesystem::exists(directory, error)) {
    thread_ = std::jthread([this](const std::stop_token& stop) { run_thread(stop); });
  }
}

bool IncusMigrations::consume_changes() {
  eventfd_t count = 0;
  return eventfd_read(event_descriptor_.get(), &count) == 0;
}

IncusMigrations::Snapshot IncusMigrations::get_snapshot() const {
  const std::scoped_lock lock(mutex_);
  return snapshot_;
}

void IncusMigrations::publish_snapshot(Snapshot snapshot) {
  const std::scoped_lock lock(mutex_);
  const auto get_name = [](const auto& entry) -> const std::string& { return entry.first; };
  if (snapshot.leaving_instances != snapshot_.leaving_instances ||
      !std::ranges::equal(snapshot.interfaces, snapshot_.interfaces, {}, get_name, get_name)) {
    eventfd_write(event_descriptor_.get(), 1);
  }
  snapshot_ = std::move(snapshot);
}

void IncusMigrations::follow_operations(const std::stop_token& stop) {
  const auto get_resource = [&](std::string_view url) {
    json resource = IncusConnection(socket_path_, stop).get_resource(url);
    return resource.is_object() ? resource : json::object();
  };
  Operations operations(get_resource("/1.0").at("environment"));
  // Before the list, so that no operation ends unnoticed.
  IncusConnection events(socket_path_, stop);
  events.subscribe_to_events("/1.0/events?type=operation&all-projects=true");
  for (const json& group : get_resource("/1.0/operations?recursion=1&all-projects=true")) {
    for (const json& operation : group) {
      operations.update_operation(operation);
    }
  }
  // By the instance's URL.
  std::map<std::string, DomainInterfaces> devices;
  while (true) {
    const std::map<std::string, MigrationRole> roles = operations.list_roles();
    std::erase_if(devices, [&](const auto& entry) { return !roles.contains(entry.first); });
    Snapshot snapshot;
    Clock::time_point deadline = Clock::time_point::max();
    for (const auto& [url, role] : roles) {
      const std::string name = get_instance_name(url);
      // The destination replaces the names of the source's devices in the cluster's database.
      if (role == MigrationRole::kDestination || !devices.contains(url)) {
        devices[url] = list_interfaces(name, get_resource(url));
      }
      snapshot.interfaces.insert(devices[url].begin(), devices[url].end());
      if (role == MigrationRole::kSource) {
        snapshot.leaving_instances.insert(name);
      } else {
        deadline = Clock::now() + kArrivalPollInterval;
      }
    }
    publish_snapshot(std::move(snapshot));
    for (auto event = events.read_event(deadline); event; event = events.read_event(Clock::now())) {
      operations.update_operation(event->at("metadata"));
    }
  }
}

void IncusMigrations::run_thread(const std::stop_token& stop) {
  Clock::time_point failure_time;
  for (std::string logged_error; !stop.stop_requested();) {
    try {
      follow_operations(stop);
    } catch (const std::exception& error) {
      if (!stop.stop_requested() && std::exchange(logged_error, error.what()) != error.what()) {
        spdlog::warn("cannot follow the migrations of Incus: {}", error.what());
      }
    }
    // The operations end with their server, and not with one connection to it.
    if (const Clock::time_point now = Clock::now();
        now - std::exchange(failure_time, now) > kReconnectInterval) {
      continue;
    }
    publish_snapshot({});
    std::unique_lock lock(mutex_);
    std::condition_variable_any().wait_for(lock, stop, kReconnectInterval, [] { return false; });
  }
}

}  // namespace overlay::adopt
