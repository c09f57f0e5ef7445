#include "client/proxy_url.hpp"

#include <gmock/gmock.h>

namespace cedarline::client {
namespace {

TEST(ProxyUrl, ParsesEachOptionalPart) {
  const ProxyUrl proxy = parse_proxy_url(" HTTP://corp%5Cann:p@ss%2f:x@Proxy.test:3128/ ");
  EXPECT_EQ(config::format_named_address(proxy.address), "proxy.test:3128");
  EXPECT_EQ(proxy.credentials, "corp\\ann:p@ss/:x");
  EXPECT_EQ(config::format_named_address(parse_proxy_url("127.0.0.1").address), "127.0.0.1:80");
  EXPECT_EQ(parse_proxy_url("127.0.0.1:8080").credentials, "");
  EXPECT_EQ(parse_proxy_url("ann@127.0.0.1").credentials, "ann:");
}

TEST(ProxyUrl, RefusalQuotesNoPartOfTheUrl) {
  for (const std::string& url : std::vector<std::string>{
           "https://a:secret@proxy.test", "socks5://a:secret@proxy.test", "http://a:secret",
           "http://a:secret@", "http://a:secret%@proxy.test", "http://a:secret%4@proxy.test",
           "http://a:secret@proxy.test:0", "http://a:secret@proxy.test:65536",
           "http://proxy.test/secret", "http://secret\r\nHost.test", "http://a:secret@0.0.0.0",
           "http://secret" + std::string(2048, 'a') + "@proxy.test"}) {
    EXPECT_THAT([&] { parse_proxy_url(url); }, ::testing::ThrowsMessage<InputError>(
                                                   ::testing::Not(::testing::HasSubstr("secret"))))
        << url;
  }
}

}  // namespace
}  // namespace cedarline::client
