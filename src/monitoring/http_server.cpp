#include "monitoring/http_server.hpp"

#include <httplib.h>

#include "base/result.hpp"
#include "base/time.hpp"

namespace cedarline::monitoring {
namespace {

constexpr std::size_t handler_thread_count = 4;

}  // namespace

HttpServer::HttpServer(const std::string& address_name, const Address& address,
                       const HandlersByPath& handlers)
    : server_(std::make_unique<httplib::Server>()) {
  server_->new_task_queue = [] { return new httplib::ThreadPool(handler_thread_count); };
  // An idle connection would hold a handler thread.
  server_->set_keep_alive_max_count(1);
  server_->set_payload_max_length(0);
  // The default, SO_REUSEPORT, would let two replicas share the port unnoticed.
  server_->set_socket_options([](int socket) {
    const int is_enabled = 1;
    setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof(is_enabled));
  });
  for (const auto& [path, handler] : handlers) {
    server_->Get(path,
                 [build_page = handler](const httplib::Request&, httplib::Response& response) {
                   const Page page = build_page();
                   response.status = page.status;
                   response.set_content(page.body, page.content_type);
                 });
  }
  const std::string text = to_string(address);
  if (!server_->bind_to_port(text.substr(0, text.find(':')), address.port)) {
    throw InputError("cannot listen on the " + address_name + " " + text);
  }
  thread_ = std::jthread([this] { server_->listen_after_bind(); });
  // Server::stop does nothing before the server runs.
  while (!server_->is_running()) {
    std::this_thread::sleep_for(1ms);
  }
}

HttpServer::~HttpServer() { server_->stop(); }

}  // namespace cedarline::monitoring
