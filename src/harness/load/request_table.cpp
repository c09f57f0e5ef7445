#include "harness/load/request_table.hpp"

namespace cedarline::harness {
namespace {

/// Enough source ports for the kernel to spread them evenly over a replica's threads.
constexpr std::size_t socket_count = 256;
/// Lets one system call send many requests.
constexpr std::uint32_t routes_per_socket = 24;
constexpr int socket_buffer_size = 1 << 20;
constexpr std::uint64_t nonces_per_request = 256;

}  // namespace

RequestTable::RequestTable(runtime::EventLoop& loop, std::vector<Address> replicas, Random& random)
    : replicas_(std::move(replicas)), next_id_(random() * nonces_per_request) {
  const std::uint32_t replica_ip = replicas_.at(0).ip;
  const runtime::TransportOptions options{.address = {replica_ip >> 24 == 127 ? replica_ip : 0, 0},
                                          .accepts_tcp = false,
                                          .batches_sends = true,
                                          .socket_buffer_size = socket_buffer_size};
  while (sockets_.size() < socket_count) {
    sockets_.emplace_back(loop, options)
        .set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
          handle_datagram(now, datagram.bytes);
        });
  }
}

void RequestTable::send_request(LoadRequest request) {
  const std::uint64_t id = next_id_ += nonces_per_request;
  transmit_request(id, entries_[id] = {.request = std::move(request)});
  timers_[0].emplace_back(runtime::read_boot_clock() + retransmission_gaps[0], id);
}

void RequestTable::transmit_request(std::uint64_t id, Entry& entry) {
  const LoadRequest& request = entry.request;
  wire::Writer datagram = directory::encode_request(
      suite_, request.key, {id + entry.transmission_count++, entry.cookie, request.token},
      request.plaintext);
  datagram.pad_to(directory::reply_overhead + request.reply_size_max);
  sockets_[request.route / routes_per_socket % socket_count].send(
      {replicas_[(request.route + entry.step) % replicas_.size()], Protocol::udp},
      datagram.get_view());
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
        transmit_request(id, entry);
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
      transmit_request(id, entry);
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
  entries_.extract(id).mapped().request.handle_answer(outcome, plaintext);
}

}  // namespace cedarline::harness
