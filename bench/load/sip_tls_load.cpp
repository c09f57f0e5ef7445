// A closed loop of SIP digest registrations, each on a new connection with a full TLS handshake.
#include <netinet/tcp.h>

#include <atomic>
#include <future>
#include <mutex>

#include <fmt/format.h>
#include <openssl/ssl.h>

#include "generators.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::bench {
namespace {

constexpr const char* request_template =
    "REGISTER sip:localhost SIP/2.0\r\n"
    "Via: SIP/2.0/TLS {source};branch=z9hG4bK{user}.{sequence}\r\n"
    "From: <sip:{user}@localhost>;tag=1\r\n"
    "To: <sip:{user}@localhost>\r\n"
    "Call-ID: {user}\r\n"
    "CSeq: {sequence} REGISTER\r\n"
    "Max-Forwards: 70\r\n"
    "Contact: <sip:{user}@{source};transport=tls>\r\n"
    "Expires: 3600\r\n"
    "{authorization}"
    "Content-Length: 0\r\n\r\n";

std::string compute_md5_hex(const std::string& input) {
  std::array<unsigned char, 16> digest{};
  EVP_Digest(input.data(), input.size(), digest.data(), nullptr, EVP_md5(), nullptr);
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

/// Returns what follows `expected` in `response`, or throws.
std::string skip_past(const std::string& response, std::string_view expected) {
  const std::size_t offset = response.find(expected);
  if (offset == std::string::npos) {
    throw std::runtime_error(fmt::format("expected '{}' in response '{}'", expected, response));
  }
  return response.substr(offset + expected.size());
}

std::string make_authorization(const std::string& user, const std::string& challenge) {
  std::string nonce = skip_past(challenge, "nonce=\"");
  nonce.resize(nonce.find('"'));
  const std::string digest =
      compute_md5_hex(fmt::format("{}:{}:{}", compute_md5_hex(user + ":localhost:secret"), nonce,
                                  compute_md5_hex("REGISTER:sip:localhost")));
  return fmt::format(R"(Authorization: Digest username="{}",realm="localhost",nonce="{}",)"
                     R"(uri="sip:localhost",response="{}"{})",
                     user, nonce, digest, "\r\n");
}

std::string exchange_messages(SSL& connection, const std::string& request) {
  std::string response;
  std::array<char, 4096> buffer{};
  std::size_t size = 0;
  SSL_write_ex(&connection, request.data(), request.size(), &size);
  while (!response.ends_with("\r\n\r\n") &&
         SSL_read_ex(&connection, buffer.data(), buffer.size(), &size) == 1) {
    response.append(buffer.data(), size);
  }
  return response;
}

runtime::Descriptor connect_stream(std::uint32_t source_ip, const Address& server) {
  runtime::Descriptor stream(socket(AF_INET, SOCK_STREAM, 0));
  if (!stream.is_open()) {
    runtime::throw_system_error("cannot open a TCP socket");
  }
  const timeval timeout{.tv_sec = 5};
  setsockopt(stream.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof(timeout));
  setsockopt(stream.get(), SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
  runtime::set_socket_option(stream, IPPROTO_TCP, TCP_NODELAY);
  const sockaddr_in address = runtime::to_socket_address(server);
  if (!runtime::bind_socket(stream, {source_ip, 0}) ||
      connect(stream.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) != 0) {
    runtime::throw_system_error("cannot connect to " + to_string(server));
  }
  return stream;
}

void register_user(SSL_CTX& context, const Options& options, std::uint32_t index) {
  const runtime::Descriptor stream =
      connect_stream(options.first_ip + index % options.user_count, options.server);
  const std::unique_ptr<SSL, decltype(&SSL_free)> connection(SSL_new(&context), SSL_free);
  SSL_set_fd(connection.get(), stream.get());
  if (SSL_connect(connection.get()) != 1) {
    throw std::runtime_error("the TLS handshake failed with " + to_string(options.server));
  }
  const std::string user = fmt::format("user{}.{}", options.first_account, index);
  const auto send_request = [&](int sequence, const std::string& authorization) {
    return exchange_messages(
        *connection,
        fmt::format(request_template, fmt::arg("user", user), fmt::arg("sequence", sequence),
                    fmt::arg("source", to_string(runtime::get_socket_address(stream))),
                    fmt::arg("authorization", authorization)));
  };
  skip_past(send_request(2, make_authorization(user, send_request(1, ""))), "SIP/2.0 200");
  SSL_shutdown(connection.get());
}

}  // namespace

Totals generate_tls_registrations(const Options& options) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  // A host's OpenSSL configuration may prefer a group that costs the server several times more.
  SSL_CTX_set1_groups_list(context.get(), "X25519");
  runtime::EventLoop loop;
  wait_for_start(loop);
  const TimePoint end_time = runtime::read_boot_clock() + options.duration;
  std::atomic<std::uint32_t> started_count = 0;
  std::mutex mutex;
  Totals totals;
  std::vector<std::future<void>> workers;
  while (workers.size() < options.in_flight_count) {
    workers.push_back(std::async(std::launch::async, [&] {
      for (TimePoint start_time; (start_time = runtime::read_boot_clock()) < end_time;) {
        register_user(*context, options, started_count++);
        const std::scoped_lock lock(mutex);
        totals.latency.add_sample(runtime::read_boot_clock() - start_time);
        ++totals.succeeded_count;
      }
    }));
  }
  for (std::future<void>& worker : workers) {
    worker.get();
  }
  totals.offered_count = started_count;
  return totals;
}

}  // namespace cedarline::bench
