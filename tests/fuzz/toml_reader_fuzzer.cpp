#include "base/check.hpp"
#include "config/policy_table.hpp"
#include "config/values.hpp"

/// The first line is a `--set` argument and the rest is a file. No address is read, because that
/// would send the fuzzer's host names to the resolver.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) try {
  using namespace cedarline;
  const std::string_view input = as_string_view({data, size});
  if (const auto duration = config::parse_duration(input)) {
    CEDARLINE_CHECK(config::parse_duration(config::format_duration(*duration)) == duration);
  }
  const std::string_view first_line = input.substr(0, input.find('\n'));
  auto document = config::Document::parse_text(input.substr(first_line.size()), "fuzz.toml");
  document.apply_override(first_line);
  config::read_policy(document.get_root().get_table("policy"));
  document.get_root().get_value("key").to_key<2>();
  document.reject_unknown_keys();
  return 0;
} catch (const cedarline::InputError&) {
  return 0;
}
