#pragma once

#include <initializer_list>

#include "io/bpf/object.h"

namespace overlay::bridge {

using io::bpf::redirect_libbpf_log;

/// Its programs share the maps that `attached_programs` have under the same names.
class BpfObject : public io::bpf::Object {
 public:
  BpfObject(std::string_view contents, std::initializer_list<int> attached_programs,
            std::string_view operation);
};

}  // namespace overlay::bridge
