#pragma once

#include <string_view>
#include <vector>

#include "protocol/stage.h"
#include "wire/format.h"

namespace overlay::daemon {

inline std::vector<std::string_view> get_format_names(wire::FormatSet formats) {
  std::vector<std::string_view> names;
  for (const wire::Format format : wire::kFormats) {
    if (wire::has_format(formats, format)) {
      names.push_back(wire::kFormatInfo[format].name);
    }
  }
  return names;
}

inline const protocol::StageInfo& get_stage_info(const schema::Assignment& assignment) {
  return protocol::kStageInfo.at(assignment.stage());
}

}  // namespace overlay::daemon
