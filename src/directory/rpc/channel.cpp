#include "directory/rpc/channel.hpp"

#include <absl/synchronization/mutex.h>
#include <grpcpp/create_channel.h>

#include "base/result.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory::rpc {
namespace {

/// gRPC's minimum. Its default grows to two minutes, which would delay a returning replica.
constexpr int reconnect_backoff_ms = 100;
constexpr int connect_timeout_ms = 3000;
constexpr int local_window_size = 4 << 20;

std::string read_pem_file(const std::filesystem::path& path) {
  auto contents = runtime::read_file(path);
  if (!contents) {
    throw InputError(path.string() + ": no such file");
  }
  return std::move(*contents);
}

grpc::ChannelArguments make_channel_arguments() {
  grpc::ChannelArguments arguments;
  // A watch response holds up to 1,000 log entries.
  arguments.SetMaxReceiveMessageSize(-1);
  arguments.SetInt(GRPC_ARG_INITIAL_RECONNECT_BACKOFF_MS, reconnect_backoff_ms);
  arguments.SetInt(GRPC_ARG_MAX_RECONNECT_BACKOFF_MS, reconnect_backoff_ms);
  arguments.SetInt(GRPC_ARG_MIN_RECONNECT_BACKOFF_MS, connect_timeout_ms);
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, 1);
  arguments.SetInt(GRPC_ARG_ENABLE_HTTP_PROXY, 0);
  arguments.SetInt(GRPC_ARG_ENABLE_RETRIES, 0);
  return arguments;
}

}  // namespace

std::shared_ptr<grpc::Channel> create_local_channel(const std::string& socket_path) {
  // Debian's Abseil is built with assertions, so each of gRPC's locks would update a global graph.
  absl::SetMutexDeadlockDetectionMode(absl::OnDeadlockCycle::kIgnore);
  grpc::ChannelArguments arguments = make_channel_arguments();
  // A fixed window saves the pings that would size it.
  arguments.SetInt(GRPC_ARG_HTTP2_BDP_PROBE, 0);
  arguments.SetInt(GRPC_ARG_HTTP2_STREAM_LOOKAHEAD_BYTES, local_window_size);
  return grpc::CreateCustomChannel("unix:" + socket_path, grpc::InsecureChannelCredentials(),
                                   arguments);
}

std::shared_ptr<grpc::Channel> create_channel(const std::string& target, const TlsFiles& tls_files,
                                              std::uint32_t replica_index, bool is_exclusive) {
  grpc::ChannelArguments arguments = make_channel_arguments();
  arguments.SetSslTargetNameOverride(get_replica_name(replica_index));
  arguments.SetInt(GRPC_ARG_USE_LOCAL_SUBCHANNEL_POOL, is_exclusive ? 1 : 0);
  const auto credentials =
      grpc::SslCredentials({.pem_root_certs = read_pem_file(tls_files.authority),
                            .pem_private_key = read_pem_file(tls_files.private_key),
                            .pem_cert_chain = read_pem_file(tls_files.certificate)});
  return grpc::CreateCustomChannel(target, credentials, arguments);
}

std::shared_ptr<grpc::ServerCredentials> create_server_credentials(const TlsFiles& tls_files) {
  grpc::SslServerCredentialsOptions options(
      GRPC_SSL_REQUEST_AND_REQUIRE_CLIENT_CERTIFICATE_AND_VERIFY);
  options.pem_root_certs = read_pem_file(tls_files.authority);
  options.pem_key_cert_pairs.push_back(
      {read_pem_file(tls_files.private_key), read_pem_file(tls_files.certificate)});
  return grpc::SslServerCredentials(options);
}

void set_timeout(grpc::ClientContext& context, Duration timeout) {
  context.set_deadline(gpr_time_add(gpr_now(GPR_CLOCK_MONOTONIC),
                                    gpr_time_from_nanos(timeout.count(), GPR_TIMESPAN)));
}

}  // namespace cedarline::directory::rpc
