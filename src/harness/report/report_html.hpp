#pragma once

#include <string>
#include <vector>

#include <nlohmann/json.hpp>

namespace cedarline::harness {

/// Returns a self-contained page that shows the reports side by side.
std::string render_report_html(const std::vector<nlohmann::ordered_json>& reports);

}  // namespace cedarline::harness
