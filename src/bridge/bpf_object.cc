#include "bridge/bpf_object.h"

#include "bridge/bpf_map.h"

namespace overlay::bridge {

BpfObject::BpfObject(std::string_view contents, std::initializer_list<int> attached_programs,
                     std::string_view operation)
    : Object(
          contents,
          [&](const std::string& name) {
            common::FileDescriptor found;
            for (const int program : attached_programs) {
              if (common::FileDescriptor present = find_map(program, name.c_str())) {
                found = std::move(present);
              }
            }
            return found;
          },
          operation) {}

}  // namespace overlay::bridge
