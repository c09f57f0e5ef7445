#include "supernode/relay/address_validator.hpp"

namespace cedarline::supernode {
namespace {

crypto::ShortKey derive_cookie_key(const overlay::Context& context) {
  const crypto::Key key = context.suite.derive_key(context.keys.signing.seed, "call cookie", {});
  return wire::Reader(key).read<crypto::ShortKey>();
}

}  // namespace

AddressValidator::AddressValidator(const overlay::Context& context)
    : transport_(context.transport), key_(derive_cookie_key(context)) {}

call::Cookie AddressValidator::compute_cookie(TimePoint time, const Endpoint& endpoint) const {
  wire::Writer input;
  input.write(time.time_since_epoch() / link_cookie_period, endpoint.to_integer());
  return call::Cookie{crypto::compute_short_tag(key_, input.get_view())};
}

bool AddressValidator::is_cookie_valid(TimePoint now, const Endpoint& source,
                                       call::Cookie cookie) const {
  return cookie == compute_cookie(now, source) ||
         cookie == compute_cookie(now - link_cookie_period, source);
}

void AddressValidator::send_notice(TimePoint now, const Endpoint& destination, call::MediaType type,
                                   call::Token token, TrafficClass traffic_class,
                                   ByteView payload) const {
  const call::MediaDatagram notice{type, token, compute_cookie(now, destination),
                                   destination.address, payload};
  transport_.send_in_class(destination, call::encode_datagram(notice).get_view(), traffic_class);
}

}  // namespace cedarline::supernode
