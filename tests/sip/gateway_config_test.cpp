#include "sip/gateway_config.hpp"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include "config/network_file.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::sip {
namespace {

using ::testing::HasSubstr;

class GatewayConfigTest : public ::testing::Test {
 protected:
  GatewayConfigTest() {
    config::write_network_file(root.get_path() / "network.toml", {.replicas = {{0x7f000001, 1}},
                                                                  .directory_key = {9},
                                                                  .ticket_keys = {{1}},
                                                                  .password_cost = {1, 8}});
  }

  static std::string format_phone(const std::string& user) {
    return fmt::format("[[phone]]\nuser = '{}'\npassword = 'a'\nsip_password = '12345678'\n", user);
  }

  GatewayConfig load_text(const std::string& text, mode_t mode = 0600) {
    runtime::write_file_atomically(path, text, {.mode = mode, .is_durable = false});
    return load_gateway_config(path);
  }

  std::string get_error(const std::string& text, mode_t mode = 0600) {
    try {
      load_text(head + text, mode);
    } catch (const InputError& error) {
      return error.what();
    }
    return "no error";
  }

  const test::TemporaryDirectory root;
  const std::filesystem::path path = root.get_path() / "gateway.toml";
  const std::string head = "network = 'network.toml'\nstate_dir = 'state'\n";
  const std::string phone = format_phone(" Ann ");
};

TEST_F(GatewayConfigTest, FileFromWindowsHasSafeDefaults) {
  const GatewayConfig config =
      load_text("\xef\xbb\xbf" + absl::StrReplaceAll(head + phone, {{"\n", "\r\n"}}));
  EXPECT_EQ(to_string(config.listen_address), "127.0.0.1:5060");
  EXPECT_EQ(config.state_directory, root.get_path() / "state");
  EXPECT_EQ(config.user_agents.at(0).sip_user, "ann");
  EXPECT_EQ(config.user_agents.at(0).sip_password, "12345678");
}

TEST_F(GatewayConfigTest, ErrorsNameTheLineAndTheKey) {
  const std::string trunk = "[[trunk]]\naddress = '192.0.2.1:5060'\n";
  const std::string open_trunk = trunk + "authentication = 'address'\n";
  const std::string line = "[[trunk.line]]\nuser = 'ann'\npassword = 'a'\n";
  for (const auto& [text, expected] : std::initializer_list<std::pair<std::string, std::string>>{
           {phone + "colour = 1", ":7: phone.0.colour: unknown key"},
           {"", "at least one [[phone]] or [[trunk]]"},
           {"listen = '0.0.0.0:5060'\n" + phone, ":3: listen: expected one host"},
           {"advertised_ip = 'example'\n" + phone, ":3: advertised_ip: expected an IPv4"},
           {"realm = 'a\"b'\n" + phone, ":3: realm: expected 1 to 64 characters"},
           {"calls_max = 1001\n" + phone, ":3: calls_max: "},
           {"rtp_ports = [20001, 20400]\ncalls_max = 201\n" + phone, "has 200 even ports"},
           {"codecs = ['g729']\n" + phone, ":3: codecs.0: "},
           {"application_version = 'x'\n" + phone, ":3: application_version: "},
           {"[numbers]\n1 = 'no name'\n" + phone, ":4: numbers.1: "},
           {absl::StrReplaceAll(phone, {{"78", "7"}}),
            ":6: phone.0.sip_password: expected at least 8"},
           {phone + format_phone("amy") + "sip_user = 'ANN'",
            ":11: phone.1.sip_user: \"ann\" is already"},
           {absl::StrCat(phone, open_trunk, line), ":11: trunk.0.line.0.user: \"ann\" is already"},
           {trunk + line, "sip_user"},
           {open_trunk, "needs at least one [[trunk.line]]"},
           {absl::StrCat(open_trunk, "allowed_ranges = ['192.0.2.1/24']\n", line),
            ":6: trunk.0.allowed_ranges.0: "}}) {
    EXPECT_THAT(get_error(text), HasSubstr(expected));
  }
  EXPECT_THAT(get_error(phone, 0644), HasSubstr("readable by everyone"));
}

TEST_F(GatewayConfigTest, ErrorsQuoteNoPartOfAPassword) {
  for (const std::string password :
       {"99999999999999999999", "0x999999999999999999", "9.9e999", "99999999", "trQQQQQQ",
        "9QQQQQQQ", "inQQQQQQ", "\"a\\QQQQQQ\"", "\"a\"QQQQQQ\"", "'a'QQQQQQ'", "9999-99-99",
        "'QQ'"}) {
    const std::string error = absl::StrReplaceAll(
        get_error(absl::StrReplaceAll(phone, {{"'12345678'", password}})), {{path.string(), ""}});
    EXPECT_THAT(error, ::testing::MatchesRegex(":6: [^9Q]*")) << password;
  }
  EXPECT_THAT(get_error("[[trunk]]\naddress = 'sip:pbx:QQ@192.0.2.1:5060'\n"),
              ::testing::ContainsRegex(":4: trunk.0.address: [^Qq]*$"));
}

TEST_F(GatewayConfigTest, NamesKeepTheirCase) {
  const GatewayConfig config = load_text(head + "realm = 'Office'\n" + phone + "sip_user = 'Desk'");
  EXPECT_EQ(config.realm, "Office");
  EXPECT_EQ(config.user_agents.at(0).sip_user, "Desk");
}

TEST_F(GatewayConfigTest, AccountsAreLimited) {
  std::string phones;
  for (std::size_t index = 0; index < line_count_max; ++index) {
    phones += format_phone(std::to_string(index));
  }
  EXPECT_EQ(get_error(phones), "no error");
  EXPECT_THAT(get_error(phones + "[[trunk]]\naddress = '192.0.2.1:1'\nauthentication = 'address'\n"
                                 "[[trunk.line]]\nuser = 'ann'\npassword = 'a'\n"),
              HasSubstr("at most 1000 accounts"));
}

}  // namespace
}  // namespace cedarline::sip
