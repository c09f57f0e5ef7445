#include "directory/core/log_entry.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// The log clock adds a few such times, and its snapshot must still load.
constexpr std::int64_t log_time_ns_max = INT64_MAX / 16;

std::optional<proto::Command> parse_protobuf_command(ByteView bytes) {
  auto command = wire::parse_message<proto::Command>(bytes);
  if (!command || command->operation_case() == proto::Command::OPERATION_NOT_SET ||
      command->create_account().user_name().size() > user_name_size_max ||
      command->use_token().user_name().size() > user_name_size_max ||
      command->update_profile().size() > display_name_size_max) {
    command.reset();
  }
  return command;
}

/// Returns the number of malformed commands.
std::size_t parse_commands(wire::Reader reader, std::vector<LogCommand>& commands) {
  constexpr std::size_t typical_command_size = 56;
  commands.reserve(reader.get_remaining_size() / typical_command_size);
  std::size_t malformed_count = 0;
  while (reader.get_remaining_size() > 0) {
    const auto type_byte = reader.read<std::uint8_t>();
    const bool has_certificate = (type_byte & certificate_flag) != 0;
    const auto type = static_cast<CommandType>(type_byte & ~certificate_flag);
    if (type > CommandType::protobuf || (type == CommandType::protobuf && has_certificate)) {
      return malformed_count + 1;
    }
    if (type != CommandType::protobuf) {
      if (const SignInCommand command = read_sign_in_command(reader, type, has_certificate);
          reader.is_valid()) {
        commands.emplace_back(command);
        continue;
      }
    } else if (auto command = parse_protobuf_command(read_protobuf_command(reader))) {
      commands.emplace_back(std::move(*command));
      continue;
    }
    ++malformed_count;
  }
  return malformed_count;
}

}  // namespace

Bytes encode_roster_command(proto::RosterCommand roster_command) {
  proto::Command command;
  *command.mutable_change_rosters() = std::move(roster_command);
  Bytes bytes;
  append_values(bytes, CommandType::protobuf, static_cast<std::uint16_t>(command.ByteSizeLong()));
  append_elements(bytes, wire::serialize_message(command));
  return bytes;
}

ParsedEntry parse_entry(ByteView entry) {
  ParsedEntry parsed;
  do {
    if (entry.empty() || entry.front() == 0) {
      ++parsed.malformed_count;
      break;
    }
    wire::Reader reader(entry);
    const auto rules = reader.read<LogRules>();
    if (rules > LogRules::latest) {
      throw InputError(
          fmt::format("a log entry has format version {}; this program reads versions up to {}",
                      to_underlying(rules), to_underlying(LogRules::latest)));
    }
    const auto header = reader.read<BatchHeader>();
    const ByteView commands = reader.read_bytes(reader.read<std::uint32_t>());
    if (reader.is_valid() && header.log_time_ns > -log_time_ns_max &&
        header.log_time_ns < log_time_ns_max) {
      parsed.headers.push_back(header);
      parsed.rules.push_back(rules);
      parsed.malformed_count +=
          parse_commands(wire::Reader(commands), parsed.commands.emplace_back());
    } else {
      ++parsed.malformed_count;
    }
    entry = reader.read_remaining();
  } while (!entry.empty());
  return parsed;
}

}  // namespace cedarline::directory
