#pragma once

#include <array>
#include <functional>
#include <memory>

#include "protocol/transport/path.h"

namespace overlay::protocol {

/// The paths to one peer. Most peers use one or none, so a path is allocated when it first changes.
class PathTable {
 public:
  /// The reference does not follow a later edit_path() of a path that is not in use.
  const Path& operator[](PathId path) const {
    return paths_[path] ? *paths_[path] : get_initial_path(path);
  }

  Path& edit_path(PathId path) {
    if (!paths_[path]) {
      paths_[path] = std::make_unique<Path>(path);
      used_paths_ |= to_path_set(path);
    }
    return *paths_[path];
  }

  /// Every other path is in its initial state.
  PathSet get_used_paths() const { return used_paths_; }

  /// The paths in use for which `predicate` is true.
  template <typename Predicate>
  PathSet select_paths(Predicate predicate) const {
    PathSet paths = 0;
    visit_paths(used_paths_, [&](PathId path) {
      paths |= std::invoke(predicate, *paths_[path]) ? to_path_set(path) : 0;
    });
    return paths;
  }

 private:
  static const Path& get_initial_path(PathId path) {
    static const auto initial_paths = []<size_t... Ids>(std::index_sequence<Ids...>) {
      return std::array{Path(Ids)...};
    }
    (std::make_index_sequence<kPathCount>());
    return initial_paths[path];
  }

  PathSet used_paths_ = 0;
  std::array<std::unique_ptr<Path>, kPathCount> paths_;
};

}  // namespace overlay::protocol
