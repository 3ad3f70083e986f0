// A client certificate names its role and its holder in one URI: overlay://ROLE/NAME.
#pragma once

#include <string>
#include <string_view>

namespace overlay::controller {

inline constexpr std::string_view kHostUriPrefix = "overlay://host/";
inline constexpr std::string_view kOperatorUriPrefix = "overlay://operator/";
/// Followed by the time of expiry, in seconds since 1970, a slash, and a host's name or nothing.
inline constexpr std::string_view kJoinUriPrefix = "overlay://join/";
/// Every controller certificate is valid for this name.
inline constexpr std::string_view kServerName = "overlay-controller";

// The files in a credentials directory.
inline constexpr std::string_view kCaFileName = "ca.pem";
inline constexpr std::string_view kCaKeyFileName = "ca.key";
inline constexpr std::string_view kControlKeyFileName = "control.key";
inline constexpr std::string_view kCertificateFileName = "certificate.pem";
inline constexpr std::string_view kKeyFileName = "key.pem";
inline constexpr std::string_view kDashboardTokenFileName = "dashboard.token";

}  // namespace overlay::controller
