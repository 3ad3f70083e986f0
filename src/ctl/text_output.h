// The human-readable form of each response.
#pragma once

#include <string>

#include "schema/operator_api.pb.h"

namespace overlay::ctl {

/// Keeps text that a host reported from controlling the operator's terminal. Newlines are kept.
std::string escape_control_characters(const std::string& text);

std::string format_change(const schema::v1::ChangeResponse& response);
std::string format_status(const schema::v1::FleetStatus& status, bool lists_hosts);
std::string format_preflight(const schema::v1::PreflightReport& report);
std::string format_trace(const schema::v1::TraceResponse& response);
std::string format_tag_names(const schema::v1::TagNameList& list);
std::string format_rule_list(const schema::v1::RuleList& list, bool has_counters);
std::string format_denied_frames(const schema::v1::DeniedFrameList& list);
std::string format_audit_log(const schema::v1::AuditLog& log);

}  // namespace overlay::ctl
