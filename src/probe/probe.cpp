#include "probe/probe.hpp"

#include <nlohmann/json.hpp>

#include "base/application_version.hpp"
#include "base/constants.hpp"
#include "client/account_file.hpp"
#include "config/values.hpp"
#include "console/output_queue.hpp"
#include "monitoring/http_server.hpp"
#include "probe/probe_metrics.hpp"
#include "runtime/clock.hpp"

namespace cedarline::probe {
namespace {

using Json = nlohmann::ordered_json;

client::Account load_or_generate_account(const std::filesystem::path& path) {
  client::generate_account_file(path, "probe");
  return client::load_account_file(path);
}

struct ProbeClient {
  // A direct path inside one machine would test nothing, and reports would bias the users' sample.
  ProbeClient(const ProbeOptions& options, const std::string& name)
      : client({.network_file = options.network_file,
                .state_directory = options.state_directory / name,
                .supernode = {.mode = SupernodeMode::never},
                .allows_direct_media = false,
                .sends_telemetry = false,
                .application_version =
                    format_application_version(ApplicationVersion::infrastructure)}),
        account(load_or_generate_account(options.state_directory / (name + ".toml"))) {}

  /// Starts no attempt after reply_deadline, so that a directory outage is counted as failed calls.
  void try_sign_in(const runtime::TerminationSignal& signal) {
    const TimePoint deadline = runtime::read_boot_clock() + reply_deadline;
    client::establish_session(client, account, [&](Duration delay) {
      return runtime::read_boot_clock() + delay < deadline && !signal.wait_for(delay);
    });
  }

  Client client;
  client::Account account;
};

Json describe_milliseconds(const std::optional<Duration>& duration) {
  return duration ? Json(to_milliseconds(*duration).count()) : Json();
}

std::string format_result(const ProbeResult& result) {
  return Json{{"event", "probe_call"},
              {"time_ns", runtime::read_boot_clock().time_since_epoch().count()},
              {"outcome", get_enum_name(result.outcome)},
              {"message", result.error_message},
              {"ring_ms", describe_milliseconds(result.ring_latency)},
              {"audio_ms", describe_milliseconds(result.audio_latency)},
              {"round_trip_ms", describe_milliseconds(result.round_trip)},
              {"loss_rate", result.loss_rate ? Json(*result.loss_rate) : Json()}}
      .dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace);
}

}  // namespace

bool run_probe(const ProbeOptions& options, const runtime::TerminationSignal& signal) {
  const Result<Address> address = config::resolve_address(options.metrics_address);
  if (!address) {
    throw InputError("metrics address: " + address.error().message);
  }
  console::OutputQueue output;
  ProbeMetrics metrics;
  const monitoring::HttpServer server(
      "metrics address", *address,
      {{"/metrics", [&] { return monitoring::Page{metrics.format_text()}; }}});
  std::array clients{ProbeClient(options, "client-0"), ProbeClient(options, "client-1")};

  bool have_all_succeeded = true;
  TimePoint next_dial_time = runtime::read_boot_clock();
  for (std::uint64_t index = 0; options.call_count == 0 || index < options.call_count; ++index) {
    signal.wait_for(std::max(next_dial_time - runtime::read_boot_clock(), Duration{}));
    next_dial_time = runtime::read_boot_clock() + from_seconds(options.interval_seconds);
    for (ProbeClient& probe_client : clients) {
      probe_client.try_sign_in(signal);
    }
    if (signal.is_received()) {
      return false;
    }
    const ProbeResult result =
        place_probe_call(clients.at(index % 2).client, clients.at((index + 1) % 2).client);
    metrics.add_result(result);
    output.post_line(format_result(result));
    have_all_succeeded = have_all_succeeded && result.outcome == ProbeOutcome::success;
  }
  return have_all_succeeded;
}

}  // namespace cedarline::probe
