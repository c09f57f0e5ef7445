#include "directory/core/history_fence.hpp"

#include "protocol/directory/history_request.hpp"
#include "protocol/directory/tunnel.hpp"
#include "protocol/network/signed_history.hpp"

namespace cedarline::directory {
namespace {

/// Of histories that clients offer. Forged ones then take at most about 3% of a core.
constexpr Rate verification_rate{.units_per_second = 100, .burst_units = 100};

}  // namespace

overlay::History HistoryFence::get_signed_history() const {
  const std::scoped_lock lock(mutex_);
  return signed_history_;
}

overlay::History HistoryFence::get_log_history() const {
  const std::scoped_lock lock(mutex_);
  return log_history_;
}

bool HistoryFence::is_log_outdated() const {
  const std::scoped_lock lock(mutex_);
  return lacks_signed_history();
}

void HistoryFence::set_signing_key(const crypto::PublicKey& key) {
  const std::scoped_lock lock(mutex_);
  if (std::exchange(signing_key_, key) != key) {
    adopt_history(std::exchange(signed_history_, {}).signed_form);
  }
}

void HistoryFence::add_history(ByteView signed_form) {
  const std::scoped_lock lock(mutex_);
  if (is_newer(signed_form)) {
    adopt_history(signed_form);
  }
}

void HistoryFence::set_log_history(const overlay::History& history, bool is_suspended) {
  const std::scoped_lock lock(mutex_);
  log_history_ = history;
  is_suspended_ = is_suspended;
  update_serving_version();
}

bool HistoryFence::try_handle_request(TimePoint now, const Endpoint& source, ByteView datagram,
                                      Transport& transport) {
  const auto tunnelled = parse_tunnelled_datagram(datagram, TunnelDirection::to_replica);
  const auto request = parse_history_request(tunnelled ? tunnelled->datagram : datagram);
  if (!request) {
    return false;
  }
  wire::Writer reply;
  if (tunnelled) {
    write_tunnel_prefix(reply, TunnelDirection::to_client, tunnelled->route);
  }
  std::unique_lock lock(mutex_);
  if (signing_key_ != crypto::PublicKey{} && is_newer(request->body) &&
      verification_limiter_.try_consume(now, verification_rate)) {
    adopt_history(request->body);
  }
  reply.write_bytes(encode_network_datagram(DatagramType::history_reply,
                                            {request->nonce, signed_history_.signed_form})
                        .get_view());
  lock.unlock();
  if (request->nonce != 0 && reply.size() <= datagram.size()) {
    transport.send(source, reply.get_view());
  }
  return true;
}

bool HistoryFence::is_newer(ByteView signed_form) const {
  const auto history = network::parse_history(signed_form);
  return history && history->get_version() > signed_history_.get_version();
}

// A higher number proves nothing unless it is signed: a machine can be restored without the key.
bool HistoryFence::lacks_signed_history() const {
  return signed_history_.number != 0 && (log_history_.number != signed_history_.number ||
                                         log_history_.resize_count < signed_history_.resize_count);
}

void HistoryFence::adopt_history(ByteView signed_form) {
  if (auto history = signing_key_ == crypto::PublicKey{}
                         ? network::parse_history(signed_form)
                         : network::verify_history(suite_, signing_key_, signed_form)) {
    signed_history_ = std::move(*history);
  }
  update_serving_version();
}

void HistoryFence::update_serving_version() {
  serving_version_ =
      is_suspended_ || lacks_signed_history() ? -1 : std::int64_t{signed_history_.get_version()};
}

}  // namespace cedarline::directory
