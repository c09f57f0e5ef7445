#pragma once

#include "overlay/component.hpp"
#include "protocol/call/datagrams.hpp"

namespace cedarline::supernode {

/// Issues cookies in notices, and checks them. Its key derives from the process's session keys, so
/// the relay accepts the call router's cookies, which saves a caller one round trip.
class AddressValidator {
 public:
  explicit AddressValidator(const overlay::Context& context);

  call::Cookie compute_cookie(TimePoint time, const Endpoint& endpoint) const;
  bool is_cookie_valid(TimePoint now, const Endpoint& source, call::Cookie cookie) const;
  void send_notice(TimePoint now, const Endpoint& destination, call::MediaType type,
                   call::Token token, TrafficClass traffic_class, ByteView payload = {}) const;

 private:
  Transport& transport_;
  crypto::ShortKey key_;
};

}  // namespace cedarline::supernode
