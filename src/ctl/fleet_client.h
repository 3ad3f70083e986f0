// A client of the fleet API, and the text form of a join token.
#pragma once

#include <grpcpp/grpcpp.h>

#include "schema/fleet_api.grpc.pb.h"

namespace overlay::ctl {

namespace api = schema::v1;

/// One word, for a command line.
std::string format_token(const api::JoinToken& token);
/// Throws common::InputError.
api::JoinToken parse_token(const std::string& text);

using FleetCall = std::function<grpc::Status(api::FleetApi::Stub&, grpc::ClientContext&)>;

/// Makes `call` at each replica in turn, until one answers. Throws CallError.
void call_fleet_api(const std::vector<std::string>& endpoints,
                    const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                    const FleetCall& call);

}  // namespace overlay::ctl
