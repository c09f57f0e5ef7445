// A log entry is one or more batches. A batch is its LogRules, a BatchHeader, the size of its
// commands and the commands, each of which starts with its CommandType. Every command carries a
// condition that its own effect makes false, so a duplicate changes nothing. Every replica
// ignores what is malformed, so a new kind of command needs new LogRules.
#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "base/ids.hpp"
#include "directory/core/log.pb.h"
#include "protocol/directory/location_hint.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {

/// An idle replica proposes an empty entry this often.
inline constexpr Duration heartbeat_interval = 1s;

/// The version of the rules by which a batch is applied: those of the program that proposed it.
/// Replicas stop at different revisions before an upgrade, so an entry must write the same bytes
/// under every later program. A change of what a command writes therefore applies only from
/// `latest` on, and the first one after a release adds an enumerator. ReleasedLogTest checks that.
enum class LogRules : std::uint8_t {
  /// Also of all earlier versions, whose commands lack the fields that select later rules.
  version_0_3 = 1,
  version_0_4 = 2,
  latest = version_0_4,
};

/// See LogClock.
using ClockEra = std::uint16_t;

struct LogDate {
  ClockEra era = 0;
  Duration time{};
  auto operator<=>(const LogDate&) const = default;
};

enum class ClockStatus : std::uint8_t {
  lower_bound,
  exact,
  next_era,  ///< The proposer's clock is to define the next era. The first such batch wins.
  /// An empty batch with the exact time of an earlier era, at the instant of the batch before it.
  earlier_era,
};

struct BatchHeader {
  /// Random for each front end and each start of it.
  std::uint64_t proposer_id = 0;
  /// The proposer's estimate of the log clock.
  std::int64_t log_time_ns = 0;
  std::uint32_t sequence = 0;
  std::uint8_t replica_index = 0;
  ClockStatus clock_status{};
  ClockEra clock_era = 0;
};

enum class CommandType : std::uint8_t { resume, password_sign_in, protobuf };

/// In the type byte of a SignInCommand that has a `certificate`.
inline constexpr std::uint8_t certificate_flag = 0x80;

struct CertificateRequest {
  /// Of the certificate that a resume keeps, if it is the row's.
  std::uint32_t login_epoch = 0;
  std::uint64_t installation_id = 0;
};

struct SignInCommand {
  CommandType type{};
  UserId user{};
  std::uint64_t owner_id = 0;
  std::uint64_t session_id = 0;
  /// The counter of a resume, or the generation that a password sign-in expects.
  std::uint32_t condition = 0;
  LocationHint hint{};
  /// Only of a password sign-in: the latest time at which the user can have given the command, and
  /// how much earlier it can have been.
  LogDate command_date;
  std::uint16_t date_error_ms = 0;
  /// Only of a password sign-in: as of its challenge. It initializes the user's SessionRow.
  bool has_blocked_users = false;
  /// Absent in the logs of version 0.2, where every sign-in raises the epoch, without a fence.
  std::optional<CertificateRequest> certificate;
};

/// The flags of a password sign-in. Release 0.1 wrote no era, and 0.3 no error.
inline constexpr std::uint8_t blocked_users_flag = 1;
inline constexpr std::uint8_t era_flag = 2;
inline constexpr std::uint8_t date_error_flag = 4;

inline void write_command(wire::Writer& writer, const SignInCommand& command) {
  const std::uint8_t type =
      to_underlying(command.type) | (command.certificate ? certificate_flag : 0);
  writer.write(type, command.user, command.owner_id, command.session_id, command.condition,
               command.hint);
  if (command.type == CommandType::password_sign_in) {
    const std::uint8_t flags =
        era_flag | date_error_flag | (command.has_blocked_users ? blocked_users_flag : 0);
    writer.write(command.command_date.time.count(), flags, command.command_date.era,
                 command.date_error_ms);
  }
  if (command.certificate) {
    writer.write(command.certificate->login_epoch, command.certificate->installation_id);
  }
}

inline SignInCommand read_sign_in_command(wire::Reader& reader, CommandType type,
                                          bool has_certificate) {
  SignInCommand command{.type = type,
                        .user = reader.read<UserId>(),
                        .owner_id = reader.read<std::uint64_t>(),
                        .session_id = reader.read<std::uint64_t>(),
                        .condition = reader.read<std::uint32_t>(),
                        .hint = reader.read<LocationHint>()};
  if (type == CommandType::password_sign_in) {
    command.command_date.time = Duration(reader.read<Duration::rep>());
    const auto flags = reader.read<std::uint8_t>();
    command.has_blocked_users = (flags & blocked_users_flag) != 0;
    command.command_date.era = (flags & era_flag) != 0 ? reader.read<ClockEra>() : 0;
    command.date_error_ms = (flags & date_error_flag) != 0 ? reader.read<std::uint16_t>() : 0;
  }
  if (has_certificate) {
    command.certificate = {reader.read<std::uint32_t>(), reader.read<std::uint64_t>()};
  }
  return command;
}

inline void write_command(wire::Writer& writer, const proto::Command& command) {
  writer.write(CommandType::protobuf, static_cast<std::uint16_t>(command.ByteSizeLong()));
  wire::write_message(writer, command);
}

/// A roster exceeds a wire::Writer.
Bytes encode_roster_command(proto::RosterCommand roster_command);

inline ByteView read_protobuf_command(wire::Reader& reader) {
  return reader.read_bytes(reader.read<std::uint16_t>());
}

using LogCommand = std::variant<SignInCommand, proto::Command>;

struct ParsedEntry {
  std::vector<BatchHeader> headers;
  /// Those of each batch.
  std::vector<std::vector<LogCommand>> commands;
  std::vector<LogRules> rules;
  /// Of the commands and batches that were left out.
  std::size_t malformed_count = 0;
};

/// Throws InputError for later LogRules, which a newer program would apply.
ParsedEntry parse_entry(ByteView entry);

}  // namespace cedarline::directory
