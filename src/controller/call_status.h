#pragma once

#include <grpcpp/support/status.h>

#include <array>
#include <functional>

#include "inventory/request_error.h"
#include "store/etcd_client.h"

namespace overlay::controller {

/// The client's certificate does not permit the call.
class AccessError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Calls `handle`, and converts its exception to a status.
inline grpc::Status run_call(const std::function<void()>& handle) {
  try {
    handle();
    return grpc::Status::OK;
  } catch (const inventory::RequestError& error) {
    // Indexed by RequestError::Kind.
    constexpr std::array kCodes = {grpc::INVALID_ARGUMENT, grpc::FAILED_PRECONDITION,
                                   grpc::ABORTED};
    return {kCodes[error.get_kind()], error.what(), error.get_entry()};
  } catch (const AccessError& error) {
    return {grpc::PERMISSION_DENIED, error.what()};
  } catch (const store::StoreUnavailable& error) {
    return {grpc::UNAVAILABLE, error.what()};
  } catch (const std::exception& error) {
    return {grpc::INTERNAL, error.what()};
  }
}

}  // namespace overlay::controller
