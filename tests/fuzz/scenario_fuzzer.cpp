// Any text is either refused or gives a scenario whose resolved form parses to the same scenario.
#include "base/check.hpp"
#include "base/result.hpp"
#include "harness/scenario/parser.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline::harness;
  Scenario scenario;
  try {
    scenario = parse_scenario({reinterpret_cast<const char*>(data), size}, "input");
  } catch (const cedarline::InputError&) {
    return 0;
  }
  CEDARLINE_CHECK(parse_scenario(scenario.resolved_toml, "resolved").resolved_toml ==
                  scenario.resolved_toml);
  return 0;
}
