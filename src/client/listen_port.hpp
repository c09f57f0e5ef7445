#pragma once

#include "cedarline/client.hpp"
#include "runtime/socket_transport.hpp"

namespace cedarline::client {

/// Binds options.listen_address. Where that leaves the port open, it prefers the port of the
/// previous run, because other peers' caches know a supernode by its address.
std::unique_ptr<runtime::SocketTransport> open_transport(runtime::EventLoop& loop,
                                                         const ClientOptions& options);

}  // namespace cedarline::client
