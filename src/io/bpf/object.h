// Loads the programs of a BPF object file.
#pragma once

#include <functional>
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

namespace overlay::io::bpf {

/// Sends libbpf's messages to the debug log. They include the expected failures, such as a query on
/// a device without a filter.
void redirect_libbpf_log();

class Object {
 public:
  /// Returns an existing map for that name, or an invalid descriptor for a new one.
  using MapFinder = std::function<common::FileDescriptor(const std::string& name)>;

  /// Throws std::system_error, whose message has `operation`.
  Object(std::string_view contents, const MapFinder& find_map, std::string_view operation);

  common::FileDescriptor open_program(const std::string& name) const;
  common::FileDescriptor open_map(const std::string& name) const;

 private:
  std::unique_ptr<bpf_object, void (*)(bpf_object*)> object_;
};

}  // namespace overlay::io::bpf
