// Loads the programs of a BPF object file.
#pragma once

#include <initializer_list>
#include <memory>
#include <string>
#include <string_view>

#include "common/file_descriptor.h"

struct bpf_object;

/// Defines the symbols NAME_begin and NAME_end around the contents of the file PATH.
#define OVERLAY_EMBED_FILE(NAME, PATH)                                                  \
  asm(".pushsection .rodata\n.balign 8\n" #NAME "_begin:\n.incbin \"" PATH "\"\n" #NAME \
      "_end:\n.popsection");                                                            \
  extern "C" const char NAME##_begin[], NAME##_end[]

namespace overlay::bridge {

/// Sends libbpf's messages to the debug log. They include the expected failures, such as a query on
/// a device without a filter.
void redirect_libbpf_log();

class BpfObject {
 public:
  /// The new programs share the maps that `attached_programs` have under the same names. Throws
  /// std::system_error, whose message has `operation`.
  BpfObject(std::string_view contents, std::initializer_list<int> attached_programs,
            std::string_view operation);

  common::FileDescriptor open_program(const std::string& name) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace overlay::bridge
