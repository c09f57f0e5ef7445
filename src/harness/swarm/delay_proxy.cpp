#include "harness/swarm/delay_proxy.hpp"

#include <deque>
#include <list>
#include <thread>
#include <tuple>
#include <utility>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>

namespace cedarline::harness {
namespace {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr std::size_t read_size_max = std::size_t{64} << 10;
/// The bytes in flight in one direction: Linux's default limit on a send buffer.
constexpr std::size_t window_size = std::size_t{4} << 20;

tcp::endpoint to_endpoint(const Address& address) {
  return {asio::ip::address_v4(address.ip), address.port};
}

/// Its pending handlers keep it alive.
class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(tcp::socket client, const DelayProxy::Route& route)
      : route_(route), client_(std::move(client)) {}

  void connect_to_target() {
    upstream_.timer.expires_after(route_.rtt);
    upstream_.timer.async_wait([self = shared_from_this()](std::error_code) {
      self->target_.async_connect(to_endpoint(self->route_.target_address),
                                  [self](std::error_code error) { self->handle_connect(error); });
    });
  }

 private:
  struct Chunk {
    Clock::time_point due_time;
    /// Empty at the end of the stream.
    std::string bytes;
  };

  struct Direction {
    tcp::socket& input;
    tcp::socket& output;
    asio::steady_timer timer{input.get_executor()};
    std::array<char, read_size_max> read_buffer{};
    std::deque<Chunk> chunks{};
    std::size_t queued_size = 0;
  };

  void handle_connect(std::error_code error) {
    if (error) {
      return;
    }
    for (Direction* direction : {&upstream_, &downstream_}) {
      std::ignore = direction->output.set_option(tcp::no_delay(true), error);
      read_chunk(*direction);
    }
  }

  void read_chunk(Direction& direction) {
    direction.input.async_read_some(
        asio::buffer(direction.read_buffer),
        [self = shared_from_this(), &direction](std::error_code error, std::size_t size) {
          self->handle_read(direction, error ? 0 : size);
        });
  }

  void handle_read(Direction& direction, std::size_t size) {
    direction.chunks.push_back(
        {Clock::now() + route_.rtt / 2, {direction.read_buffer.data(), size}});
    direction.queued_size += size;
    if (direction.chunks.size() == 1) {
      schedule_write(direction);
    }
    if (size > 0 && direction.queued_size < window_size) {
      read_chunk(direction);
    }
  }

  void schedule_write(Direction& direction) {
    direction.timer.expires_at(direction.chunks.front().due_time);
    direction.timer.async_wait([self = shared_from_this(), &direction](std::error_code) {
      asio::async_write(direction.output, asio::buffer(direction.chunks.front().bytes),
                        [self, &direction](std::error_code error, std::size_t size) {
                          self->handle_write(direction, error ? 0 : size);
                        });
    });
  }

  void handle_write(Direction& direction, std::size_t size) {
    if (size == 0) {
      std::error_code ignored;
      std::ignore = client_.close(ignored);
      std::ignore = target_.close(ignored);
      return;
    }
    const bool was_window_full = direction.queued_size >= window_size;
    direction.queued_size -= size;
    direction.chunks.pop_front();
    if (!direction.chunks.empty()) {
      schedule_write(direction);
    }
    if (was_window_full && direction.queued_size < window_size) {
      read_chunk(direction);
    }
  }

  DelayProxy::Route route_;
  tcp::socket client_;
  tcp::socket target_{client_.get_executor()};
  Direction upstream_{client_, target_};
  Direction downstream_{target_, client_};
};

}  // namespace

class DelayProxy::Worker {
 public:
  explicit Worker(const std::vector<Route>& routes) {
    for (const Route& route : routes) {
      accept_connection(acceptors_.emplace_back(io_context_, to_endpoint(route.listen_address)),
                        route);
    }
    thread_ = std::jthread([this] { io_context_.run(); });
  }

  ~Worker() { io_context_.stop(); }

 private:
  static void accept_connection(tcp::acceptor& acceptor, const Route& route) {
    acceptor.async_accept([&acceptor, route](std::error_code error, tcp::socket socket) {
      if (!error) {
        std::make_shared<Connection>(std::move(socket), route)->connect_to_target();
      }
      accept_connection(acceptor, route);
    });
  }

  asio::io_context io_context_{1};
  std::list<tcp::acceptor> acceptors_;
  std::jthread thread_;
};

DelayProxy::DelayProxy(const std::vector<Route>& routes)
    : worker_(std::make_unique<Worker>(routes)) {}

DelayProxy::~DelayProxy() = default;

}  // namespace cedarline::harness
