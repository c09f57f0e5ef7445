#include "api/inbox_replies.hpp"

#include <fmt/chrono.h>
#include <nlohmann/json.hpp>

#include "api/quoting.hpp"

namespace cedarline::api {
namespace {

/// RFC 3339.
std::string format_time(const MissedCall& call) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(call.time.time_since_epoch().count()));
}

}  // namespace

std::string format_user(const std::string& user, const std::string& display_name) {
  return display_name.empty() ? user : user + " " + quote_text(display_name);
}

Json describe_missed_call(const MissedCall& call) {
  return {{"user", call.user}, {"time", format_time(call)}, {"reason", to_string(call.reason)}};
}

std::string format_missed_call(const MissedCall& call) {
  return fmt::format("{} {} ({})", format_time(call), call.user, to_string(call.reason));
}

Json describe_missed_calls(const Reply& reply) {
  Json calls = Json::array();
  std::ranges::transform(reply.missed_calls, std::back_inserter(calls), describe_missed_call);
  return {{"missed_calls", std::move(calls)}};
}

std::string format_missed_calls(const Reply& reply) {
  std::string text = fmt::format("Missed calls: {}", reply.missed_calls.size());
  for (const MissedCall& call : reply.missed_calls) {
    text += "\n  " + format_missed_call(call);
  }
  return text;
}

Json describe_requests(const Reply& reply) {
  Json requests = Json::array();
  for (const ContactRequest& request : reply.requests) {
    requests.push_back({{"user", request.user}, {"display_name", request.display_name}});
  }
  return {{"requests", std::move(requests)}};
}

std::string format_requests(const Reply& reply) {
  std::string text = fmt::format("Contact requests: {}", reply.requests.size());
  for (const ContactRequest& request : reply.requests) {
    text += "\n  " + format_user(request.user, request.display_name);
  }
  return text;
}

Json describe_added_contact(const Reply& reply) {
  return reply.is_request_limited ? Json{{"request_limited", true}} : Json::object();
}

std::string format_added_contact(const Reply& reply) {
  return reply.is_request_limited ? "OK, but the limit of contact requests is reached. Repeat "
                                    "add_contact later to send this one."
                                  : "OK";
}

}  // namespace cedarline::api
