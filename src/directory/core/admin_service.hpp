#pragma once

#include <deque>

#include "directory/core/service_context.hpp"
#include "protocol/directory/admin.hpp"

namespace cedarline::directory {

/// Serves the requests of `cedarline admin`. They bypass admission, so that the operator can act
/// during an overload.
class AdminService {
 public:
  explicit AdminService(const ServiceContext& context) : context_(context) {}

  /// Returns the key that the request's tag names, or null. It takes no public-key work.
  const AdminKey* find_admin_key(const RequestEnvelope& envelope) const;
  /// Returns false unless the request is well-formed, and signed with `key`.
  bool handle_request(TimePoint now, const Requester& requester, const AdminKey& key,
                      const ExchangeId& exchange, ByteView plaintext);

 private:
  /// One that exceeds a datagram, whose other parts the client is about to ask for.
  struct StoredResponse {
    std::uint64_t request_id = 0;
    std::uint64_t response_id = 0;
    std::string encoded;
    TimePoint expiry;
  };

  proto::AdminResponse answer_read(TimePoint now, const proto::AdminOperation& operation) const;
  proto::AdminResponse answer_recorded_operation(TimePoint now, std::uint64_t request_id) const;
  void send_response(TimePoint now, const Requester& requester, std::uint64_t request_id,
                     const proto::AdminResponse& response);
  void send_part(const Requester& requester, const StoredResponse& response, std::uint32_t index);

  ServiceContext context_;
  /// Oldest first.
  std::deque<StoredResponse> stored_responses_;
};

}  // namespace cedarline::directory
