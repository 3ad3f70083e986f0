#include "ctl/fleet_client.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <fmt/format.h>

#include "common/toml_reader.h"
#include "ctl/operator_client.h"

namespace overlay::ctl {
namespace {

constexpr const char* kTokenPrefix = "overlay-join-1.";
/// A replica answers sooner, also if a host's command does not.
constexpr auto kCallTimeout = std::chrono::seconds(120);

}  // namespace

std::string format_token(const api::JoinToken& token) {
  return kTokenPrefix + absl::WebSafeBase64Escape(token.SerializeAsString());
}

api::JoinToken parse_token(const std::string& text) {
  absl::string_view encoding = absl::StripAsciiWhitespace(text);
  std::string bytes;
  api::JoinToken token;
  if (!absl::ConsumePrefix(&encoding, kTokenPrefix) ||
      !absl::WebSafeBase64Unescape(encoding, &bytes) || !token.ParseFromString(bytes) ||
      token.key().empty() || token.endpoints().empty()) {
    throw common::InputError("the token is not the whole output of `overlayctl host token`");
  }
  return token;
}

void call_fleet_api(const std::vector<std::string>& endpoints,
                    const std::shared_ptr<grpc::ChannelCredentials>& credentials,
                    const FleetCall& call) {
  std::string errors;
  for (const std::string& endpoint : endpoints) {
    grpc::ClientContext context;
    context.set_deadline(std::chrono::system_clock::now() + kCallTimeout);
    const grpc::Status status =
        call(*api::FleetApi::NewStub(create_channel(endpoint, credentials, true)), context);
    if (status.ok()) {
      return;
    }
    if (!is_replica_failure(status)) {
      throw CallError(status);
    }
    errors += fmt::format("\n  {}: {}", endpoint, status.error_message());
  }
  throw CallError({grpc::UNAVAILABLE, "no controller answered" + errors});
}

}  // namespace overlay::ctl
