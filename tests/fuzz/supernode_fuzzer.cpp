// Plays a signed-in account among whole peers. It attaches to a supernode, joins the presence
// index, and then sends requests on every channel and answers the supernodes' requests. The input
// selects protobuf fields, whose values include real addresses, streams and signed records.
#include <fuzzer/FuzzedDataProvider.h>

#include "crypto/user_name.hpp"
#include "harness/engine/model_suite.hpp"
#include "link/link_table.hpp"
#include "protocol/attachment/protocol.hpp"
#include "protocol/presence/messages.hpp"
#include "protocol/presence/varint.hpp"
#include "support/tickets.hpp"
#include "support/whole_peer.hpp"

namespace cedarline::test {
namespace {

using link::Channel;
namespace pb = presence::pb;

/// The first two are supernodes, and the last is the fuzzed account.
constexpr std::array user_names{"supernode0", "supernode1", "ann", "bob", "eve"};
constexpr std::uint32_t own_index = user_names.size() - 1;

constexpr Address get_peer_address(std::uint32_t index) {
  return {0x0b000001 + (index << 16), 5000};
}

class FuzzedAccount {
 public:
  explicit FuzzedAccount(FuzzedDataProvider& input) : input_(input) {
    network_.one_way_delay = 1ms;
    network_.run_for(permit_wait);
    for (std::uint32_t index = 0; index < own_index; ++index) {
      add_peer(index);
    }
    for (const char* contact : {"supernode0", "supernode1", "bob"}) {
      peers_[2].run_command({CommandKind::add_contact, contact});
    }
    peers_[3].run_command({CommandKind::add_contact, "ann"});
    CEDARLINE_CHECK(peers_[3].wait_until_attached(10s));

    const crypto::TicketClaims claims{crypto::derive_user_id(user_names.back()), Epoch{2},
                                      keys_.exchange.public_key, keys_.signing.public_key};
    ticket_ = crypto::issue_tickets(cluster_.suite, cluster_.keys.generations[0].ticket_keys,
                                    cluster_.random, {&claims, 1}, keys_.signing)
                  .front();
    links_.set_ticket(&ticket_);
    host_.node = &links_;
    for (std::size_t channel = 0; channel < link::channel_count; ++channel) {
      receivers_.emplace_back(*this, static_cast<Channel>(channel));
    }
    join_overlay();
  }

  void run_step() {
    const auto channel =
        input_.ConsumeBool()
            ? Channel::presence_index
            : Channel{input_.ConsumeIntegralInRange<std::uint8_t>(0, link::channel_count - 1)};
    const Bytes payload = input_.ConsumeIntegralInRange(0, 7) < 7 ? draw_message(0) : draw_bytes();
    const link::LinkId link = known_links_[draw_index(known_links_.size())];
    switch (input_.ConsumeIntegralInRange(0, 4)) {
      case 0:
        responses_[channel] = payload;
        break;
      case 1:
        responses_.erase(channel);
        break;
      case 2:
        receivers_.front().port.send_message(network_.now, link, channel, payload);
        break;
      default:
        receivers_.front().port.send_request(network_.now, link, channel, payload, 100ms, {});
    }
    network_.run_for(input_.PickValueInArray<Duration>({0ms, 5ms, 300ms, 3s}));
  }

  void run_sweep() { network_.run_for(presence::sweep_interval); }

 private:
  struct Receiver final : link::Handler {
    Receiver(FuzzedAccount& account, Channel channel)
        : account(account), channel(channel), port(account.links_, channel, *this) {}
    void handle_message(TimePoint now, const link::Message& message) override {
      account.handle_message(now, channel, message);
    }

    FuzzedAccount& account;
    Channel channel;
    link::Port port;
  };

  void add_peer(std::uint32_t index) {
    overlay::PeerConfig config = cluster_.config;
    config.supernode.mode = index < 2 ? SupernodeMode::always : SupernodeMode::never;
    WholePeer& peer = peers_.emplace_back(cluster_, get_peer_address(index), config);
    for (const CommandKind kind : {CommandKind::create_account, CommandKind::sign_in}) {
      CEDARLINE_CHECK(!peer.run_command({kind, user_names.at(index), "correct password"}).error);
    }
  }

  void join_overlay() {
    attachment::ServerMessage attach;
    attach.mutable_attach()->set_is_primary(true);
    pb::Request ping;
    ping.mutable_ping();
    // A joining supernode adopts this depth, and may then poll this account for a group.
    pb::Response ping_response;
    ping_response.set_depth(input_.ConsumeIntegralInRange(0, 3));
    responses_[Channel::presence_priority] = wire::serialize_message(ping_response);
    link::Port& port = receivers_.front().port;
    for (const std::uint32_t index : {0, 1}) {
      const link::LinkId link =
          known_links_.emplace_back(port.connect(network_.now, get_peer_address(index)));
      port.send_request(network_.now, link, Channel::attachment_server,
                        wire::serialize_message(attach), 1s, {});
      port.send_request(network_.now, link, Channel::presence_priority,
                        wire::serialize_message(ping), 1s,
                        [this, index](TimePoint, std::optional<ByteView> payload) {
                          incarnations_.at(index) = presence::get_incarnation(
                              presence::Lease{presence::parse_response(payload).value().lease()});
                        });
    }
    network_.run_for(1s);
  }

  void handle_message(TimePoint now, Channel channel, const link::Message& message) {
    if (std::ranges::count(known_links_, message.link) == 0) {
      known_links_.push_back(message.link);
    }
    if (const auto request = wire::parse_message<pb::Request>(message.payload);
        channel == Channel::presence_index && request && request->has_subscribe()) {
      stream_id_ = request->subscribe().stream_id();
    }
    if (message.request) {
      receivers_.front().port.send_response(now, *message.request, responses_[channel]);
    }
  }

