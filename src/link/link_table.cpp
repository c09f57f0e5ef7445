#include "link/link_table.hpp"

#include <algorithm>
#include <ranges>

#include "base/prefetch.hpp"
#include "wire/datagram.hpp"

namespace cedarline::link {
namespace {

constexpr std::size_t prefetched_transmissions_max = 4;
/// A withheld hello waits this much longer for a token than the attachment search does.
constexpr Duration search_precedence = 1ms;

void increment_saturating(std::uint8_t& counter) { counter += counter < UINT8_MAX ? 1 : 0; }

}  // namespace

std::optional<UserId> LinkTable::prefetch_state(int depth, ByteView datagram,
                                                PrefetchBatch& batch) const {
  const LinkSet& links = connections_.get_links();
  if (depth == 0) {
    links.prefetch_links(batch);
    batch.add_root_node(transmissions_);
    batch.add_root_node(timers_);
    return std::nullopt;
  }
  if (depth > 2 && !links.is_indexed()) {
    return std::nullopt;
  }
  const auto header = wire::parse_header(datagram);
  if (!header || header->family != wire::Family::link) {
    return std::nullopt;
  }
  const bool is_initiator = header->type == to_underlying(DatagramType::to_initiator);
  if (depth <= 2 && is_initiator) {
    for (const auto& entry : transmissions_ | std::views::take(prefetched_transmissions_max)) {
      if (depth == 1) {
        batch.add_object(entry.second.get());
      } else {
        batch.add_bytes(entry.second->payload.data(), 1);
      }
    }
  }
  const Link* link = links.prefetch_link(
      depth - 1, is_initiator,
      wire::Reader(datagram.subspan(wire::header_size)).read<ConnectionId>(), batch);
  return link != nullptr && link->has_remote_session ? std::optional(link->remote_session.user)
                                                     : std::nullopt;
}

void LinkTable::send_message(TimePoint now, Link& link, Channel destination, ByteView payload) {
  wire::Writer frame;
  frame.write(FrameType::message, destination).write_bytes(payload);
  connections_.send_frame(now, link, frame.get_view(), get_traffic_class(destination));
}

void LinkTable::start_transmission(TimePoint now, Transmission transmission) {
  transmissions_[++request_count_] = std::make_unique<Transmission>(std::move(transmission));
  send_transmission(now, request_count_);
}

void LinkTable::send_transmission(TimePoint now, std::uint32_t request_id) {
  Transmission& transmission = *transmissions_.at(request_id);
  Link* link = connections_.find_link(transmission.link);
  if (link == nullptr) {
    set_timer(request_id, transmission, transmission.deadline);
    return;
  }
  set_timer(request_id, transmission,
            now + connections_.get_rtt_estimator(link).get_retransmit_interval(
                      transmission.timeout_count));
  const bool is_budgeted = SendBudget::is_budgeted(transmission.destination);
  const TimePoint token_time =
      get_send_budget().get_available_time(connections_.get_hello_reserve(*link));
  if (!connections_.prepare_to_send(
          now, *link, {{transmission.destination, transmission.preview}, is_budgeted})) {
    awaiting_handshake_.get_mutable().emplace(link->id, request_id);
    transmission.is_withheld = is_budgeted && now < token_time;
    if (transmission.is_withheld) {
      has_withheld_hello_ = true;
      set_timer(request_id, transmission, token_time + search_precedence);
    }
    return;
  }
  transmission.is_withheld = false;
  if (!transmission.is_request) {
    // After a pause, the end of the handshake can precede the timer.
    if (now < transmission.deadline) {
      send_message(now, *link, transmission.destination, transmission.payload);
    }
    finish_transmission(request_id);
    return;
  }
  // A first attempt always leaves, because its sender takes a timeout for the receiver's failure.
  // Most losses are isolated, so the second attempt may use the reserve.
  if (is_budgeted &&
      !get_send_budget().try_consume(
          now, transmission.attempt > 1 ? get_send_budget().get_repetition_reserve() : 0) &&
      transmission.attempt > 0) {
    return;
  }
  if (transmission.attempt == 0) {
    transmission.first_send_time = now;
  } else if (Handler* handler = handlers_.find_handler(transmission.source)) {
    handler->handle_retransmission(now, transmission.payload.size());
  }
  transmission.last_send_time = now;
  increment_saturating(transmission.attempt);
  wire::Writer frame;
  frame.write(FrameType::request, transmission.destination, request_id, transmission.attempt)
      .write_bytes(transmission.payload);
  send_attempt(now, *link, frame.get_view(), transmission.destination, transmission.attempt);
}

void LinkTable::set_timer(std::uint32_t request_id, Transmission& transmission, TimePoint time) {
  timers_.erase({transmission.timer, request_id});
  transmission.timer = std::min(time, transmission.deadline);
  timers_.emplace(transmission.timer, request_id);
}

bool LinkTable::is_awaiting_cookie(const Address& address) const {
  const Link* link = connections_.get_links().find_initiated_link(address);
  return link != nullptr && link->state == Link::State::awaiting_cookie;
}

void LinkTable::expire_queued_transmissions(TimePoint now, const Address& address, Channel source) {
  const Link* link = connections_.get_links().find_initiated_link(address);
  if (link == nullptr) {
    return;
  }
  const std::vector queued(awaiting_handshake_->lower_bound({link->id, 0}),
                           awaiting_handshake_->upper_bound({link->id, UINT32_MAX}));
  for (const auto& [link_id, request_id] : queued) {
    if (Transmission& transmission = *transmissions_.at(request_id);
        transmission.source == source) {
      stop_awaiting_handshake(link_id, request_id);
      transmission.deadline = std::min(transmission.deadline, now);
      set_timer(request_id, transmission, now);
    }
  }
}

void LinkTable::send_attempt(TimePoint now, Link& link, ByteView frame, Channel channel,
                             std::uint8_t attempt) {
  const TrafficClass traffic_class = get_traffic_class(channel);
  if (frame.size() <= half_size_max || !is_split_attempt(attempt)) {
    connections_.send_frame(now, link, frame, traffic_class);
    return;
  }
  const auto frame_id =
      static_cast<std::uint32_t>(to_underlying(link.connection_id) + link.sent_packet_count);
  const auto send_half = [&](FrameType type, ByteView bytes) {
    wire::Writer half;
    connections_.send_frame(now, link, half.write(type, frame_id).write_bytes(bytes).get_view(),
                            traffic_class);
  };
  send_half(FrameType::first_half, frame.first(frame.size() / 2));
  send_half(FrameType::second_half, frame.subspan(frame.size() / 2));
}

bool LinkTable::handle_half(TimePoint now, Link& link, bool is_first, wire::Reader& frame) {
  const auto frame_id = frame.read<std::uint32_t>();
  const ByteView bytes = frame.read_remaining();
  if (!frame.is_valid() || bytes.size() > half_size_max) {
    return false;
  }
  const auto whole =
      reassembler_.get_mutable().add_half({link.id, frame_id, is_first, to_bytes(bytes)});
  reassembler_.reset_if_empty();
  if (!whole) {
    return true;
  }
  wire::Reader reader(*whole);
  const auto type = reader.read<FrameType>();
  return (type == FrameType::request || type == FrameType::response) &&
         handle_frame(now, link, type, reader);
}

void LinkTable::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  connections_.handle_datagram(now, source, datagram);
  SendBudget& budget = get_send_budget();
  if (!has_withheld_hello_ || now < budget.get_available_time(budget.get_repetition_reserve())) {
    return;
  }
  // Answers have refilled the budget.
  has_withheld_hello_ = false;
  for (const auto& [request_id, transmission] : transmissions_) {
    if (transmission->is_withheld) {
      set_timer(request_id, *transmission, std::min(transmission->timer, now + search_precedence));
    }
  }
}

