// The addresses of the instances of Incus. It saves an instance's configuration beside its disk
// after it has created the devices, and before it starts the guest.
#pragma once

#include "adopt/libvirt_domains.h"

namespace overlay::adopt {

class IncusInstances {
 public:
  explicit IncusInstances(std::filesystem::path directory) : directory_(std::move(directory)) {}

  /// Adds nothing if the directory does not exist.
  void add_interfaces(DomainInterfaces& interfaces);

 private:
  struct Instance {
    std::string text;
    DomainInterfaces interfaces;
  };

  std::filesystem::path directory_;
  /// By the path of the configuration, which takes milliseconds to parse.
  std::map<std::filesystem::path, Instance> instances_;
};

}  // namespace overlay::adopt
