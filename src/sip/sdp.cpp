#include "sip/sdp.hpp"

#include <algorithm>

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "sip/gateway_config.hpp"

namespace cedarline::sip {
namespace {

using Fields = std::vector<std::string>;

constexpr std::array<std::string_view, 3> encoding_names{"opus/48000/2", "PCMU/8000", "PCMA/8000"};
/// The index is `sends` + 2 * `receives`.
constexpr std::array<std::string_view, 4> direction_names{"inactive", "sendonly", "recvonly",
                                                          "sendrecv"};
constexpr std::uint32_t payload_type_max = 127;

/// An m= line and what follows it, or what precedes the first one.
struct Section {
  /// "audio", the port, the protocol and the payload types.
  Fields media_fields;
  std::array<std::optional<Codec>, payload_type_max + 1> codecs_by_payload_type;
  std::uint32_t ip = 0;
  /// The address 0.0.0.0 means hold in RFC 2543.
  bool has_null_address = false;
  bool sends = true;
  bool receives = true;

  bool can_receive() const { return receives && !has_null_address; }
};

std::optional<std::uint32_t> parse_number(const std::string& text, std::uint32_t max) {
  std::uint32_t number = 0;
  return absl::SimpleAtoi(text, &number) && number <= max ? std::optional(number) : std::nullopt;
}

void apply_attribute(const Fields& fields, Section& section) {
  const auto* const direction = std::ranges::find(direction_names, fields[0]);
  if (direction != direction_names.end()) {
    const auto index = direction - direction_names.begin();
    section.sends = index % 2 == 1;
    section.receives = index >= 2;
  } else if (fields[0] == "rtpmap" && fields.size() >= 4) {
    if (const auto payload_type = parse_number(fields[1], payload_type_max)) {
      const auto codec = parse_enum<Codec>(absl::AsciiStrToLower(fields[2]));
      const bool is_supported = codec && fields[3] == std::to_string(get_clock_rate(*codec)) &&
                                (codec == Codec::opus || fields.size() == 4 || fields[4] == "1");
      section.codecs_by_payload_type[*payload_type] = is_supported ? codec : std::nullopt;
    }
  }
}

/// Returns no section for a malformed description.
std::vector<Section> parse_media_sections(std::string_view text) {
  Section session;
  for (const Codec codec : {Codec::pcmu, Codec::pcma}) {
    session.codecs_by_payload_type[get_default_format(codec).payload_type] = codec;
  }
  std::vector<Section> sections;
  for (const std::string& line :
       Fields(absl::StrSplit(std::string(text), absl::ByAnyChar("\r\n")))) {
    if (line.size() < 3 || line[1] != '=') {
      continue;
    }
    const Fields fields = absl::StrSplit(
        line.substr(2), absl::ByAnyChar(line[0] == 'a' ? " \t:/" : " \t"), absl::SkipEmpty());
    Section& section = sections.empty() ? session : sections.back();
    if (line[0] == 'm') {
      if (fields.size() < 4 || sections.size() == media_section_count_max ||
          std::ranges::any_of(line, absl::ascii_iscntrl)) {
        return {};
      }
      sections.emplace_back(session).media_fields = fields;
    } else if (line[0] == 'c' && fields.size() >= 3) {
      section.ip = parse_ip(fields[2]).value_or(0);
      section.has_null_address = fields[2] == "0.0.0.0";
    } else if (line[0] == 'a' && !fields.empty()) {
      apply_attribute(fields, section);
    }
  }
  return sections;
}

std::uint16_t get_port(const Section& section) {
  return parse_number(section.media_fields[1], UINT16_MAX).value_or(0);
}

/// Returns those of an active, unencrypted audio stream, in the order of its m= line.
std::vector<PayloadFormat> list_formats(const Section& section) {
  const Fields& fields = section.media_fields;
  std::vector<PayloadFormat> formats;
  if (fields[0] != "audio" || get_port(section) == 0 || fields[2] != "RTP/AVP") {
    return formats;
  }
  for (const std::string& field : std::span(fields).subspan(3)) {
    const auto payload_type = parse_number(field, payload_type_max);
    if (payload_type && section.codecs_by_payload_type[*payload_type]) {
      formats.push_back({*section.codecs_by_payload_type[*payload_type],
                         static_cast<std::uint8_t>(*payload_type)});
    }
  }
  return formats;
}

/// Returns the first of `preferred` whose codec is in `others`, and that entry of `others`.
std::optional<std::pair<PayloadFormat, PayloadFormat>> match_formats(
    std::span<const PayloadFormat> preferred, std::span<const PayloadFormat> others) {
  for (const PayloadFormat& format : preferred) {
    const auto match = std::ranges::find(others, format.codec, &PayloadFormat::codec);
    if (match != others.end()) {
      return std::pair(format, *match);
    }
  }
  return std::nullopt;
}

}  // namespace

SdpNegotiator::SdpNegotiator(Address local_address, std::span<const Codec> codecs,
                             std::uint32_t session_id)
    : local_address_(local_address), session_id_(session_id) {
  std::ranges::transform(codecs, std::back_inserter(supported_formats_), get_default_format);
}

std::optional<std::string> SdpNegotiator::answer_offer(std::string_view text, bool is_holding) {
  const std::vector<Section> sections = parse_media_sections(text);
  for (const Section& section : sections) {
    const auto match = match_formats(supported_formats_, list_formats(section));
    if (!match) {
      continue;
    }
    rejected_sections_.clear();
    for (const Section& other : sections) {
      const Fields& fields = other.media_fields;
      rejected_sections_.push_back(
          &other == &section ? ""
                             : fmt::format("m={} 0 {} {}\r\n", fields[0], fields[2], fields[3]));
    }
    const PayloadFormat format = match->second;
    is_held_ = !section.can_receive();
    settings_ = {.remote_address = {section.ip, get_port(section)},
                 .codec = format.codec,
                 .sent_payload_type = format.payload_type,
                 .received_payload_type = format.payload_type,
                 .is_sending = section.can_receive(),
                 .is_receiving = section.sends && !is_holding};
    return format_description({&format, 1}, settings_->is_sending, settings_->is_receiving);
  }
  return std::nullopt;
}

std::string SdpNegotiator::create_offer(bool is_holding) {
  has_offered_hold_ = is_holding;
  offered_formats_ = supported_formats_;
  if (settings_) {
    offered_formats_ = {{settings_->codec, settings_->received_payload_type}};
  }
  return format_description(offered_formats_, true, !is_holding);
}

std::string SdpNegotiator::create_full_offer(bool is_holding) {
  has_offered_hold_ = is_holding;
  offered_formats_ = supported_formats_;
  if (settings_) {
    const PayloadFormat current{settings_->codec, settings_->received_payload_type};
    std::erase_if(offered_formats_, [&](const PayloadFormat& format) {
      return format.codec == current.codec || format.payload_type == current.payload_type;
    });
    offered_formats_.insert(offered_formats_.begin(), current);
  }
  return format_description(offered_formats_, true, !is_holding);
}

bool SdpNegotiator::apply_answer(std::string_view text) {
  for (const Section& section : parse_media_sections(text)) {
    if (const auto match = match_formats(list_formats(section), offered_formats_)) {
      // Some phones answer a hold with `inactive`, so that answer says nothing about their own.
      is_held_ = has_offered_hold_ ? is_held_ : !section.can_receive();
      settings_ = {.remote_address = {section.ip, get_port(section)},
                   .codec = match->first.codec,
                   .sent_payload_type = match->first.payload_type,
                   .received_payload_type = match->second.payload_type,
                   .is_sending = section.can_receive(),
                   .is_receiving = section.sends && !has_offered_hold_,
                   .offered_formats = offered_formats_};
      return true;
    }
  }
  return false;
}

std::string SdpNegotiator::format_description(std::span<const PayloadFormat> formats, bool sends,
                                              bool receives) {
  std::string payload_types;
  std::string attributes;
  for (const auto& [codec, payload_type] : formats) {
    payload_types += fmt::format(" {}", payload_type);
    attributes += fmt::format("a=rtpmap:{} {}\r\n", payload_type,
                              encoding_names.at(static_cast<std::size_t>(codec)));
  }
  std::string media;
  for (const std::string& section : rejected_sections_) {
    media += !section.empty()
                 ? section
                 : fmt::format("m=audio {} RTP/AVP{}\r\n{}a=ptime:20\r\na={}\r\n",
                               local_address_.port, payload_types, attributes,
                               direction_names.at((sends ? 1 : 0) + (receives ? 2 : 0)));
  }
  if (std::exchange(described_media_, media) != media) {
    ++version_;
  }
  return fmt::format("v=0\r\no=- {0} {1} IN IP4 {2}\r\ns=-\r\nc=IN IP4 {2}\r\nt=0 0\r\n{3}",
                     session_id_, version_, format_ip(local_address_.ip), media);
}

}  // namespace cedarline::sip
