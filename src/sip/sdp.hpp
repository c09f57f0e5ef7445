// Offers and answers (RFC 3264) for one RTP audio stream. Sofia's own SDP parser is not used,
// because it never returns from some malformed m= lines (journal/decisions/sip-gateway.md).
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/address.hpp"
#include "sip/codecs.hpp"

namespace cedarline::sip {

inline constexpr std::size_t media_section_count_max = 16;

struct MediaSettings {
  /// As the other end states it. Its IP is 0 unless it is an IPv4 address.
  Address remote_address;
  Codec codec{};
  std::uint8_t sent_payload_type = 0;
  std::uint8_t received_payload_type = 0;
  bool is_sending = false;
  bool is_receiving = false;
  /// The only IP that RTP goes to and comes from. The Dialog sets it.
  std::uint32_t host_ip = 0;
  /// The gateway's offer, of which the other end may send any format (RFC 3264, section 5.1).
  std::vector<PayloadFormat> offered_formats;
};

class SdpNegotiator {
 public:
  /// `codecs` has the preferred one first.
  SdpNegotiator(Address local_address, std::span<const Codec> codecs, std::uint32_t session_id);

  /// Each changes nothing, and fails, unless `text` has RTP/AVP audio with one of the codecs.
  std::optional<std::string> answer_offer(std::string_view text, bool is_holding);
  bool apply_answer(std::string_view text);
  /// After the first exchange it offers only the codec in use.
  std::string create_offer(bool is_holding);
  /// For an INVITE without an offer, which may be for a new party (RFC 3261, section 14.2). The
  /// codec in use is first, and keeps its payload type.
  std::string create_full_offer(bool is_holding);

  /// Set by the first exchange.
  const std::optional<MediaSettings>& get_settings() const { return settings_; }
  /// Whether the other end has put the call on hold.
  bool is_held() const { return is_held_; }

 private:
  std::string format_description(std::span<const PayloadFormat> formats, bool sends, bool receives);

  Address local_address_;
  /// In the order of preference.
  std::vector<PayloadFormat> supported_formats_;
  std::vector<PayloadFormat> offered_formats_;
  std::uint32_t session_id_;
  std::uint32_t version_ = 0;
  std::string described_media_;
  /// Every description repeats each m= line of the last offer. The audio stream's entry is empty.
  std::vector<std::string> rejected_sections_{""};
  std::optional<MediaSettings> settings_;
  bool has_offered_hold_ = false;
  bool is_held_ = false;
};

}  // namespace cedarline::sip
