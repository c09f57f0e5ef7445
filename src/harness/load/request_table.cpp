#include "harness/load/request_table.hpp"

namespace cedarline::harness {
namespace {

constexpr std::uint64_t nonces_per_request = 256;

}  // namespace

RequestTable::RequestTable(runtime::EventLoop& loop, std::vector<Address> replicas, Random& random)
    : replicas_(std::move(replicas)),
      sockets_(loop, replicas_.at(0), std::bind_front(&RequestTable::handle_datagram, this)),
      next_id_(random() * nonces_per_request) {}

void RequestTable::send_request(LoadRequest request) {
  const std::uint64_t id = next_id_ += nonces_per_request;
  Entry& entry = entries_[id] = {.request = std::move(request)};
  entry.cookie = entry.request.cookie != nullptr ? *entry.request.cookie : 0;
  transmit_request(id, entry, entry.request.route);
  timers_[0].emplace_back(runtime::read_boot_clock() + retransmission_gaps[0], id);
}

void RequestTable::transmit_request(std::uint64_t id, Entry& entry, std::size_t replica_number) {
  entry.last_replica_index = static_cast<std::uint8_t>(replica_number % replicas_.size());
  const LoadRequest& request = entry.request;
  wire::Writer datagram = directory::encode_request(
      suite_, request.key, {id + entry.transmission_count++, entry.cookie, request.token},
      request.plaintext);
  datagram.pad_to(directory::reply_overhead + request.reply_size_max);
  Transport& socket =
      request.socket != nullptr ? *request.socket : sockets_.get_socket(request.route);
  socket.send({replicas_[entry.last_replica_index], Protocol::udp}, datagram.get_view());
}

void RequestTable::retransmit_requests(TimePoint now) {
  constexpr std::size_t last_step = retransmission_gaps.size();
  for (auto& timers : timers_) {
    for (; !timers.empty() && timers.front().first <= now; timers.pop_front()) {
      const auto match = entries_.find(timers.front().second);
      if (match == entries_.end()) {
        continue;
      }
      auto& [id, entry] = *match;
      if (now > entry.request.deadline) {
        finish_request(id, OperationOutcome::timed_out);
        continue;
      }
      if (entry.step < last_step) {
        ++entry.step;
        transmit_request(id, entry, entry.request.route + entry.step);
      }
      timers_[entry.step].emplace_back(
          now + (entry.step < last_step ? retransmission_gaps[entry.step] : expiry_check_interval),
          id);
    }
  }
}

void RequestTable::handle_datagram(TimePoint now, ByteView datagram) {
  const auto answer = directory::parse_answer(datagram);
  const auto match =
      answer ? entries_.find(answer->request_nonce & -nonces_per_request) : entries_.end();
  if (match == entries_.end()) {
    return;
  }
  auto& [id, entry] = *match;
  directory::PlaintextBuffer buffer;
  if (now > entry.request.deadline) {
    finish_request(id, OperationOutcome::timed_out);
  } else if (answer->type == directory::DatagramType::cookie) {
    if (std::exchange(entry.cookie, answer->cookie) != answer->cookie) {
      transmit_request(id, entry, entry.last_replica_index);
    }
  } else if (answer->type == directory::DatagramType::redirect) {
    if (!std::exchange(entry.is_redirected, true)) {
      transmit_request(id, entry, answer->replica_index);
    }
  } else if (answer->type == directory::DatagramType::refusal) {
    finish_request(id, OperationOutcome::refused);
  } else if (const auto plaintext =
                 directory::decrypt_reply(suite_, entry.request.key.key, *answer, buffer)) {
    finish_request(id, OperationOutcome::succeeded, *plaintext);
  } else {
    finish_request(id, OperationOutcome::wrong);
  }
}

void RequestTable::finish_request(std::uint64_t id, OperationOutcome outcome, ByteView plaintext) {
  const auto node = entries_.extract(id);
  const Entry& entry = node.mapped();
  answered_route_ = entry.request.route - entry.request.route % LoadSockets::routes_per_socket +
                    entry.last_replica_index;
  if (entry.request.cookie != nullptr) {
    *entry.request.cookie = entry.cookie;
  }
  entry.request.handle_answer(outcome, plaintext);
}

}  // namespace cedarline::harness