  std::uint32_t draw_index(std::size_t size) {
    return input_.ConsumeIntegralInRange<std::uint32_t>(0, size - 1);
  }
  UserId draw_user() { return crypto::derive_user_id(user_names.at(draw_index(own_index + 1))); }
  presence::Lease draw_lease() {
    const std::uint32_t index = draw_index(user_names.size());
    return presence::make_lease(get_peer_address(index), incarnations_.at(index));
  }

  std::uint64_t draw_integer() {
    switch (input_.ConsumeIntegralInRange(0, 6)) {
      case 0:
        return input_.ConsumeIntegral<std::uint8_t>();
      case 1:
        return UINT64_MAX >> draw_index(64);
      case 2:
        return to_underlying(draw_user());
      case 3:
        return get_address(draw_lease()).to_integer();
      case 4:
        return to_underlying(draw_lease());
      case 5:
        return stream_id_;
      default:
        return input_.ConsumeIntegral<std::uint64_t>();
    }
  }

  presence::Version draw_version() {
    return {Epoch{draw_index(4)}, static_cast<std::uint32_t>(draw_integer())};
  }

  Bytes draw_batch() {
    Bytes batch;
    for (std::uint32_t count = 1 + draw_index(4); count > 0; --count) {
      presence::Record record{.version = draw_version(), .ticket = ticket_};
      if (input_.ConsumeBool()) {
        const auto kind =
            input_.ConsumeBool() ? presence::UpdateKind::status : presence::UpdateKind::missing;
        append_header(batch, kind, draw_user(), record.version);
        continue;
      }
      if (input_.ConsumeBool()) {
        record.ticket.claims.user = draw_user();
        record.ticket.certificate.claims.user = record.ticket.claims.user;
        record.ticket.claims.epoch = record.version.epoch;
      }
      record.version.epoch = record.ticket.claims.epoch;
      record.body.leases.front() = draw_lease();
      record.signature =
          sign_body(cluster_.suite, keys_.signing, record.get_user(), record.version, record.body);
      append_update(batch, record, draw_version());
    }
    return batch;
  }

  Bytes draw_bytes() {
    switch (input_.ConsumeIntegralInRange(0, 3)) {
      case 0:
        return draw_batch();
      case 1: {
        wire::Writer ticket;
        crypto::write_ticket(ticket, ticket_);
        return to_bytes(ticket.get_view());
      }
      default:
        Bytes bytes = to_bytes(as_byte_view(input_.ConsumeRandomLengthString(256)));
        bytes.resize(input_.ConsumeBool() ? draw_index(link::payload_size_max + 1) : bytes.size());
        return bytes;
    }
  }

  Bytes draw_field(std::size_t depth) {
    enum WireType : std::uint8_t { varint = 0, fixed64 = 1, length_delimited = 2, fixed32 = 5 };
    constexpr std::uint32_t field_number_max = 18;
    const WireType type =
        input_.PickValueInArray({varint, fixed64, fixed32, length_delimited, length_delimited});
    wire::Writer header;
    presence::write_varint(header, ((1 + draw_index(field_number_max)) << 3) | type);
    Bytes field;
    if (type == varint) {
      presence::write_varint(header, draw_integer());
    } else if (type == fixed64) {
      header.write(draw_integer());
    } else if (type == fixed32) {
      header.write(static_cast<std::uint32_t>(draw_integer()));
    } else {
      field = depth < 3 && input_.ConsumeBool() ? draw_message(depth + 1) : draw_bytes();
      presence::write_varint(header, field.size());
    }
    field.insert(field.begin(), header.get_view().begin(), header.get_view().end());
    return field;
  }

  Bytes draw_message(std::size_t depth) {
    Bytes message;
    for (std::uint32_t count = 1 + draw_index(4); count > 0; --count) {
      const Bytes field = draw_field(depth);
      for (int copy_count = input_.PickValueInArray({1, 1, 1, 1, 1, 1, 5, 1000});
           copy_count > 0 && message.size() + field.size() <= link::payload_size_max - (4 * depth);
           --copy_count) {
        message.insert(message.end(), field.begin(), field.end());
      }
    }
    return message;
  }

  FuzzedDataProvider& input_;
  TestNetwork network_;
  DirectoryCluster cluster_{network_, 1, harness::get_model_suite()};
  std::deque<WholePeer> peers_;
  TestNetwork::Host& host_ = network_.add_host(get_peer_address(own_index));
  crypto::SessionKeys keys_ = crypto::generate_session_keys(cluster_.suite, cluster_.random);
  crypto::Ticket ticket_;
  DropCounters drops_;
  link::LinkTable links_{{host_, cluster_.random, cluster_.suite, keys_.exchange,
                          cluster_.config.network.ticket_keys, drops_}};
  std::deque<Receiver> receivers_;
  /// Initiated by either end.
  std::vector<link::LinkId> known_links_;
  std::map<Channel, Bytes> responses_;
  std::array<std::uint32_t, user_names.size()> incarnations_{};
  /// Of the latest subscription that a supernode has sent to this account.
  std::uint32_t stream_id_ = 0;
};

}  // namespace
}  // namespace cedarline::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  cedarline::test::FuzzedAccount account(input);
  for (int count = 0; count < 64 && input.remaining_bytes() > 0; ++count) {
    account.run_step();
  }
  account.run_sweep();
  return 0;
}
