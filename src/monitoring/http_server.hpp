#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <thread>

#include "base/address.hpp"

namespace httplib {
class Server;
}

namespace cedarline::monitoring {

struct Page {
  std::string body;
  /// The default is Prometheus's text format.
  const char* content_type = "text/plain; version=0.0.4";
  int status = 200;
};

/// Serves GET requests, without authentication, on threads of its own.
class HttpServer {
 public:
  using HandlersByPath = std::map<std::string, std::function<Page()>>;

  /// Throws InputError, which names `address_name`, if `address` cannot be bound.
  HttpServer(const std::string& address_name, const Address& address,
             const HandlersByPath& handlers);
  ~HttpServer();

 private:
  std::unique_ptr<httplib::Server> server_;
  std::jthread thread_;
};

}  // namespace cedarline::monitoring
