#include "supernode/tunnel/directory_tunnel.hpp"

#include "protocol/directory/history_request.hpp"
#include "protocol/directory/tunnel_rate.hpp"

namespace cedarline::supernode {
namespace {

static_assert(1 + directory::envelope_size_max <= link::payload_size_max);

/// Limits on the bytes of requests. A reply is no larger, so the tunnel uses at most twice as much.
constexpr double uplink_share = 0.05;
constexpr double total_burst_size = 128'000;

}  // namespace

DirectoryTunnel::DirectoryTunnel(overlay::Context& context)
    : context_(context),
      port_(context.links, link::Channel::tunnel_server, *this),
      route_key_(context.random.draw_bytes<sizeof(crypto::ShortKey)>()) {}

void DirectoryTunnel::handle_message(TimePoint now, const link::Message& message) {
  if (message.request) {
    // A connectivity probe. Its sender may have the addresses of replicas that have moved.
    wire::Writer response;
    response.write(static_cast<std::uint8_t>(is_forwarding_ && is_directory_reachable_),
                   context_.config.network.serial);
    port_.send_response(now, *message.request, response.get_view());
    return;
  }
  wire::Reader reader(message.payload);
  const std::size_t replica_index = reader.read<std::uint8_t>();
  const ByteView request = reader.read_remaining();
  const std::vector<Address>& replicas = context_.config.network.replicas;
  if (replica_index >= replicas.size() ||
      (!directory::parse_request(request) && !directory::parse_history_request(request))) {
    ++context_.drops.malformed;
    return;
  }
  const Rate total_rate{uplink_share * context_.config.supernode.uplink_kbps * 1000 / 8,
                        total_burst_size};
  const auto size = static_cast<double>(request.size());
  wire::Writer sender;
  sender.write(message.session ? to_underlying(message.session->user)
                               : std::uint64_t{to_underlying(message.link)});
  RateLimiter& link_limiter =
      link_limiters_.get_mutable()[crypto::compute_short_tag(route_key_, sender.get_view()) %
                                   link_limiters_->size()];
  // Links share their limiters, so a request that is not forwarded must not be charged.
  RateLimiter charged_limiter = link_limiter;
  if (!is_forwarding_ || context_.drops_forwarded_traffic ||
      !charged_limiter.try_consume(now, directory::tunnel_link_rate, size) ||
      !total_limiter_.try_consume(now, total_rate, message.source.address.ip, size)) {
    return;
  }
  link_limiter = charged_limiter;
  wire::Writer datagram;
  directory::write_tunnel_prefix(datagram, directory::TunnelDirection::to_replica,
                                 encode_route(message.link));
  context_.transport.send({replicas[replica_index]}, datagram.write_bytes(request).get_view());
}

void DirectoryTunnel::handle_datagram(TimePoint now, const Endpoint& /*source*/,
                                      ByteView datagram) {
  const auto answer =
      directory::parse_tunnelled_datagram(datagram, directory::TunnelDirection::to_client);
  if (!answer) {
    ++context_.drops.malformed;
    return;
  }
  const auto link = wire::Reader(answer->route).read<link::LinkId>();
  if (!crypto::are_secrets_equal(answer->route, encode_route(link))) {
    ++context_.drops.unauthenticated;
    return;
  }
  port_.send_message(now, link, link::Channel::tunnel_client, answer->datagram);
}

directory::TunnelRoute DirectoryTunnel::encode_route(link::LinkId link) const {
  wire::Writer route;
  route.write(link);
  route.write(crypto::compute_short_tag(route_key_, route.get_view()));
  return wire::Reader(route.get_view()).read<directory::TunnelRoute>();
}

}  // namespace cedarline::supernode
