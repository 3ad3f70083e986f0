#pragma once

#include "lab/traffic/plan.h"

namespace overlay::traffic {

/// VMs a and b on hosts h0 and h1, without traffic.
inline Json make_two_vm_document() {
  return Json::parse(R"({
    "version": 1, "seed": 1,
    "hosts": [{"name": "h0", "address": "10.0.0.1"}, {"name": "h1", "address": "10.0.0.2"}],
    "networks": [{"name": "n0", "vni": 5}],
    "vms": [
      {"name": "a", "network": "n0", "host": "h0", "mac": "02:00:00:00:00:01", "ip": "10.1.0.1"},
      {"name": "b", "network": "n0", "host": "h1", "mac": "02:00:00:00:00:02", "ip": "10.1.0.2"}]})");
}

/// Adds a stream from a to b with the keys of `stream`.
inline void add_stream(Json& document, Json stream) {
  stream.update({{"name", fmt::format("s{}", document["streams"].size())},
                 {"source", "a"},
                 {"destination", "b"}});
  document["streams"].push_back(std::move(stream));
}

}  // namespace overlay::traffic
