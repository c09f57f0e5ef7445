#include "config/toml_reader.hpp"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include "config/network_file.hpp"
#include "config/policy_table.hpp"
#include "config/values.hpp"

namespace cedarline::config {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

/// Reads `text` with a small schema, and returns the error or else the events' windows.
std::string read_sample(std::string_view text, const std::vector<std::string>& overrides = {}) {
  try {
    Document document = Document::parse_text(text, "a.toml");
    for (const std::string& assignment : overrides) {
      document.apply_override(assignment);
    }
    double loss = 0;
    document.get_root().get_table("link").read_number("loss", loss, 0, 1);
    std::string windows;
    for (const Table& event : document.get_root().get_tables("event", 2)) {
      windows += format_duration(event.get_value("window").to_duration(-1h, 1h));
    }
    document.reject_unknown_keys();
    return windows;
  } catch (const InputError& error) {
    return error.what();
  }
}

TEST(TomlReader, ErrorsNameTheKeyAndLine) {
  EXPECT_EQ(read_sample("[link]\n\nlosss = 0"), "a.toml:3: link.losss: unknown key");
  EXPECT_EQ(read_sample("\n[lnik]\nloss = 0"), "a.toml:2: lnik: unknown key");
  EXPECT_EQ(read_sample("[[event]]\nwindow='1s'\nz=1\na=1"), "a.toml:3: event.0.z: unknown key");
  EXPECT_THAT(read_sample("[[event]]\nwindwo='1s'"),
              HasSubstr("a.toml:2: event.0.windwo: unknown key"));
  EXPECT_THAT(read_sample("[[event]]"),
              HasSubstr("a.toml:1: event.0: the required key \"window\""));
  EXPECT_EQ(read_sample("link.loss = 2"),
            "a.toml:1: link.loss: expected a number from 0 to 1, found 2");
  EXPECT_THAT(read_sample("link.loss = nan"), HasSubstr("found nan"));
  EXPECT_THAT(read_sample("link = 1"), HasSubstr("expected a table"));
  EXPECT_THAT(read_sample("\nlink = = 1"), HasSubstr("a.toml:2: "));
  EXPECT_THAT(read_sample("\xff\xfe"), HasSubstr("UTF-16"));
}

TEST(TomlReader, SecretInThePlaceOfAKeyIsNotShown) {
  const auto read_secrets = [](const std::string& text) -> std::string {
    try {
      Document::parse_text("\n" + text, "a.toml", Document::Contents::secrets)
          .reject_unknown_keys();
    } catch (const InputError& error) {
      return error.what();
    }
    return "";
  };
  for (const std::string secret : {"hunter2", "31415926", "TopSecret", "\"correct horse\"",
                                   "deadbeefdeadbeefdeadbeefdeadbeef"}) {
    for (const std::string pattern : {"$ = 1", "[$]", "$.a = 1", "a = {$ = 1, $ = 2}"}) {
      const std::string error = read_secrets(absl::StrReplaceAll(pattern, {{"$", secret}}));
      EXPECT_THAT(error, HasSubstr("a.toml:2: "));
      EXPECT_THAT(error, testing::Not(HasSubstr(secret.substr(1, 5))));
    }
  }
  EXPECT_EQ(read_secrets("Pass_word = 1"), "a.toml:2: Pass_word: unknown key");
}

TEST(TomlReader, AcceptsFilesAsPeopleSaveThem) {
  EXPECT_EQ(read_sample("\xef\xbb\xbf# caf\xc3\xa9\r\n[[event]]\r\n  window  =  \" 90 s \"  \r\n"),
            "1m30s");
}

TEST(TomlReader, RefusesDeepKeysWithoutOverflowingTheStack) {
  std::string key = "a";
  while (key.size() < 400'000) {
    key += ".a";
  }
  EXPECT_THAT(read_sample(key + " = 1"), HasSubstr("limit"));
}

TEST(TomlReader, RefusesDeepKeysOnTheLinesOfOneValue) {
  std::string key = "a";
  while (key.size() < 1900) {
    key += ".a";
  }
  for (const std::string closers : {"", "s = ']}', ", R"(s = "\"]}", )", R"(s = """]}"""", )"}) {
    std::string opening = "a = [\n";
    std::string closing = "]";
    for (int depth = 0; depth < 120; ++depth) {
      opening.append("{").append(closers).append(key).append(" = [ # ]}\n");
      closing += "}]";
    }
    EXPECT_THAT(read_sample(opening + closing), HasSubstr("limit"));
  }
}

TEST(TomlReader, AcceptsManyDotsInAShallowValue) {
  std::string text = "a = [\n";
  for (int index = 0; index < 10'000; ++index) {
    text += "{ at = 1.5, replicas = [0] }, # 127.0.0.1 [\n";
  }
  EXPECT_NO_THROW(Document::parse_text(text + "]", "sample.toml"));
}

TEST(TomlReader, AppliesOverrides) {
  constexpr std::string_view text = "[[event]]\nwindow = '1s'";
  EXPECT_EQ(read_sample(text, {"event.0.window=5s", "link.loss = 0.5"}), "5s");
  EXPECT_EQ(read_sample(text, {"event.1.window=\"-1h\""}), "1s-1h");
  EXPECT_EQ(read_sample(text, {"link.los=1"}), "--set link.los: unknown key");
  EXPECT_THAT(read_sample(text, {"event.2.window=5s"}), HasSubstr("an index from 0 to 1"));
  EXPECT_THAT(read_sample(text, {"event.0.window.x=1"}), HasSubstr("not a table"));
  EXPECT_THAT(read_sample(text, {"link.loss"}), HasSubstr("dotted.key=value"));
}

TEST(Values, ParsesDurations) {
  EXPECT_EQ(parse_duration("1.5 S"), 1500ms);
  EXPECT_EQ(parse_duration("1m 30s"), 90s);
  EXPECT_EQ(parse_duration("+4h"), 4h);
  for (const char* text : {"", "90", "1 0s", "1 m s", "s", "inf", "9999999999h", "1,5s"}) {
    EXPECT_EQ(parse_duration(text), std::nullopt) << text;
  }
}

TEST(Values, ResolvesAddresses) {
  EXPECT_EQ(resolve_address("localhost:80").value(), parse_address("127.0.0.1:80"));
  for (const char* text : {"127.0.0.1", "127.1:80", "127.0.0.256:80", "127.0.0.1:65536", ":80"}) {
    EXPECT_FALSE(resolve_address(text)) << text;
  }
}

TEST(Values, QuotedStringsRoundTrip) {
  const std::string text = "a \"b\" \\ 'c'\n\t\xc3\xa9";
  EXPECT_EQ(Document::parse_text("key = " + quote_string(text), "a")
                .get_root()
                .get_value("key")
                .to_text(),
            text);
}

TEST(NetworkFile, RoundTripsAndRejectsBadValues) {
  const std::string text = format_network_config(
      {{{0x7f000001, 1}, {0x7f000001, 2}}, {}, {0xab}, {{1}, {2}}, {3, 1024}});
  const auto read_edited = [&](const std::string& original, const std::string& replacement) {
    return read_network_config(
        Document::parse_text(absl::StrReplaceAll(text, {{original, replacement}}), "n").get_root());
  };
  EXPECT_EQ(format_network_config(read_edited("ab00", "AB00")), text);
  EXPECT_THAT([&] { read_edited("ab00", "xy00"); },
              ThrowsMessage<InputError>(HasSubstr("64 hexadecimal")));
  EXPECT_THAT([&] { read_edited(":2", ":1"); }, ThrowsMessage<InputError>(HasSubstr("duplicate")));
  EXPECT_THAT([&] { read_edited("version = 1", "version = 2"); },
              ThrowsMessage<InputError>(HasSubstr("version")));
}

TEST(NetworkFile, KeepsHostNamesWithoutResolvingThem) {
  overlay::NetworkConfig network{.ticket_keys = {{1}}};
  EXPECT_TRUE(add_replica(network, parse_named_address(" One.invalid : 7400").value()));
  EXPECT_TRUE(add_replica(network, parse_named_address("two.invalid:7400").value()));
  EXPECT_FALSE(add_replica(network, parse_named_address("ONE.invalid:7400").value()));
  const overlay::NetworkConfig copy =
      read_network_config(Document::parse_text(format_network_config(network), "n").get_root());
  EXPECT_THAT(copy.replica_hosts, testing::ElementsAre("one.invalid", "two.invalid"));
  EXPECT_THAT(copy.replicas, testing::Each(Address{0, 7400}));
  for (const char* text : {"[::1]:80", "udp://one.invalid:80", "one invalid:80"}) {
    EXPECT_FALSE(parse_named_address(text)) << text;
  }
}

TEST(PolicyTable, SwitchesOverrideThePreset) {
  const auto parse_policy = [](const std::string& text) {
    return read_policy(Document::parse_text(text, "p").get_root().get_table("policy"));
  };
  Policy expected = naive_policy;
  expected.draining = true;
  expected.standby_count = 1;
  EXPECT_EQ(parse_policy("[policy]\ndraining = true\npreset = 'naive'\nstandby_count = 1"),
            expected);
  EXPECT_EQ(parse_policy(""), Policy{});
  EXPECT_THROW(parse_policy("policy.standby_count = 3"), InputError);
}

TEST(PolicyTable, ReplicaRejectsAChangedClientSwitch) {
  const auto parse_policy = [](const std::string& text) {
    return read_replica_policy(Document::parse_text(text, "p").get_root().get_table("policy"));
  };
  EXPECT_EQ(parse_policy(format_replica_policy(naive_policy)), Policy{.booked_retries = false});
  EXPECT_EQ(parse_policy("[policy]\nstandby_count = 2\ndraining = true\nquota_ramp = true"),
            Policy{});
  for (const std::string line :
       {"draining = false", "standby_count = 1", "preset = 'naive'", "quota_ramp = false"}) {
    EXPECT_THAT([&] { parse_policy("[policy]\n" + line); },
                testing::ThrowsMessage<InputError>(
                    testing::AllOf(testing::HasSubstr(line.substr(0, line.find(' '))),
                                   testing::HasSubstr("is for clients"))));
  }
}

}  // namespace
}  // namespace cedarline::config
