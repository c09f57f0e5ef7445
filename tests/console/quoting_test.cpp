#include "api/quoting.hpp"

#include <gtest/gtest.h>
#include <nlohmann/json.hpp>

namespace cedarline::api {
namespace {

std::string decode_json_string(const std::string& json) {
  return nlohmann::json::parse(json).get<std::string>();
}

TEST(QuoteText, EscapesBidirectionalControlsAndLineSeparators) {
  for (const std::string code_point : {"061c", "200e", "200f", "2028", "2029", "202a", "202b",
                                       "202c", "202d", "202e", "2066", "2067", "2068", "2069"}) {
    const std::string expected = R"("a\u)" + code_point + R"(z")";
    EXPECT_EQ(quote_text(decode_json_string(expected)), expected);
  }
}

TEST(QuoteText, KeepsRightToLeftLettersAndJoiners) {
  const std::string text = decode_json_string(R"("\u05d3\u0646\u200c\u200d\u2027\u202f")");
  EXPECT_EQ(quote_text(text), '"' + text + '"');
}

}  // namespace
}  // namespace cedarline::api
