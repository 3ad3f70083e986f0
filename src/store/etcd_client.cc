#include "store/etcd_client.h"

#include <fmt/format.h>

namespace overlay::store {
namespace {

constexpr auto kRequestTimeout = std::chrono::seconds(2);
constexpr auto kReconnectTimeout = std::chrono::milliseconds(100);

/// Makes a member without a leader fail requests at once and end its streams.
void require_leader(grpc::ClientContext& context) { context.AddMetadata("hasleader", "true"); }

void set_range(etcd::RangeRequest& range, const std::string& key, const std::string& range_end) {
  range.set_key(key);
  range.set_range_end(range_end);
}

}  // namespace

std::string get_prefix_end(std::string prefix) {
  ++prefix.back();
  return prefix;
}

etcd::RequestOp make_put(const std::string& key, std::string value, int64_t lease_id) {
  etcd::RequestOp operation;
  operation.mutable_put()->set_key(key);
  operation.mutable_put()->set_value(std::move(value));
  operation.mutable_put()->set_lease(lease_id);
  return operation;
}

etcd::RequestOp make_range(const std::string& key, const std::string& range_end) {
  etcd::RequestOp operation;
  set_range(*operation.mutable_range(), key, range_end);
  return operation;
}

etcd::RequestOp make_delete(const std::string& key, const std::string& range_end) {
  etcd::RequestOp operation;
  set_range(*operation.mutable_delete_range(), key, range_end);
  return operation;
}

EtcdClient::EtcdClient(const std::vector<std::string>& endpoints,
                       const std::shared_ptr<grpc::ChannelCredentials>& credentials) {
  grpc::ChannelArguments arguments;
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  // The retry filter of gRPC 1.51 aborts the process if a stream ends without grpc-status, which
  // can happen while etcd shuts down. call_member() does the retries.
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, 100);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, 500);
  // Despite its name, this is the timeout of a connection attempt.
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, 2000);
  // The resolver returns an IPv4 address from /etc/hosts only once DNS has answered or timed out.
  // This leaves time for a second DNS server, which is asked after 5 s.
  arguments.SetInt(GRPC_ARG_DNS_ARES_QUERY_TIMEOUT_MS, 8000);
  // Replaces a connection whose retransmissions backed off during a partition. etcd rejects pings
  // that are less than 5 s apart.
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIME_MS, 10'000);
  arguments.SetInt(GRPC_ARG_KEEPALIVE_TIMEOUT_MS, 3000);
  for (const std::string& endpoint : endpoints) {
    const auto channel = grpc::CreateCustomChannel(endpoint, credentials, arguments);
    members_.push_back({endpoint, channel, etcd::KV::NewStub(channel),
                        etcd::Watch::NewStub(channel), etcd::Lease::NewStub(channel)});
  }
}

void EtcdClient::call_member(
    const std::function<grpc::Status(Member&, grpc::ClientContext&)>& call) {
  std::string error;
  for (size_t attempt = 0; attempt < members_.size(); ++attempt) {
    std::unique_lock lock(mutex_);
    const size_t index = member_index_;
    lock.unlock();
    // A call on a failed channel returns without polling it, so the channel would never reconnect.
    if (grpc::Channel& channel = *members_[index].channel;
        channel.GetState(/*try_to_connect=*/true) == GRPC_CHANNEL_TRANSIENT_FAILURE) {
      channel.WaitForConnected(std::chrono::system_clock::now() + kReconnectTimeout);
    }
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kRequestTimeout);
    require_leader(context);
    const grpc::Status status = call(members_[index], context);
    if (status.ok()) {
      lock.lock();
      const auto now = std::chrono::steady_clock::now();
      outage_count_ += now - std::exchange(success_time_, now) >= kMinOutageDuration ? 1 : 0;
      return;
    }
    error = fmt::format("etcd member {}: {}", members_[index].endpoint, status.error_message());
    // An expired lease or a compacted revision, which every member would report.
    if (status.error_code() == grpc::NOT_FOUND || status.error_code() == grpc::OUT_OF_RANGE) {
      break;
    }
    lock.lock();
    if (member_index_ == index) {
      member_index_ = (index + 1) % members_.size();
      for (grpc::ClientContext* watch_context : watch_contexts_) {
        watch_context->TryCancel();
      }
    }
  }
  throw StoreUnavailable(error);
}

etcd::TxnResponse EtcdClient::run_transaction(const etcd::TxnRequest& request) {
  etcd::TxnResponse response;
  call_member([&](Member& member, grpc::ClientContext& context) {
    return member.key_values->Txn(&context, request, &response);
  });
  return response;
}

void EtcdClient::compact_history(int64_t revision) {
  etcd::CompactionRequest request;
  request.set_revision(revision);
  call_member([&](Member& member, grpc::ClientContext& context) {
    etcd::CompactionResponse response;
    const grpc::Status status = member.key_values->Compact(&context, request, &response);
    const bool is_already_compacted = status.error_code() == grpc::OUT_OF_RANGE;
    return is_already_compacted ? grpc::Status::OK : status;
  });
}

int64_t EtcdClient::grant_lease(std::chrono::seconds time_to_live) {
  etcd::LeaseGrantRequest request;
  request.set_ttl_seconds(time_to_live.count());
  etcd::LeaseResponse response;
  call_member([&](Member& member, grpc::ClientContext& context) {
    return member.leases->LeaseGrant(&context, request, &response);
  });
  return response.id();
}

bool EtcdClient::renew_lease(int64_t lease_id) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  etcd::LeaseResponse response;
  call_member([&](Member& member, grpc::ClientContext& context) {
    const auto stream = member.leases->LeaseKeepAlive(&context);
    stream->WriteLast(request, {});
    while (stream->Read(&response)) {
    }
    return stream->Finish();
  });
  return response.ttl_seconds() > 0;
}

void EtcdClient::revoke_lease(int64_t lease_id) {
  etcd::LeaseRequest request;
  request.set_id(lease_id);
  call_member([&](Member& member, grpc::ClientContext& context) {
    etcd::LeaseResponse response;
    return member.leases->LeaseRevoke(&context, request, &response);
  });
}

void EtcdClient::watch(const etcd::WatchRequest& request, const std::stop_token& stop_token,
                       const std::function<void(const etcd::WatchResponse&)>& on_response) {
  grpc::ClientContext context;
  require_leader(context);
  std::unique_lock lock(mutex_);
  Member& member = members_[member_index_];
  watch_contexts_.insert(&context);
  lock.unlock();

  const std::stop_callback cancel_on_stop(stop_token, [&] { context.TryCancel(); });
  const auto stream = member.watches->Watch(&context);
  stream->Write(request);
  for (etcd::WatchResponse response; stream->Read(&response);) {
    if (response.canceled()) {
      context.TryCancel();
    } else {
      on_response(response);
    }
  }
  stream->Finish();
  lock.lock();
  watch_contexts_.erase(&context);
}

}  // namespace overlay::store
