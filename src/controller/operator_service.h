#pragma once

#include "controller/replica.h"
#include "schema/operator_api.grpc.pb.h"

namespace overlay::controller {

/// Admits operator certificates only. Every read is linearizable, except that GetStatus falls back
/// to the last known state and says so.
class OperatorService : public api::OperatorApi::Service {
 public:
  explicit OperatorService(Replica& replica) : replica_(replica) {}

  grpc::Status MakeChange(grpc::ServerContext* context, const api::ChangeRequest* request,
                          api::ChangeResponse* response) override;
  grpc::Status CheckCapacity(grpc::ServerContext* context, const api::CapacityRequest* request,
                             api::CapacityResponse* response) override;
  grpc::Status Wait(grpc::ServerContext* context, const api::WaitRequest* request,
                    api::WaitResponse* response) override;
  grpc::Status GetStatus(grpc::ServerContext* context, const api::StatusRequest* request,
                         api::FleetStatus* response) override;
  grpc::Status GetInventory(grpc::ServerContext* context, const api::InventoryRequest* request,
                            schema::InventorySpec* response) override;
  grpc::Status GetAuditLog(grpc::ServerContext* context, const api::AuditRequest* request,
                           api::AuditLog* response) override;
  grpc::Status RunPreflight(grpc::ServerContext* context, const api::PreflightRequest* request,
                            api::PreflightReport* response) override;
  grpc::Status Trace(grpc::ServerContext* context, const api::TraceRequest* request,
                     api::TraceResponse* response) override;
  grpc::Status ListTagNames(grpc::ServerContext* context, const api::TagNamesRequest* request,
                            api::TagNameList* response) override;
  grpc::Status ListRules(grpc::ServerContext* context, const api::RulesRequest* request,
                         api::RuleList* response) override;
  grpc::Status ListDeniedFrames(grpc::ServerContext* context,
                                const api::DeniedFramesRequest* request,
                                api::DeniedFrameList* response) override;

 private:
  Replica& replica_;
};

}  // namespace overlay::controller
