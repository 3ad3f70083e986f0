#pragma once

#include <grpcpp/grpcpp.h>

#include <atomic>
#include <chrono>
#include <functional>
#include <mutex>
#include <set>
#include <stdexcept>
#include <stop_token>
#include <string>
#include <vector>

#include "store/etcd.grpc.pb.h"

namespace overlay::store {

namespace etcd = etcdserverpb;

/// etcd's default limits are 128 operations and 1.5 MiB for one request.
inline constexpr int kMaxOperationCount = 128;
inline constexpr size_t kMaxValueSize = size_t{1} << 20;

/// A request failed or timed out. A write may still take effect.
class StoreUnavailable : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The first key after all keys that start with `prefix`, which must end in an ASCII character.
std::string get_prefix_end(std::string prefix);
etcd::RequestOp make_put(const std::string& key, std::string value, int64_t lease_id = 0);
/// An empty `range_end` selects `key` alone.
etcd::RequestOp make_range(const std::string& key, const std::string& range_end = {});
etcd::RequestOp make_delete(const std::string& key, const std::string& range_end = {});

/// Nobody can change the store, and then restore it, in less time.
inline constexpr std::chrono::seconds kMinOutageDuration{3};

/// Sends each request to one member, and moves on to the next member after a failure. Thread-safe.
/// Every call throws StoreUnavailable if it fails.
class EtcdClient {
 public:
  EtcdClient(const std::vector<std::string>& endpoints,
             const std::shared_ptr<grpc::ChannelCredentials>& credentials);

  /// Linearizable. Tries each member once, so `request` must be safe to repeat.
  etcd::TxnResponse run_transaction(const etcd::TxnRequest& request);
  void compact_history(int64_t revision);
  /// How often a request has succeeded after none had for kMinOutageDuration.
  uint64_t get_outage_count() const { return outage_count_; }

  int64_t grant_lease(std::chrono::seconds time_to_live);
  /// Returns false if the lease has expired.
  bool renew_lease(int64_t lease_id);
  void revoke_lease(int64_t lease_id);

  /// Reports events until `stop_token` is signalled, the stream breaks, or another call finds that
  /// the member has failed. Does not throw.
  void watch(const etcd::WatchRequest& request, const std::stop_token& stop_token,
             const std::function<void(const etcd::WatchResponse&)>& on_response);

 private:
  struct Member {
    std::string endpoint;
    std::shared_ptr<grpc::Channel> channel;
    std::unique_ptr<etcd::KV::Stub> key_values;
    std::unique_ptr<etcd::Watch::Stub> watches;
    std::unique_ptr<etcd::Lease::Stub> leases;
  };

  void call_member(const std::function<grpc::Status(Member&, grpc::ClientContext&)>& call);

  std::vector<Member> members_;
  std::mutex mutex_;
  std::chrono::steady_clock::time_point success_time_;
  std::atomic<uint64_t> outage_count_ = 0;
  size_t member_index_ = 0;
  std::set<grpc::ClientContext*> watch_contexts_;
};

}  // namespace overlay::store
