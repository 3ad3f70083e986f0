#pragma once

#include <filesystem>

#include "controller/replica.h"
#include "schema/fleet_api.grpc.pb.h"

namespace overlay::controller {

class FleetService : public api::FleetApi::Service {
 public:
  /// Reads the authority's key from `credentials_directory` for each call that needs it.
  FleetService(Replica& replica, std::filesystem::path credentials_directory)
      : replica_(replica), credentials_directory_(std::move(credentials_directory)) {}

  grpc::Status IssueToken(grpc::ServerContext* context, const api::TokenRequest* request,
                          api::JoinToken* response) override;
  grpc::Status JoinFleet(grpc::ServerContext* context, const api::JoinRequest* request,
                         api::JoinResponse* response) override;
  grpc::Status CheckHosts(grpc::ServerContext* context, const api::HostCommandRequest* request,
                          api::HostCommandReport* response) override;
  grpc::Status HandBackHosts(grpc::ServerContext* context, const api::HostCommandRequest* request,
                             api::HostCommandReport* response) override;

 private:
  /// `may_exist`: the token names the host.
  void add_host(const api::JoinRequest& request, bool may_exist);
  api::HostCommandReport run_commands(const std::vector<std::string>& host_names,
                                      schema::AdoptionCommand::Action action,
                                      const api::HostCommandRequest& request,
                                      Clock::duration timeout);

  Replica& replica_;
  const std::filesystem::path credentials_directory_;
};

}  // namespace overlay::controller
