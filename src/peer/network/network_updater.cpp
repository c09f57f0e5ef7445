#include "peer/network/network_updater.hpp"

#include "link/link_table.hpp"
#include "migration/peer/state_records.hpp"
#include "protocol/directory/history_request.hpp"
#include "protocol/network/signed_history.hpp"
#include "protocol/network/signed_network.hpp"

namespace cedarline::peer {
namespace {

using directory::DatagramType;

constexpr std::uint8_t record_version = 2;
constexpr Rate request_rate{.units_per_second = 2, .burst_units = 3};
/// A poll tries each replica in turn, and a few replicas repeatedly, until one answers.
constexpr Duration poll_interval_max = 40s;
constexpr Duration poll_attempt_interval = 2s;
constexpr int poll_attempts_max = overlay::replicas_max;
/// No answer is larger than its request, so requests cannot multiply the load on an uplink.
constexpr ByteArray<network::signed_form_size_max> padding{};
/// To a supernode. Its first byte tells it from a request for the configuration.
constexpr ByteArray<network::signed_history_size_max> history_link_request{1};

static_assert(poll_interval_max + poll_attempts_max * poll_attempt_interval < 1min);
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
  const auto converted = migration::convert_network_record(record);
  wire::Reader reader(converted ? *converted : record);
  if (reader.read<std::uint8_t>() == record_version) {
    const auto pinned_key = reader.read<crypto::PublicKey>();
    const auto stored_key = reader.read<crypto::PublicKey>();
    const ByteView signed_history = reader.read_bytes(reader.read<std::uint16_t>());
    // What was learned under a file with another signing key must verify under this file's.
    overlay::NetworkConfig trusted = config.network;
    trusted.signing_key = pinned_key == trusted.signing_key ? stored_key : trusted.signing_key;
    auto stored = network::verify_config(environment.suite, trusted, reader.read_remaining());
    if (stored && stored->serial > config.network.serial) {
      copy->network = std::move(*stored);
    }
    overlay::NetworkConfig& network = copy->network;
    if (network.signing_key != config.network.signing_key &&
        !network::verify_history(environment.suite, network.signing_key,
                                 network.history.signed_form)) {
      network.history = {};
    }
    auto history = network::verify_history(environment.suite, network.signing_key, signed_history);
    if (history && history->get_version() > network.history.get_version()) {
      network.history = std::move(*history);
    }
  }
  return copy;
}

NetworkUpdater::NetworkUpdater(overlay::Context& context,
                               const overlay::DirectoryService& directory,
                               overlay::AttachmentService& attachments,
                               overlay::NetworkConfig& network, const crypto::PublicKey& pinned_key)
    : context_(context),
      directory_(directory),
      attachments_(attachments),
      network_(network),
      pinned_key_(pinned_key),
      port_(context.links, link::Channel::network_update, *this) {}

void NetworkUpdater::handle_change(TimePoint now, overlay::Change change) {
  using enum overlay::Change;
  // The session handles `started` first, and may already have broadcast `signed_in` from there.
  const bool has_started_without_session = change == started && directory_.get_session() == nullptr;
  if (change == signed_in) {
    poll_time_ = no_deadline;
    poll_attempt_count_ = 0;
  } else if ((has_started_without_session || change == signed_out || change == superseded) &&
             network_.signing_key != crypto::PublicKey{}) {
    poll_replica_index_ = context_.random.draw_below(network_.replicas.size());
    schedule_poll(now);
  }
}

void NetworkUpdater::schedule_poll(TimePoint now) {
  poll_attempt_count_ = 0;
  nonce_ = 0;
  poll_time_ = now + context_.random.draw_duration(poll_interval_max / 2, poll_interval_max);
}

void NetworkUpdater::handle_timeout(TimePoint now) {
  // Clients that wait for a sign-in slot must add nothing to the directory's load.
  if (directory_.is_signing_in() || poll_attempt_count_ == poll_attempts_max) {
    schedule_poll(now);
    return;
  }
  poll_replica_index_ = (poll_replica_index_ + 1) % network_.replicas.size();
  request_from_replicas(now, {&network_.replicas[poll_replica_index_], 1});
  if (poll_attempt_count_++ > 0) {
    for (const Address& supernode : attachments_.sample_supernodes(1)) {
      request_from_supernode(now, supernode);
    }
  }
  poll_time_ = now + poll_attempt_interval;
}

void NetworkUpdater::handle_network_serial(TimePoint now, std::uint32_t serial,
                                           std::optional<Address> supernode) {
  RateLimiter& limiter = supernode ? supernode_request_limiter_ : replica_request_limiter_;
  if (serial <= network_.serial || !limiter.try_consume(now, request_rate)) {
    return;
  }
  if (supernode) {
    request_from_supernode(now, *supernode);
  } else {
    // All of them, because some may not have been given the new configuration yet.
    request_from_replicas(now, network_.replicas);
  }
}

void NetworkUpdater::handle_history_version(TimePoint now, std::optional<Address> supernode) {
  RateLimiter& limiter = supernode ? supernode_history_limiter_ : replica_history_limiter_;
  if (!limiter.try_consume(now, request_rate)) {
    return;
  }
  if (supernode) {
    port_.send_request(now, port_.connect(now, *supernode), link::Channel::network_update,
                       history_link_request, command_timeout,
                       [this](TimePoint /*now*/, std::optional<ByteView> response) {
                         adopt_history(response.value_or(ByteView()));
                       });
    return;
  }
  history_nonce_ = history_nonce_ != 0 ? history_nonce_ : context_.random() | 1;
  const wire::Writer request =
      directory::encode_history_request(history_nonce_, {}, network::signed_history_size_max);
  for (const Protocol protocol : context_.links.get_protocol_selector().select_protocols(
           now, link::ServerKind::replica, context_.links.get_preferred_protocol(), {})) {
    for (const Address& replica : network_.replicas) {
      context_.transport.send({replica, protocol}, request.get_view());
    }
  }
}

void NetworkUpdater::request_from_supernode(TimePoint now, const Address& supernode) {
  port_.send_request(now, port_.connect(now, supernode), link::Channel::network_update, padding,
                     command_timeout, [this](TimePoint now, std::optional<ByteView> response) {
                       if (response) {
                         adopt_config(now, *response);
                       }
                     });
}

void NetworkUpdater::request_from_replicas(TimePoint now, std::span<const Address> replicas) {
  if (nonce_ == 0) {
    nonce_ = context_.random() | 1;
    first_request_time_ = now;
  }
  const wire::Writer request =
      directory::encode_network_datagram(DatagramType::network_request, {nonce_, padding});
  for (const Protocol protocol : context_.links.get_protocol_selector().select_protocols(
           now, link::ServerKind::replica, context_.links.get_preferred_protocol(),
           now - first_request_time_)) {
    for (const Address& replica : replicas) {
      context_.transport.send({replica, protocol}, request.get_view());
    }
  }
}

bool NetworkUpdater::try_handle_reply(TimePoint now, ByteView datagram) {
  if (const auto reply = directory::parse_network_datagram(DatagramType::history_reply, datagram)) {
    if (history_nonce_ != 0 && reply->nonce == history_nonce_) {
      adopt_history(reply->body);
    }
    return true;
  }
  const auto reply = directory::parse_network_datagram(DatagramType::network_reply, datagram);
  if (reply && nonce_ != 0 && reply->nonce == nonce_) {
    adopt_config(now, reply->body);
    if (poll_attempt_count_ > 0 && std::ranges::equal(reply->body, network_.signed_form)) {
      schedule_poll(now);
    }
  }
  return reply.has_value();
}

void NetworkUpdater::handle_message(TimePoint now, const link::Message& message) {
  const Bytes& signed_form =
      wire::Reader(message.payload).read<std::uint8_t>() == history_link_request[0]
          ? network_.history.signed_form
          : network_.signed_form;
  if (message.request && message.payload.size() >= signed_form.size()) {
    port_.send_response(now, *message.request, signed_form);
  }
}

void NetworkUpdater::adopt_history(ByteView signed_form) {
  if (std::ranges::equal(signed_form, network_.history.signed_form)) {
    return;
  }
  auto history = network::verify_history(context_.suite, network_.signing_key, signed_form);
  if (history && history->get_version() > network_.history.get_version()) {
    network_.history = std::move(*history);
    history_nonce_ = 0;
    store_record();
  }
}

// If the write is lost, the peer learns both documents again.
void NetworkUpdater::store_record() {
  const Bytes& signed_history = network_.history.signed_form;
  wire::Writer prefix;
  prefix
      .write(record_version, pinned_key_, network_.signing_key,
             static_cast<std::uint16_t>(signed_history.size()))
      .write_bytes(signed_history);
  Bytes record = to_bytes(prefix.get_view());
  record.insert(record.end(), network_.signed_form.begin(), network_.signed_form.end());
  context_.state_store.queue_record(overlay::StateKey::network, record);
}

void NetworkUpdater::adopt_config(TimePoint now, ByteView signed_form) {
  if (std::ranges::equal(signed_form, network_.signed_form)) {
    return;
  }
  auto config = network::verify_config(context_.suite, network_, signed_form);
  if (!config || config->serial <= network_.serial) {
    return;
  }
  network_ = std::move(*config);
  nonce_ = 0;
  context_.links.set_ticket_keys(network_.ticket_keys);
  store_record();
  context_.observer.handle_network_config();
  context_.broadcast.handle_change(now, overlay::Change::network_changed);
}

}  // namespace cedarline::peer
