#include "harness/history/record_codec.hpp"

#include <gmock/gmock.h>

#include "base/result.hpp"
#include "base/variant.hpp"
#include "harness/history/record_schema.hpp"

namespace cedarline::harness {
namespace {

std::string format_line(const Record& record) {
  std::string line;
  append_record_line(record, line);
  return line;
}

struct AnyField {
  template <typename Value>
    requires std::is_scalar_v<Value>
  operator Value() const {
    return {};
  }
};

/// The largest number of initializers that the aggregate accepts.
template <typename Body, typename... Fields>
constexpr std::size_t count_members() {
  if constexpr (requires { Body{Fields{}..., AnyField{}}; }) {
    return count_members<Body, Fields..., AnyField>();
  } else {
    return sizeof...(Fields);
  }
}

TEST(RecordCodec, EveryTypeHasACompleteSchemaAndRoundTrips) {
  RecordParser parser;
  for (std::size_t index = 0; index < std::variant_size_v<Record::Body>; ++index) {
    const Record record{-1500us, 7, make_variant<Record::Body>(index)};
    std::visit(
        []<typename Body>(const Body&) {
          EXPECT_EQ(std::tuple_size_v<decltype(record::schema<Body>.fields)>, count_members<Body>())
              << record::schema<Body>.type;
        },
        record.body);
    const Record copy = parser.parse_line(format_line(record));
    EXPECT_EQ(copy.body.index(), index);
    EXPECT_EQ(format_line(copy), format_line(record));
  }
}

TEST(RecordCodec, KeepsTheDocumentedFormat) {
  const std::string expected =
      R"({"time_us":-2,"device":3,"type":"dial_replied","call":9007199254740991,"error":"busy"})"
      "\n";
  EXPECT_EQ(
      format_line({-1001ns, 3, record::DialReplied{CallId{(1ULL << 53) - 1}, ErrorCode::busy}}),
      expected);
  EXPECT_EQ(format_line(RecordParser().parse_line(expected)), expected);
}

TEST(RecordCodec, RejectsMalformedLines) {
  for (const auto& [line, cause] :
       {std::pair("[]", "JSON object"),
        {R"({"time_us":1,"type":"other"})", "type"},
        {R"({"time_us":9000000000000000000,"type":"rebound"})", "time_us"},
        {R"({"time_us":1,"device":4294967296,"type":"rebound"})", "device"},
        {R"({"time_us":1,"type":"ringing"})", "call"},
        {R"({"time_us":1,"type":"role_changed","role":"other"})", "role"}}) {
    EXPECT_THAT([&] { RecordParser().parse_line(line); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)));
  }
}

}  // namespace
}  // namespace cedarline::harness
