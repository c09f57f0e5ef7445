// Blocking gRPC calls over mutual TLS.
#pragma once

#include <filesystem>
#include <memory>
#include <stdexcept>
#include <string>

#include <grpcpp/channel.h>
#include <grpcpp/client_context.h>
#include <grpcpp/security/server_credentials.h>

#include "base/time.hpp"
#include "directory/rpc/tls_files.hpp"

namespace cedarline::directory::rpc {

class RpcError : public std::runtime_error {
 public:
  explicit RpcError(const grpc::Status& status)
      : std::runtime_error(status.error_message()), code_(status.error_code()) {}

  grpc::StatusCode get_code() const { return code_; }

 private:
  grpc::StatusCode code_;
};

/// Fails a call to a service with FAILED_PRECONDITION unless `condition` holds.
inline void require_condition(bool condition, const char* message) {
  if (!condition) {
    throw RpcError({grpc::FAILED_PRECONDITION, message});
  }
}

/// The server at `target` must present the certificate of replica `replica_index`.
/// Channels to one target share their connection, unless `is_exclusive`.
std::shared_ptr<grpc::Channel> create_channel(const std::string& target, const TlsFiles& tls_files,
                                              std::uint32_t replica_index,
                                              bool is_exclusive = false);

/// To a Unix socket, without TLS.
std::shared_ptr<grpc::Channel> create_local_channel(const std::string& socket_path);

std::shared_ptr<grpc::ServerCredentials> create_server_credentials(const TlsFiles& tls_files);

/// Sets the deadline on the monotonic clock.
void set_timeout(grpc::ClientContext& context, Duration timeout);

/// Throws RpcError. Without `waits_for_connection`, it does so as soon as a connection fails.
template <typename Stub, typename Request, typename Response>
Response call_method(Stub& stub,
                     grpc::Status (Stub::*method)(grpc::ClientContext*, const Request&, Response*),
                     const Request& request, Duration timeout, bool waits_for_connection = true) {
  grpc::ClientContext context;
  set_timeout(context, timeout);
  context.set_wait_for_ready(waits_for_connection);
  Response response;
  if (const grpc::Status status = (stub.*method)(&context, request, &response); !status.ok()) {
    throw RpcError(status);
  }
  return response;
}

}  // namespace cedarline::directory::rpc
