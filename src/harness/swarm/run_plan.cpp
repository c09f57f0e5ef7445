#include "harness/swarm/run_plan.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "base/result.hpp"
#include "runtime/files.hpp"

template <>
struct nlohmann::adl_serializer<cedarline::Duration> {
  static void to_json(json& value, const cedarline::Duration& duration) {
    value = duration.count();
  }
  static void from_json(const json& value, cedarline::Duration& duration) {
    duration = cedarline::Duration(value.get<cedarline::Duration::rep>());
  }
};

namespace cedarline::harness {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(WorkloadOptions, warm_up, media_sample_fraction,
                                   probe_sample_fraction, presence_sample_fraction,
                                   shapes_start_rate)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Deployment, machine_ips, base_port, first_client_machine, run_id,
                                   has_external_directory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProcessPlan, shard_count, packs_eligible_peers,
                                   shares_verifications, directory_core_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RunPlan, scenario_toml, options, deployment, processes,
                                   machine_index, rejoin_count, clock_error_bound, output_directory,
                                   state_directory)

namespace {

constexpr int format_version = 2;

void write_json_file(const std::filesystem::path& path, nlohmann::json document) {
  document["version"] = format_version;
  runtime::write_file_atomically(path, document.dump() + '\n');
}

template <typename Value>
Value load_json_file(const std::filesystem::path& path) {
  const std::optional<std::string> text = runtime::read_file(path);
  if (!text) {
    throw InputError(fmt::format("{} does not exist", path.string()));
  }
  try {
    const auto document = nlohmann::json::parse(*text);
    if (document.at("version") != format_version) {
      throw InputError(fmt::format("{} has format version {}; this program reads version {}",
                                   path.string(), document.at("version").dump(), format_version));
    }
    return document.get<Value>();
  } catch (const nlohmann::json::exception& error) {
    throw InputError(fmt::format("cannot parse {}: {}", path.string(), error.what()));
  }
}

}  // namespace

std::filesystem::path RunPlan::get_part_path(const std::string& name) const {
  const std::string suffix = rejoin_count == 0 ? "" : fmt::format("-rejoin-{}", rejoin_count);
  return output_directory / parts_directory_name / (name + suffix + ".jsonl.zst");
}

HistoryHeader RunPlan::make_header() const {
  return {.runner = deployment.is_loopback() ? "storm" : "swarm",
          .host_index = machine_index,
          .host_count = deployment.get_machine_count(),
          .clock_error_bound = clock_error_bound};
}

void write_run_plan(const std::filesystem::path& path, const RunPlan& plan) {
  write_json_file(path, plan);
}

RunPlan load_run_plan(const std::filesystem::path& path) { return load_json_file<RunPlan>(path); }

void write_deployment(const std::filesystem::path& path, const Deployment& deployment) {
  write_json_file(path, deployment);
}

Deployment load_deployment(const std::filesystem::path& path) {
  auto deployment = load_json_file<Deployment>(path);
  if (deployment.first_client_machine >= deployment.machine_ips.size()) {
    throw InputError(fmt::format("{} lists no machine for clients", path.string()));
  }
  return deployment;
}

}  // namespace cedarline::harness
