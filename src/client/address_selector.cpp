#include "client/address_selector.hpp"

#include "crypto/secure_random.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::client {
namespace {

constexpr Duration round_interval = 2s;
/// How much later than another the address in use may answer. RFC 8305 recommends this delay.
constexpr Duration decision_delay = 250ms;

}  // namespace

AddressSelector::AddressSelector(runtime::EventLoop& loop, Transport& transport,
                                 runtime::HostResolver& resolver, std::function<void()> on_change)
    : transport_(transport),
      resolver_(resolver),
      on_change_(std::move(on_change)),
      decision_timer_(loop, [this](TimePoint) { apply_answers(); }),
      tcp_timer_(loop, [this](TimePoint) { send_tcp_requests(); }),
      nonce_(crypto::SecureRandom()()) {}

void AddressSelector::start_round(TimePoint now, const overlay::NetworkConfig& network,
                                  bool is_urgent) {
  if (!is_urgent && now < round_time_ + round_interval) {
    return;
  }
  round_time_ = now;
  candidates_.clear();
  best_answers_.clear();
  for (std::size_t index = 0; index < network.replica_hosts.size(); ++index) {
    const std::string& host = network.replica_hosts[index];
    const std::vector<std::uint32_t> ips = resolver_.get_ips(host);
    for (const std::uint32_t ip : std::span(ips).first(ips.size() > 1 ? ips.size() : 0)) {
      const Address address{ip, network.replicas[index].port};
      candidates_.push_back({host, address});
      transport_.send({address}, directory::encode_status_request(nonce_));
    }
  }
  tcp_timer_.set_deadline(candidates_.empty() ? no_deadline : now + decision_delay);
}

void AddressSelector::send_tcp_requests() {
  for (const Candidate& candidate : candidates_) {
    if (!best_answers_.contains(candidate.host)) {
      transport_.send({candidate.address, Protocol::tcp}, directory::encode_status_request(nonce_));
    }
  }
}

bool AddressSelector::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  const auto status =
      candidates_.empty() ? std::nullopt : directory::parse_status_reply(datagram, nonce_);
  if (!status) {
    return false;
  }
  for (const Candidate& candidate : candidates_) {
    if (candidate.address != source.address) {
      continue;
    }
    const bool is_in_use = candidate.address.ip == resolver_.get_ip(candidate.host);
    const Answer answer{candidate.address.ip, {status->is_serving, is_in_use}};
    const auto [best, is_first] = best_answers_.try_emplace(candidate.host, answer);
    if (is_first || answer.rank > best->second.rank) {
      best->second = answer;
      decision_timer_.set_deadline(std::min(decision_timer_.get_deadline(), now + decision_delay));
    }
  }
  return true;
}

void AddressSelector::apply_answers() {
  bool has_changed = false;
  for (const auto& [host, answer] : best_answers_) {
    has_changed |= resolver_.prefer_ip(host, answer.ip);
  }
  if (has_changed) {
    on_change_();
  }
}

}  // namespace cedarline::client
