#include "console/command_syntax.hpp"

#include <gmock/gmock.h>

#include "api/command_table.hpp"

namespace cedarline::console {
namespace {

using ::testing::HasSubstr;

class CommandSyntaxTest : public ::testing::Test {
 protected:
  Result<Command> parse_line(std::string_view name, const std::string& arguments) {
    return read_command(input_, name, arguments, CallId{7});
  }

 private:
  runtime::TerminationSignal signal_;
  LineReader input_{-1, signal_};
};

TEST_F(CommandSyntaxTest, CallIdDefaultsToTheLatestCallExceptInADial) {
  EXPECT_EQ(parse_line("hang_up", "").value().call_id, CallId{7});
  EXPECT_EQ(parse_line("hang_up", "8").value().call_id, CallId{8});
  EXPECT_EQ(parse_line("call", "bob").value().call_id, CallId{});
  EXPECT_EQ(parse_line("call", "bob \t 9").value().call_id, CallId{9});
}

TEST_F(CommandSyntaxTest, BooleanFollowsAnOptionalCallId) {
  EXPECT_TRUE(parse_line("set_mute", "ON").value().is_muted);
  EXPECT_EQ(parse_line("set_mute", "off").value().call_id, CallId{7});
  EXPECT_EQ(parse_line("set_hold", "8 true").value().call_id, CallId{8});
  EXPECT_EQ(parse_line("set_hold", "").error().message, "set_hold needs on or off");
  EXPECT_THAT(parse_line("set_hold", "8").error().message, HasSubstr("on, off, true or false"));
}

TEST_F(CommandSyntaxTest, TextParameterTakesTheRestOfTheLine) {
  EXPECT_EQ(parse_line("update_profile", "Ann  B").value().display_name, "Ann  B");
  EXPECT_EQ(parse_line("update_profile", "").error().message,
            "update_profile needs a display_name");
}

TEST_F(CommandSyntaxTest, SurplusArgumentIsRefusedWithoutBeingQuoted) {
  EXPECT_EQ(parse_line("sign_in", "ann secret").error().message,
            "too many arguments for sign_in; it prompts for the password");
  EXPECT_EQ(parse_line("call", "bob secret").error().message, "too many arguments for call");
  EXPECT_EQ(parse_line("sign_out", "secret").error().message, "too many arguments for sign_out");
}

TEST_F(CommandSyntaxTest, HelpListsEveryCommand) {
  for (const api::CommandDescription& description : api::get_commands()) {
    EXPECT_THAT(format_help(), HasSubstr("  " + std::string(description.name) + " "));
  }
}

}  // namespace
}  // namespace cedarline::console
