#include "adopt/libvirt_domains.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <sys/inotify.h>
#include <unistd.h>

#include <array>
#include <pugixml.hpp>
#include <utility>

#include "common/address.h"
#include "common/system_error.h"
#include "inventory/tag_names.h"

namespace overlay::adopt {
namespace {

/// libvirt keeps one element of the metadata for each XML namespace, under any prefix.
constexpr const char* kTagsPath =
    "metadata/*[local-name()='tags' and namespace-uri()='urn:overlay']";

std::optional<DomainTags> parse_tags(pugi::xml_node domain) {
  DomainTags tags;
  for (const absl::string_view text :
       absl::StrSplit(domain.select_node(kTagsPath).node().child_value(), absl::ByAnyChar(", \t\n"),
                      absl::SkipEmpty())) {
    if (std::string name(text); inventory::is_valid_tag_name(name)) {
      tags.names.push_back(std::move(name));
    } else if (!absl::SimpleAtoi(text, &tags.values.emplace_back())) {
      return std::nullopt;
    }
  }
  return tags;
}

MigrationRole parse_migration_role(pugi::xml_node status) {
  const std::string_view job = status.child("job").attribute("async").value();
  if (job == "migration out") {
    return MigrationRole::kSource;
  }
  return job == "migration in" ? MigrationRole::kDestination : MigrationRole::kNone;
}

}  // namespace

DomainInterfaces read_domain_interfaces(const std::filesystem::path& directory) {
  DomainInterfaces interfaces;
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    pugi::xml_document document;
    // libvirt replaces a file by a rename, and removes it when the domain ends.
    if (entry.path().extension() != ".xml" || !document.load_file(entry.path().c_str())) {
      continue;
    }
    const pugi::xml_node status = document.child("domstatus");
    const pugi::xml_node domain = status.child("domain");
    for (const pugi::xml_node interface : domain.child("devices").children("interface")) {
      if (const auto mac = common::parse_mac(interface.child("mac").attribute("address").value())) {
        interfaces[interface.child("target").attribute("dev").value()] = {
            .domain_name = domain.child_value("name"),
            .mac = *mac,
            .migration_role = parse_migration_role(status),
            .tags = parse_tags(domain),
            .uuid = domain.child_value("uuid"),
            .run_id = domain.attribute("id").value()};
      }
    }
  }
  return interfaces;
}

DomainMonitor::DomainMonitor(std::filesystem::path directory)
    : directory_(std::move(directory)),
      descriptor_(common::check_descriptor(inotify_init1(IN_CLOEXEC | IN_NONBLOCK),
                                           "create an inotify instance")) {}

bool DomainMonitor::consume_changes() {
  const int watch_id = inotify_add_watch(descriptor_.get(), directory_.c_str(),
                                         IN_MOVED_TO | IN_CLOSE_WRITE | IN_DELETE);
  bool has_changed = std::exchange(watch_id_, watch_id) != watch_id;
  std::array<char, 4096> buffer;
  while (read(descriptor_.get(), buffer.data(), buffer.size()) > 0) {
    has_changed = true;
  }
  return has_changed;
}

}  // namespace overlay::adopt
