#include "sip/rtp_source_selector.hpp"

#include <algorithm>

namespace cedarline::sip {
namespace {

/// MAX_DROPOUT of RFC 3550, appendix A.1.
constexpr std::uint16_t sequence_gap_max = 3000;
/// Half a second. A stream that has moved ends sooner.
constexpr int retired_packet_count_max = 25;
/// A retired stream that lasts for this many packets is the other end's own.
constexpr int established_packet_count = 75;
/// A new stream replaces such a stream once it has sent this many packets alone.
constexpr int competing_packet_count_max = 25;

bool is_continuation(const RtpSource& earlier, const RtpSource& later) {
  const auto gap = static_cast<std::uint16_t>(later.sequence - earlier.sequence);
  return later.source_id == earlier.source_id &&
         (later.address == earlier.address || (gap > 0 && gap <= sequence_gap_max));
}

}  // namespace

void RtpSourceSelector::exclude_source(const RtpSource& source) {
  std::erase_if(excluded_sources_, [&](const RtpSource& excluded) {
    return excluded.address == source.address && excluded.source_id == source.source_id;
  });
  if (excluded_sources_.size() < excluded_source_count_max) {
    excluded_sources_.push_back(source);
  }
}

void RtpSourceSelector::apply_description(const Address& stated_address, std::uint32_t host_ip) {
  if (stated_address == stated_address_ && host_ip == host_ip_) {
    is_replaceable_ = true;
    return;
  }
  if (selected_) {
    retired_address_ = selected_->address;
    is_retired_source_accepted_ = is_direct() && selected_->address.port != stated_address_.port;
  }
  retired_packet_count_ = 0;
  selected_.reset();
  stated_address_ = stated_address;
  host_ip_ = host_ip;
}

bool RtpSourceSelector::accept_packet(const RtpSource& source) {
  const bool is_stated = source.address.port == stated_address_.port;
  const bool is_retired = !is_stated && source.address == retired_address_;
  const bool is_selected = selected_ && source.address == selected_->address;
  if (!is_selected && !(is_stated && is_direct())) {
    if (std::ranges::any_of(excluded_sources_, [&](const RtpSource& excluded) {
          return is_continuation(excluded, source);
        })) {
      exclude_source(source);
      return false;
    }
    if (is_retired && (selected_ || ++retired_packet_count_ < retired_packet_count_max)) {
      return is_retired_source_accepted_ && !selected_;
    }
    if (!is_stated && selected_ && !is_replaceable_ && !is_continuation(*selected_, source) &&
        (selected_->address != retired_address_ ||
         ++competing_packet_count_ < competing_packet_count_max)) {
      return false;
    }
  } else if (is_retired && retired_packet_count_ < established_packet_count) {
    ++retired_packet_count_;
  }
  selected_ = source;
  is_replaceable_ = is_retired && retired_packet_count_ < established_packet_count;
  competing_packet_count_ = 0;
  return true;
}

std::vector<std::uint16_t> RtpSourceSelector::list_destination_ports() const {
  if (!selected_ || selected_->address.port == stated_address_.port || (is_direct() && is_trunk_)) {
    return {stated_address_.port};
  }
  if (is_direct()) {
    return {stated_address_.port, selected_->address.port};
  }
  return {selected_->address.port};
}

}  // namespace cedarline::sip
