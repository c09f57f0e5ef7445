#pragma once

#include <filesystem>

#include <nlohmann/json.hpp>

#include "harness/checker/model/findings.hpp"
#include "harness/history/header.hpp"

namespace cedarline::harness {

inline constexpr std::string_view report_json_file_name = "report.json";

/// The contents of report.json, which docs/scenarios.md describes.
nlohmann::ordered_json build_report_json(const Scenario& scenario, const HistoryHeader& header,
                                         const Findings& findings);

/// `path` is a report.json or its directory. Throws InputError.
nlohmann::ordered_json load_report_json(const std::filesystem::path& path);

}  // namespace cedarline::harness