void LinkTable::handle_route_change(TimePoint now) {
  get_protocol_selector().handle_route_change();
  get_send_budget().refill(now);
  for (const auto& [request_id, transmission] : transmissions_) {
    if (std::exchange(transmission->timeout_count, 0) > 0) {
      set_timer(request_id, *transmission, std::min(transmission->timer, now));
    }
  }
}

void LinkTable::stop_awaiting_handshake(LinkId link, std::uint32_t request_id) {
  if (awaiting_handshake_.is_allocated()) {
    awaiting_handshake_.get_mutable().erase({link, request_id});
    awaiting_handshake_.reset_if_empty();
  }
}

ResponseCallback LinkTable::finish_transmission(std::uint32_t request_id) {
  auto entry = transmissions_.extract(request_id);
  timers_.erase({entry.mapped()->timer, request_id});
  stop_awaiting_handshake(entry.mapped()->link, request_id);
  return std::move(entry.mapped()->callback);
}

void LinkTable::set_queue_delay(TimePoint now, Duration delay) {
  if (delay < SocketBacklog::delay_min) {
    backlog_.reset();
  } else {
    backlog_.get_mutable().add_sample(now, delay);
  }
}

bool LinkTable::try_postpone_retransmission(TimePoint now, std::uint32_t request_id) {
  if (!backlog_.is_allocated()) {
    return false;
  }
  Transmission& transmission = *transmissions_.at(request_id);
  const Duration timeout = connections_.get_rtt_estimator(connections_.find_link(transmission.link))
                               .get_retransmit_timeout();
  if (transmission.attempt == 0 ||
      backlog_->get_read_time(now) >= transmission.last_send_time + timeout) {
    return false;
  }
  set_timer(request_id, transmission, now + timeout);
  return true;
}

