// The file of `cedarline sip-gateway --config` (docs/sip-gateway.md).
#pragma once

#include <map>
#include <optional>

#include "base/address.hpp"
#include "client/account_file.hpp"
#include "config/range.hpp"
#include "sip/codecs.hpp"

namespace cedarline::sip {

/// Each signed-in line is a Client, with its threads and descriptors.
inline constexpr std::size_t line_count_max = 1000;
inline constexpr std::size_t trunk_count_max = 32;
inline constexpr std::size_t sip_password_size_min = 8;
inline constexpr std::size_t sip_user_size_max = 64;

/// One Cedarline account, which carries one call at a time.
struct LineConfig {
  client::Account account;
  /// The user part of this line's SIP address. It is empty for a trunk's pooled line.
  std::string number;
};

/// A phone, which registers and has one line, or a trunk.
struct UserAgentConfig {
  /// It is sent as written, and compared without regard to case, as a line's number is. Both are
  /// empty for a trunk that is authenticated by its address alone.
  std::string sip_user;
  std::string sip_password;
  std::optional<Address> trunk_address;
  /// From where a trunk may send SIP and RTP, besides trunk_address.
  std::vector<config::Range<std::uint32_t>> allowed_ranges;
  std::vector<LineConfig> lines;

  bool is_in_allowed_range(std::uint32_t ip) const;
  /// Returns whether `ip` is that of trunk_address, or in allowed_ranges.
  bool is_trunk_source(std::uint32_t ip) const {
    return (trunk_address && trunk_address->ip == ip) || is_in_allowed_range(ip);
  }
};

struct GatewayConfig {
  std::filesystem::path network_file;
  std::filesystem::path state_directory;
  Address listen_address{0x7f000001, 5060};
  /// In SDP and in the gateway's SIP addresses.
  std::uint32_t advertised_ip = 0;
  std::string realm = "cedarline";
  config::Range<std::int64_t> rtp_ports{20'000, 23'999};
  std::size_t calls_max = 200;
  /// The preferred one first.
  std::vector<Codec> codecs{Codec::opus, Codec::pcmu, Codec::pcma};
  Duration media_timeout = 60s;
  bool is_relay_only = false;
  std::string application_version;
  /// The Cedarline user whom a dialled number reaches.
  std::map<std::string, std::string> users_by_number;
  std::vector<UserAgentConfig> user_agents;
};

/// Throws InputError, also if the file is readable by everyone.
GatewayConfig load_gateway_config(const std::filesystem::path& path);

std::string format_ip(std::uint32_t ip);
std::optional<std::uint32_t> parse_ip(std::string_view text);

}  // namespace cedarline::sip
