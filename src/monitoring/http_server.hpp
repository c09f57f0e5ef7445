#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "base/address.hpp"

namespace cedarline::monitoring {

struct Page {
  std::string body;
  /// The default is Prometheus's text format.
  const char* content_type = "text/plain; version=0.0.4";
  int status = 200;
};

/// Serves GET and HEAD requests, without authentication, on a thread of its own. It reads only a
/// request's head, of limited size, and closes each connection after one response or a timeout.
class HttpServer {
 public:
  using HandlersByPath = std::map<std::string, std::function<Page()>>;

  /// Throws InputError, which names `address_name`, if `address` cannot be bound.
  HttpServer(const std::string& address_name, const Address& address,
             const HandlersByPath& handlers);
  ~HttpServer();

 private:
  class Worker;
  std::unique_ptr<Worker> worker_;
};

}  // namespace cedarline::monitoring