bool LinkTable::is_queued_copy(TimePoint now, const Message& message) {
  return backlog_.is_allocated() && message.request && message.source.protocol == Protocol::udp &&
         !backlog_.get_mutable().try_add_request(now, *message.request);
}

void LinkTable::handle_timeout(TimePoint now) {
  connections_.erase_idle_links(now);
  while (poll_timeout() <= now) {
    const std::uint32_t request_id = timers_.begin()->second;
    Transmission& transmission = *transmissions_.at(request_id);
    if (now < transmission.deadline) {
      if (try_postpone_retransmission(now, request_id)) {
        continue;
      }
      if (!std::exchange(transmission.is_withheld, false)) {
        increment_saturating(transmission.timeout_count);
      }
      // Other channels are left out: a supernode that was paused would reset all its links at once.
      if (transmission.destination == Channel::attachment_server) {
        connections_.reset_expired_udp_link(now, transmission.link);
      }
      send_transmission(now, request_id);
      continue;
    }
    if (Link* link = connections_.find_link(transmission.link)) {
      connections_.handle_unanswered_request(now, *link);
    }
    if (const ResponseCallback callback = finish_transmission(request_id)) {
      callback(now, std::nullopt);
    }
  }
}

void LinkTable::handle_link_writable(TimePoint now, Link& link) {
  // A send that starts another handshake queues its transmission again.
  while (link.state == Link::State::opening || link.state == Link::State::established) {
    const auto entry = awaiting_handshake_->lower_bound({link.id, 0});
    if (entry == awaiting_handshake_->end() || entry->first != link.id) {
      return;
    }
    const std::uint32_t request_id = entry->second;
    Handler* handler = handlers_.find_handler(transmissions_.at(request_id)->source);
    stop_awaiting_handshake(link.id, request_id);
    send_transmission(now, request_id);
    if (handler != nullptr) {
      handler->handle_handshake(now);
    }
  }
}

