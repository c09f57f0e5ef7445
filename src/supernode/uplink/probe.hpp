// The datagrams of wire::Family::uplink. A reflector answers a probe without any state.
#pragma once

#include "base/node.hpp"
#include "wire/datagram.hpp"

namespace cedarline::uplink {

enum class DatagramType : std::uint8_t {
  probe,    ///< Token, zeros. At least as large as its echo.
  echo,     ///< Token, timestamp.
  padding,  ///< As a probe, but it is not answered.
};

/// When the probe reached the reflector's socket: microseconds on its clock, modulo 2^32.
enum class Timestamp : std::uint32_t {};

inline constexpr std::size_t probe_size_min =
    wire::header_size + sizeof(std::uint64_t) + sizeof(Timestamp);

struct Datagram {
  DatagramType type{};
  /// Random, so an echo proves that its sender received the probe.
  std::uint64_t token = 0;
  Timestamp timestamp{};
};

constexpr Timestamp to_timestamp(TimePoint time) {
  return static_cast<Timestamp>(time.time_since_epoch() / 1us);
}

/// Valid for timestamps that are less than 35 min apart.
constexpr Duration operator-(Timestamp left, Timestamp right) {
  return std::chrono::microseconds(static_cast<std::int32_t>(static_cast<std::uint32_t>(left) -
                                                             static_cast<std::uint32_t>(right)));
}

inline void send_datagram(Transport& transport, const Address& destination,
                          const Datagram& datagram, std::size_t size = probe_size_min) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::uplink, datagram.type);
  transport.send({destination},
                 writer.write(datagram.token, datagram.timestamp).pad_to(size).get_view());
}

inline std::optional<Datagram> parse_datagram(const Endpoint& source, ByteView bytes) {
  wire::Reader reader(bytes);
  reader.read_bytes(wire::header_size - sizeof(DatagramType));
  const Datagram datagram{reader.read<DatagramType>(), reader.read<std::uint64_t>(),
                          reader.read<Timestamp>()};
  const bool is_valid = reader.is_valid() && datagram.type <= DatagramType::padding &&
                        source.protocol == Protocol::udp;
  return is_valid ? std::optional(datagram) : std::nullopt;
}

/// Does nothing unless `datagram` is a probe.
inline void answer_probe(Transport& transport, TimePoint arrival_time, const Address& source,
                         const Datagram& datagram) {
  if (datagram.type == DatagramType::probe) {
    send_datagram(transport, source,
                  {DatagramType::echo, datagram.token, to_timestamp(arrival_time)});
  }
}

constexpr double compute_kbps(std::uint64_t byte_count, Duration duration) {
  return static_cast<double>(byte_count) * 8 / 1000 / to_seconds(duration);
}

}  // namespace cedarline::uplink
