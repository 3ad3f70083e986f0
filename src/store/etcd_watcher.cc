#include "store/etcd_watcher.h"

#include <spdlog/spdlog.h>

namespace overlay::store {

EtcdWatcher::EtcdWatcher(EtcdClient& client, std::string prefix, Listener listener)
    : client_(client),
      prefix_(std::move(prefix)),
      listener_(std::move(listener)),
      thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          try {
            follow_keys(stop_token);
          } catch (const StoreUnavailable& error) {
            spdlog::debug("cannot watch {}: {}", prefix_, error.what());
          }
          std::this_thread::sleep_for(std::chrono::milliseconds(50));
        }
      }) {}

void EtcdWatcher::follow_keys(const std::stop_token& stop_token) {
  etcd::TxnRequest read;
  *read.add_success() = make_range(prefix_, get_prefix_end(prefix_));
  const etcd::TxnResponse snapshot = client_.run_transaction(read);
  Events events;
  for (const etcd::KeyValue& key_value : snapshot.responses(0).range().kvs()) {
    *events.Add()->mutable_kv() = key_value;
  }
  listener_(events, /*is_snapshot=*/true);

  etcd::WatchRequest request;
  request.mutable_create()->set_key(prefix_);
  request.mutable_create()->set_range_end(get_prefix_end(prefix_));
  request.mutable_create()->set_start_revision(snapshot.header().revision() + 1);
  client_.watch(request, stop_token, [&](const etcd::WatchResponse& response) {
    listener_(response.events(), /*is_snapshot=*/false);
  });
}

}  // namespace overlay::store
