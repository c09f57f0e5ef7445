#include "client/json_protocol.hpp"

#include <clocale>
#include <fstream>

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "api/command_table.hpp"
#include "api/quoting.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::client {
namespace {

void expect_refusal(const std::string& line, std::string_view expected_id,
                    const std::string& expected_cause) {
  const JsonRequest request = parse_json_request(line);
  ASSERT_FALSE(request.command) << line;
  EXPECT_EQ(request.id, expected_id);
  EXPECT_THAT(request.command.error().message, ::testing::HasSubstr(expected_cause));
  EXPECT_THAT(format_json_error(request.id, request.command.error()),
              ::testing::Not(::testing::HasSubstr("secret")));
}

TEST(JsonProtocol, ParsesArguments) {
  const JsonRequest request = parse_json_request(
      R"({"id":"a","command":"change_password","old_password":" x ","new_password":"y"})");
  EXPECT_EQ(request.id, R"("a")");
  EXPECT_EQ(request.command.value().kind, CommandKind::change_password);
  EXPECT_EQ(request.command->password, " x ");
  EXPECT_EQ(request.command->new_password, "y");
  EXPECT_EQ(parse_json_request("\xef\xbb\xbf{\"id\":1,\"command\":\"answer\",\"call_id\":7}")
                .command.value()
                .call_id,
            CallId{7});
}

TEST(JsonProtocol, FractionalIdKeepsItsPointInALocaleWithADecimalComma) {
  const test::TemporaryDirectory root;
  std::ofstream(root.get_path() / "map")
      << "<code_set_name> X\nCHARMAP\n<U002C> \\x2c\nEND CHARMAP\n";
  std::ofstream(root.get_path() / "source") << "LC_NUMERIC\ndecimal_point \"<U002C>\"\n"
                                               "thousands_sep \"\"\ngrouping -1\nEND LC_NUMERIC\n";
  // Its status reports the categories that the source lacks.
  const std::string command =
      "cd '" + root.get_path().string() + "' && localedef -c --quiet -f ./map -i ./source ./comma";
  std::ignore = std::system(command.c_str());
  setenv("LOCPATH", root.get_path().c_str(), 1);
  ASSERT_NE(std::setlocale(LC_NUMERIC, "comma"), nullptr);
  EXPECT_EQ(parse_json_request(R"({"id":-7.50e+1,"command":"get_status"})").id, "-7.50e+1");
  std::setlocale(LC_NUMERIC, "C");
  unsetenv("LOCPATH");
}

TEST(JsonProtocol, EveryRefusalOfACallRepeatsItsCallId) {
  const JsonRequest request =
      parse_json_request(R"({"id":1,"command":"call","user":5,"call_id":7})");
  EXPECT_THAT(format_json_error(request.id, request.command.error(), request.call_id),
              ::testing::HasSubstr(R"("call_id":7)"));
  EXPECT_THAT(format_json_reply("1", CommandKind::call,
                                {.error = request.command.error(), .call_id = CallId{UINT64_MAX}}),
              ::testing::HasSubstr(R"("call_id":18446744073709551615)"));
}

TEST(JsonProtocol, SignInTakesAnOptionalPresence) {
  const std::string start = R"({"id":1,"command":"sign_in","user":"a","password":"b")";
  EXPECT_EQ(parse_json_request(start + "}").command.value().initial_presence, std::nullopt);
  EXPECT_EQ(
      parse_json_request(start + R"(,"presence":"invisible"})").command.value().initial_presence,
      Presence::invisible);
  expect_refusal(start + R"(,"presence":"offline"})", "1", "invisible");
}

TEST(JsonProtocol, RequestOfWhichAPartWouldBeIgnoredIsRefused) {
  const std::string request = R"({"id":1,"command":"sign_out"})";
  expect_refusal(request + '\0' + request, "1", "NUL");
  expect_refusal(R"({"id":1,"command":"get_status","command":"sign_out"})", "1", "repeated key");
}

TEST(JsonProtocol, RequestWithoutAValidIdIsRefused) {
  for (const std::string member : {"", R"("id":null,)", R"("id":true,)", R"("id":{"id":1},)"}) {
    expect_refusal("{" + member + R"("command":"sign_out"})", "null", "\"id\"");
  }
}

TEST(JsonProtocol, ReplyRepeatsEveryDigitOfTheId) {
  for (const std::string id : {"18446744073709551617", "0.10000000000000000001", R"("\u00e4")"}) {
    const JsonRequest request = parse_json_request(R"({"command":"sign_out","id":)" + id + "}");
    EXPECT_EQ(format_json_reply(request.id, request.command.value().kind, {}),
              R"({"id":)" + id + R"(,"ok":true})");
  }
}

TEST(JsonProtocol, EveryCommandIsFoundByItsName) {
  ASSERT_GT(api::get_commands().size(), static_cast<std::size_t>(CommandKind::delete_account));
  for (const api::CommandDescription& description : api::get_commands()) {
    EXPECT_EQ(api::find_command(to_string(description.kind)).value(), &description);
  }
}

TEST(JsonProtocol, RefusalsNameTheCauseKeepTheIdAndQuoteNoPassword) {
  expect_refusal("secret", "null", "invalid JSON");
  expect_refusal(R"({"id":1,"password":"secret)", "1", "invalid JSON");
  expect_refusal("{\"id\":1,\"password\":\"secret\xff\"}", "1", "UTF-8");
  expect_refusal(R"({"id":1,"call_id":1e999})", "1", "out of range");
  expect_refusal(R"({"id":[1]})", "null", "\"id\"");
  expect_refusal(R"({"id":2})", "2", "\"command\"");
  expect_refusal(R"({"id":3,"command":"dance"})", "3", "dance");
  expect_refusal(R"({"command":"sign_in","user":["a"],"id":4})", "4", "\"user\" must be a string");
  expect_refusal(R"({"id":5,"command":"sign_in","user":"a"})", "5", "\"password\"");
  expect_refusal(R"({"id":6,"command":"call","user":"a","extra":"secret"})", "6", "extra");
  expect_refusal(R"({"id":7,"command":"set_presence","presence":"offline"})", "7", "invisible");
  expect_refusal(R"({"id":8,"command":"answer","call_id":-1})", "8", "call_id");
  expect_refusal(R"({"id":8,"command":"set_mute","call_id":1,"muted":"true"})", "8", "a boolean");
  expect_refusal(R"({"id":8,"command":"set_hold","call_id":1})", "8", "\"held\"");
  expect_refusal(R"({"id":9,"user":")" + std::string(line_size_max, 'a'), "9", "limit");
  expect_refusal(std::string(400'000, '[') + std::string(400'000, ']'), "null", "object");
}

// The parser would need quadratic time to reach the end of such a line.
TEST(JsonProtocol, StopsAtTheFirstNestedObject) {
  expect_refusal("[{},{}]", "null", "an object inside a value");
  expect_refusal(R"({"id":1,"a":{},"b":{}})", "1", "an object inside a value");
}

TEST(JsonProtocol, RefusesDeeplyNestedArraysUnderEveryKey) {
  const std::string array = std::string(200'000, '[') + std::string(200'000, ']');
  for (const std::string_view key :
       {R"("command":)", R"("command":"call","call_id":)", R"("command":"call","user":)",
        R"("command":"call","extra":)"}) {
    expect_refusal(fmt::format(R"({{"id":1,{}{}}})", key, array), "1", "nested over 16 levels");
  }
}

TEST(JsonProtocol, FormatsRepliesAndEvents) {
  EXPECT_EQ(format_json_reply("1", CommandKind::sign_in, {.epoch = Epoch{2}}),
            R"({"id":1,"ok":true,"epoch":2})");
  EXPECT_EQ(
      format_json_reply("1", CommandKind::call, {.error = Error{ErrorCode::busy, "a\n\xff", 5ms}}),
      R"({"id":1,"ok":false,"error":"busy","message":"a\n\ufffd","retry_after_ms":5,"call_id":0})");
  EXPECT_EQ(format_json_reply(
                "1", CommandKind::call,
                {.error = Error{ErrorCode::unreachable, "a", 5ms, CallFailureCause::no_supernode},
                 .call_id = CallId{7}}),
            R"({"id":1,"ok":false,"error":"unreachable","message":"a","retry_after_ms":5,)"
            R"("cause":"no_supernode","call_id":7})");
  EXPECT_EQ(
      format_json_event({.kind = EventKind::role_changed, .time = 9ns, .role = Role::supernode}),
      R"({"event":"role_changed","time_ns":9,"role":"supernode"})");
}

TEST(QuoteExcerpt, EscapesEveryControlCharacterAndNoLetter) {
  EXPECT_EQ(api::quote_excerpt("\x1b \x7f \xc2\x80 \xc2\x9b \xc2\x9f"),
            R"("\u001b \u007f \u0080 \u009b \u009f")");
  EXPECT_EQ(api::quote_excerpt("Zoë Û £"), R"("Zoë Û £")");
}

}  // namespace
}  // namespace cedarline::client
