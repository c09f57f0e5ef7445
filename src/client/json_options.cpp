#include "client/json_options.hpp"

#include <fmt/format.h>

#include "api/quoting.hpp"
#include "config/json_object.hpp"

namespace cedarline::client {
namespace {

/// Removes each option that it reads, so that the unknown ones remain.
class OptionReader {
 public:
  explicit OptionReader(nlohmann::json object) : object_(std::move(object)) {}

  /// Leaves `field` unchanged if the option is absent.
  template <typename Field>
  void read_option(const char* name, Field& field) {
    const auto member = object_.find(name);
    if (member == object_.end()) {
      return;
    }
    if constexpr (std::is_same_v<Field, bool>) {
      check_type(member->is_boolean(), name, "a boolean");
      field = member->template get<bool>();
    } else if constexpr (std::is_integral_v<Field>) {
      check_type(member->is_number_unsigned() && member->template get<std::uint64_t>() <= INT32_MAX,
                 name, "an integer from 0 to 2147483647");
      field = member->template get<Field>();
    } else {
      check_type(member->is_string() &&
                     member->template get<std::string>().find('\0') == std::string::npos,
                 name, "a string without NUL");
      field = member->template get<std::string>();
    }
    object_.erase(member);
  }

  void check_all_read() const {
    if (!object_.empty()) {
      throw InputError("unknown option " + api::quote_excerpt(object_.begin().key()));
    }
  }

 private:
  static void check_type(bool is_valid, const char* name, const char* type) {
    if (!is_valid) {
      throw InputError(fmt::format("the option \"{}\" must be {}", name, type));
    }
  }

  nlohmann::json object_;
};

SupernodeMode parse_supernode_mode(const std::string& name) {
  if (name == "never") {
    return SupernodeMode::never;
  }
  if (name != "automatic" && name != "always") {
    throw InputError("the option \"supernode_mode\" must be never, automatic or always");
  }
  return name == "always" ? SupernodeMode::always : SupernodeMode::automatic;
}

}  // namespace

ClientOptions parse_json_options(std::string_view text) {
  Result<nlohmann::json> object = config::parse_json_object(text);
  if (!object) {
    throw InputError("the options are invalid: " + object.error().message);
  }
  OptionReader reader(std::move(*object));
  ClientOptions options;
  std::string supernode_mode = "automatic";
  auto echo_delay_ms = options.audio.echo_delay.count();
  reader.read_option("network_file", options.network_file);
  reader.read_option("state_directory", options.state_directory);
  reader.read_option("listen_address", options.listen_address);
  reader.read_option("advertised_address", options.advertised_address);
  reader.read_option("metrics_address", options.metrics_address);
  reader.read_option("proxy_url", options.proxy_url);
  reader.read_option("application_version", options.application_version);
  reader.read_option("allows_direct_media", options.allows_direct_media);
  reader.read_option("sends_telemetry", options.sends_telemetry);
  reader.read_option("supernode_mode", supernode_mode);
  reader.read_option("supernode_capacity", options.supernode.capacity);
  reader.read_option("supernode_uplink_kbps", options.supernode.uplink_kbps);
  reader.read_option("sound_device", options.audio.sound_device);
  reader.read_option("audio_input_file", options.audio.input_file);
  reader.read_option("audio_output_file", options.audio.output_file);
  reader.read_option("pcm_sample_rate", options.audio.pcm_sample_rate);
  reader.read_option("cancels_echo", options.audio.cancels_echo);
  reader.read_option("echo_delay_ms", echo_delay_ms);
  reader.check_all_read();
  options.supernode.mode = parse_supernode_mode(supernode_mode);
  options.audio.echo_delay = std::chrono::milliseconds(echo_delay_ms);
  return options;
}

}  // namespace cedarline::client
