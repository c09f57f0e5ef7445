#include "peer/network/network_updater.hpp"

#include "directory/protocol/network_request.hpp"
#include "link/link_table.hpp"
#include "protocol/network/signed_network.hpp"

namespace cedarline::peer {
namespace {

using directory::DatagramType;

constexpr std::uint8_t record_version = 1;
constexpr Rate request_rate{.units_per_second = 2, .burst_units = 3};
/// No answer is larger than its request, so requests cannot multiply the load on an uplink.
constexpr ByteArray<network::signed_form_size_max> padding{};

static_assert(network::signed_form_size_max <= link::payload_size_max);

}  // namespace

std::unique_ptr<overlay::PeerConfig> load_updatable_config(
    const overlay::PeerConfig& config, const overlay::Environment& environment) {
  if (config.network.signing_key == crypto::PublicKey{} && config.network.replica_hosts.empty()) {
    return nullptr;
  }
  auto copy = std::make_unique<overlay::PeerConfig>(config);
  const Bytes record =
      environment.state_store.load_record(overlay::StateKey::network).value_or(Bytes());
  wire::Reader reader(record);
  // A file with another signing key overrides what was learned under the previous file.
  if (reader.read<std::uint8_t>() == record_version &&
      reader.read<crypto::PublicKey>() == config.network.signing_key) {
    overlay::NetworkConfig trusted = config.network;
    trusted.signing_key = reader.read<crypto::PublicKey>();
    auto stored = network::verify_config(environment.suite, trusted, reader.read_remaining());
    if (stored && stored->serial > config.network.serial) {
      copy->network = std::move(*stored);
    }
  }
  return copy;
}

NetworkUpdater::NetworkUpdater(overlay::Context& context, overlay::NetworkConfig& network,
                               const crypto::PublicKey& pinned_key)
    : context_(context),
      network_(network),
      pinned_key_(pinned_key),
      port_(context.links, link::Channel::network_update, *this) {}

void NetworkUpdater::handle_network_serial(TimePoint now, std::uint32_t serial,
                                           std::optional<Address> supernode) {
  RateLimiter& limiter = supernode ? supernode_request_limiter_ : replica_request_limiter_;
  if (serial <= network_.serial || !limiter.try_consume(now, request_rate)) {
    return;
  }
  if (!supernode) {
    request_from_replicas(now);
    return;
  }
  port_.send_request(now, port_.connect(now, *supernode), link::Channel::network_update, padding,
                     command_timeout, [this](TimePoint now, std::optional<ByteView> response) {
                       if (response) {
                         adopt_config(now, *response);
                       }
                     });
}

// All of them, because some may not have been given the new configuration yet.
void NetworkUpdater::request_from_replicas(TimePoint now) {
  if (nonce_ == 0) {
    nonce_ = context_.random() | 1;
    first_request_time_ = now;
  }
  const wire::Writer request =
      directory::encode_network_datagram(DatagramType::network_request, {nonce_, padding});
  for (const Protocol protocol : context_.links.get_protocol_selector().select_protocols(
           now, link::ServerKind::replica, context_.links.get_preferred_protocol(),
           now - first_request_time_)) {
    for (const Address& replica : network_.replicas) {
      context_.transport.send({replica, protocol}, request.get_view());
    }
  }
}

bool NetworkUpdater::try_handle_reply(TimePoint now, ByteView datagram) {
  const auto reply = directory::parse_network_datagram(DatagramType::network_reply, datagram);
  if (reply && nonce_ != 0 && reply->nonce == nonce_) {
    adopt_config(now, reply->body);
  }
  return reply.has_value();
}

void NetworkUpdater::handle_message(TimePoint now, const link::Message& message) {
  if (message.request && message.payload.size() >= network_.signed_form.size()) {
    port_.send_response(now, *message.request, network_.signed_form);
  }
}

void NetworkUpdater::adopt_config(TimePoint now, ByteView signed_form) {
  auto config = network::verify_config(context_.suite, network_, signed_form);
  if (!config || config->serial <= network_.serial) {
    return;
  }
  network_ = std::move(*config);
  nonce_ = 0;
  context_.links.set_ticket_keys(network_.ticket_keys);
  wire::Writer record;
  record.write(record_version, pinned_key_, network_.signing_key).write_bytes(network_.signed_form);
  // If the write is lost, the peer learns the configuration again.
  context_.state_store.queue_record(overlay::StateKey::network, record.get_view());
  context_.observer.handle_network_config();
  context_.broadcast.handle_change(now, overlay::Change::network_changed);
}

}  // namespace cedarline::peer
