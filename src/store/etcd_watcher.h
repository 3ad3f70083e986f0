#pragma once

#include <thread>

#include "store/etcd_client.h"

namespace overlay::store {

/// Follows the keys with a prefix from its own thread, across etcd failures.
class EtcdWatcher {
 public:
  using Events = google::protobuf::RepeatedPtrField<etcd::Event>;
  /// A snapshot lists every key and replaces all earlier events. It is the first call, and follows
  /// each reconnection. The events of one transaction arrive in one call.
  using Listener = std::function<void(const Events& events, bool is_snapshot)>;

  EtcdWatcher(EtcdClient& client, std::string prefix, Listener listener);

 private:
  void follow_keys(const std::stop_token& stop_token);

  EtcdClient& client_;
  const std::string prefix_;
  const Listener listener_;
  std::jthread thread_;
};

}  // namespace overlay::store
