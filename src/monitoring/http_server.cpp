#include "monitoring/http_server.hpp"

#include <sys/socket.h>

#include <list>
#include <sstream>

#include <fmt/format.h>

#include "base/result.hpp"
#include "runtime/bounded_listener.hpp"
#include "runtime/loop_thread.hpp"

namespace cedarline::monitoring {
namespace {

// cpp-httplib's server is not used, because it buffers a request line or a chunked body of any
// size.
constexpr std::size_t request_size_max = 8192;
constexpr std::size_t connections_max = 32;
/// For the request and the response together.
constexpr Duration connection_timeout = 10s;

Page build_error_page(int status, std::string_view message) {
  return {fmt::format("{}\n", message), "text/plain", status};
}

Page build_page(const HttpServer::HandlersByPath& handlers, const std::string& method,
                const std::string& target) try {
  if (method != "GET" && method != "HEAD") {
    return build_error_page(405, "the method is neither GET nor HEAD");
  }
  const auto handler = handlers.find(target.substr(0, target.find('?')));
  return handler != handlers.end() ? handler->second() : build_error_page(404, "no such page");
} catch (const std::exception& error) {
  return build_error_page(500, error.what());
}

/// Returns nothing while the head of `request` is incomplete.
std::optional<std::string> build_response(const HttpServer::HandlersByPath& handlers,
                                          const std::string& request) {
  const bool is_complete =
      request.find("\n\r\n") != std::string::npos || request.find("\n\n") != std::string::npos;
  if (!is_complete && request.size() < request_size_max) {
    return std::nullopt;
  }
  std::string method;
  std::string target;
  std::istringstream(request) >> method >> target;
  const Page page =
      is_complete
          ? build_page(handlers, method, target)
          : build_error_page(431, fmt::format("the request exceeds {} bytes", request_size_max));
  return fmt::format(
      "HTTP/1.1 {} {}\r\nContent-Type: {}\r\nContent-Length: {}\r\nConnection: close\r\n\r\n{}",
      page.status, page.status == 200 ? "OK" : "Error", page.content_type, page.body.size(),
      method == "HEAD" ? "" : page.body);
}

}  // namespace

class HttpServer::Worker {
 public:
  Worker(const Address& address, HandlersByPath handlers)
      : handlers_(std::move(handlers)),
        listener_(loop_, address, connections_max,
                  [this](runtime::Descriptor socket) { add_connection(std::move(socket)); }),
        thread_(loop_) {}

 private:
  struct Connection {
    Connection(runtime::EventLoop& loop, runtime::Descriptor accepted_socket)
        : socket(std::move(accepted_socket)), watcher(loop, socket.get()) {}

    runtime::Descriptor socket;
    runtime::DescriptorWatcher watcher;
    std::optional<runtime::Timer> timer;
    std::string request;
    std::string unsent_response;
  };
  using Position = std::list<Connection>::iterator;

  void add_connection(runtime::Descriptor socket) {
    const auto connection = connections_.emplace(connections_.end(), loop_, std::move(socket));
    connection->timer.emplace(loop_, [=, this](TimePoint) { connections_.erase(connection); })
        .set_deadline(runtime::read_boot_clock() + connection_timeout);
    read_request(connection);
  }

  void read_request(Position connection) {
    std::array<char, request_size_max> buffer{};
    const ssize_t size = recv(connection->socket.get(), buffer.data(),
                              buffer.size() - connection->request.size(), 0);
    if (size == 0 || (size < 0 && errno != EAGAIN)) {
      connections_.erase(connection);
      return;
    }
    connection->request.append(buffer.data(), std::max<ssize_t>(size, 0));
    if (auto response = build_response(handlers_, connection->request)) {
      connection->unsent_response = std::move(*response);
      write_response(connection);
    } else {
      connection->watcher.wait_until_readable([=, this] { read_request(connection); });
    }
  }

  void write_response(Position connection) {
    std::string& response = connection->unsent_response;
    const ssize_t size =
        send(connection->socket.get(), response.data(), response.size(), MSG_NOSIGNAL);
    if (size == std::ssize(response) || (size < 0 && errno != EAGAIN)) {
      connections_.erase(connection);
      return;
    }
    response.erase(0, std::max<ssize_t>(size, 0));
    connection->watcher.wait_until_writable([=, this] { write_response(connection); });
  }

  const HandlersByPath handlers_;
  runtime::EventLoop loop_;
  std::list<Connection> connections_;
  runtime::BoundedListener listener_;
  runtime::LoopThread thread_;
};

HttpServer::HttpServer(const std::string& address_name, const Address& address,
                       const HandlersByPath& handlers) try
    : worker_(std::make_unique<Worker>(address, handlers)) {
} catch (const std::system_error&) {
  throw InputError("cannot listen on the " + address_name + " " + to_string(address));
}

HttpServer::~HttpServer() = default;

}  // namespace cedarline::monitoring
