#include "link/port.hpp"

#include "base/check.hpp"
#include "link/link_table.hpp"
#include "link/oversized_payloads.hpp"

namespace cedarline::link {
namespace {

constexpr Duration queued_message_timeout = 3s;
constexpr std::ptrdiff_t queued_messages_max = 32;

/// Returns whether a link can carry `payload`, and counts it if not.
bool check_payload_size(ByteView payload) {
  if (payload.size() > payload_size_max) {
    ++oversized_payload_count;
    return false;
  }
  return true;
}

}  // namespace

Port::Port(LinkTable& table, Channel channel, Handler& handler) : table_(table), channel_(channel) {
  table_.handlers_.add_handler(channel, handler);
}

Port::~Port() {
  table_.handlers_.erase_handler(channel_);
  for (auto& [request_id, transmission] : table_.transmissions_) {
    if (transmission->source == channel_) {
      transmission->callback = nullptr;
    }
  }
}

LinkId Port::connect(TimePoint now, const Address& address) {
  return table_.connections_.connect(now, address).id;
}

void Port::send_message(TimePoint now, LinkId link, Channel destination, ByteView payload,
                        TimePoint deadline) {
  Link* state = table_.connections_.find_link(link);
  if (!check_payload_size(payload) || state == nullptr) {
    return;
  }
  if (table_.connections_.prepare_to_send(now, *state,
                                          {.is_budgeted = SendBudget::is_budgeted(destination)})) {
    table_.send_message(now, *state, destination, payload);
    return;
  }
  const auto& queue = *table_.awaiting_handshake_;
  if (std::distance(queue.lower_bound({link, 0}), queue.upper_bound({link, UINT32_MAX})) <
      queued_messages_max) {
    table_.start_transmission(now, {.link = link,
                                    .source = channel_,
                                    .destination = destination,
                                    .deadline = std::min(deadline, now + queued_message_timeout),
                                    .payload = to_bytes(payload)});
  }
}

void Port::send_request(TimePoint now, LinkId link, Channel destination, ByteView payload,
                        Duration timeout, ResponseCallback callback, ByteView preview) {
  CEDARLINE_CHECK(preview.size() <= preview_size_max);
  table_.start_transmission(now, {.link = check_payload_size(payload) ? link : LinkId{},
                                  .source = channel_,
                                  .destination = destination,
                                  .is_request = true,
                                  .deadline = now + timeout,
                                  .payload = to_bytes(payload),
                                  .preview = to_bytes(preview),
                                  .callback = std::move(callback)});
}

void Port::send_response(TimePoint now, const RequestHandle& request, ByteView payload) {
  Link* link = table_.connections_.find_link(request.link);
  if (!check_payload_size(payload) || link == nullptr ||
      !table_.connections_.prepare_to_send(now, *link)) {
    return;
  }
  const RequestHandle* current = table_.current_request_;
  const bool is_immediate = current != nullptr && current->link == request.link &&
                            current->request_id == request.request_id;
  wire::Writer frame;
  frame
      .write(FrameType::response, request.request_id,
             is_immediate ? current->attempt : std::uint8_t{0})
      .write_bytes(payload);
  table_.send_attempt(now, *link, frame.get_view(), channel_, request.attempt);
}

void Port::send_ping(LinkId link) {
  if (const Link* state = table_.connections_.find_link(link)) {
    table_.connections_.send_ping(*state);
  }
}

TimePoint Port::get_receive_time(LinkId link) const {
  const Link* state = table_.connections_.find_link(link);
  return state != nullptr ? state->receive_time : TimePoint::min();
}

TimePoint Port::get_send_time(LinkId link) const {
  const Link* state = table_.connections_.find_link(link);
  return state != nullptr && state->is_initiator ? state->initiator.send_time : TimePoint::min();
}

const RttEstimator& Port::get_rtt_estimator(LinkId link) const {
  return table_.connections_.get_rtt_estimator(table_.connections_.find_link(link));
}

}  // namespace cedarline::link
