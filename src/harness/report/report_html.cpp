#include "harness/report/report_html.hpp"

#include <absl/strings/str_replace.h>

namespace cedarline::harness {
namespace {

constexpr const char* page_template =
#include "embedded/report.html.inc"
    ;
constexpr const char* style_sheet =
#include "embedded/report.css.inc"
    ;
constexpr const char* script =
#include "embedded/charts.js.inc"
#include "embedded/elements.js.inc"
#include "embedded/report.js.inc"
    ;

}  // namespace

std::string render_report_html(const std::vector<nlohmann::ordered_json>& reports) {
  // Without "<", no text in a report can end its script element.
  const std::string data =
      absl::StrReplaceAll(nlohmann::ordered_json(reports).dump(), {{"<", "\\u003c"}});
  return absl::StrReplaceAll(
      page_template, {{"{{style}}", style_sheet}, {"{{script}}", script}, {"{{reports}}", data}});
}

}  // namespace cedarline::harness
