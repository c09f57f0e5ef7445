// The input is a decompressed history. No header or sequence of records may crash the checker.
#include <sstream>

#include "base/result.hpp"
#include "harness/checker/checker.hpp"
#include "harness/history/record_codec.hpp"
#include "harness/report/summary.hpp"
#include "harness/scenario/parser.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline::harness;
  static const Scenario scenario = parse_scenario("duration = '60s'", "fuzzer");
  static RecordParser parser;
  std::istringstream lines(std::string(data, data + size));
  std::string line;
  std::getline(lines, line);
  try {
    Checker checker(scenario, parse_header(line));
    while (std::getline(lines, line)) {
      checker.add_record(parser.parse_line(line));
    }
    format_summary(scenario, checker.compute_findings());
  } catch (const cedarline::InputError&) {
    return 0;
  }
  return 0;
}