void LinkTable::handle_early_response(TimePoint now, Link& link, ByteView payload) {
  const auto first = awaiting_handshake_->lower_bound({link.id, 0});
  const auto last = awaiting_handshake_->upper_bound({link.id, UINT32_MAX});
  const auto answered = std::find_if(first, last, [this](const auto& entry) {
    return !transmissions_.at(entry.second)->preview.empty();
  });
  if (answered == last) {
    return;
  }
  const bool has_other_transmissions = std::distance(first, last) > 1;
  const ResponseCallback callback = finish_transmission(answered->second);
  connections_.abort_handshake(link);
  if (has_other_transmissions) {
    connections_.prepare_to_send(now, link);
  }
  if (callback) {
    callback(now, payload);
  }
}

Bytes LinkTable::handle_preview(TimePoint now, const Preview& preview) {
  Handler* handler = handlers_.find_handler(preview.channel);
  return handler != nullptr ? handler->handle_preview(now, preview.payload) : Bytes();
}

ByteView LinkTable::get_ticket_rejection() const {
  const Handler* handler = handlers_.find_handler(Channel::network_update);
  return handler != nullptr ? handler->get_ticket_rejection() : ByteView();
}

void LinkTable::handle_ticket_rejection(TimePoint now, ByteView payload) {
  if (Handler* handler = handlers_.find_handler(Channel::network_update)) {
    handler->handle_ticket_rejection(now, payload);
  }
}

void LinkTable::handle_unknown_link(TimePoint now, const Address& address) {
  if (Handler* handler = handlers_.find_handler(Channel::attachment_client)) {
    handler->handle_unknown_link(now, address);
  }
}

void LinkTable::handle_response(TimePoint now, Link& link, const RequestHandle& request,
                                ByteView payload) {
  const auto entry = transmissions_.find(request.request_id);
  if (entry == transmissions_.end() || entry->second->link != link.id) {
    if (Handler* handler = handlers_.find_handler(Channel::attachment_client);
        handler != nullptr && link.is_initiator) {
      handler->handle_late_response(now, link.remote.address);
    }
    return;
  }
  const Transmission& transmission = *entry->second;
  if (request.attempt == 1) {
    connections_.add_rtt_sample(link, now - transmission.first_send_time);
  } else if (request.attempt > 1 && request.attempt == transmission.attempt) {
    connections_.add_rtt_sample(link, now - transmission.last_send_time);
  }
  if (const ResponseCallback callback = finish_transmission(request.request_id)) {
    callback(now, payload);
  }
}

bool LinkTable::handle_frame(TimePoint now, Link& link, FrameType type, wire::Reader& frame) {
  if (type == FrameType::first_half || type == FrameType::second_half) {
    return handle_half(now, link, type == FrameType::first_half, frame);
  }
  if (type != FrameType::message && type != FrameType::request && type != FrameType::response) {
    return false;
  }
  const Channel channel = type == FrameType::response ? Channel{} : frame.read<Channel>();
  Message message{.link = link.id, .source = link.remote, .session = link.get_remote_session()};
  if (type != FrameType::message) {
    message.request =
        RequestHandle{link.id, frame.read<std::uint32_t>(), frame.read<std::uint8_t>()};
  }
  message.payload = frame.read_remaining();
  if (!frame.is_valid() || to_underlying(channel) >= channel_count ||
      message.payload.size() > payload_size_max) {
    return false;
  }
  if (type == FrameType::response) {
    handle_response(now, link, *message.request, message.payload);
  } else if (!link.is_initiator && !link.has_remote_session && !is_open_without_ticket(channel)) {
    ++drops_.unauthenticated;
  } else if (Handler* handler = handlers_.find_handler(channel);
             handler != nullptr && !is_queued_copy(now, message)) {
    current_request_ = message.request ? &*message.request : nullptr;
    handler->handle_message(now, message);
    current_request_ = nullptr;
  }
  return true;
}

}  // namespace cedarline::link
