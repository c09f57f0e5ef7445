#include "api/replies.hpp"

#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include "api/inbox_replies.hpp"
#include "base/ids.hpp"
#include "base/time.hpp"

namespace cedarline::api {
namespace {

std::string format_list(const std::vector<std::string>& elements) {
  return elements.empty() ? "none" : fmt::to_string(fmt::join(elements, ", "));
}

std::string format_session(const Status& status) {
  if (status.is_signed_in) {
    return fmt::format("signed in as {}, epoch {}, {}", status.user, to_underlying(status.epoch),
                       to_string(status.presence));
  }
  return status.user.empty() ? "signed out" : "signing in as " + status.user;
}

std::string format_call(const Status& status) {
  if (!status.call_quality) {
    return {};
  }
  return fmt::format("Call:         {}{}{}\n", format_call_quality(*status.call_quality),
                     status.is_call_muted ? ", muted" : "", status.is_call_held ? ", held" : "");
}

}  // namespace

Json describe_error(const Error& error) {
  Json fields{{"error", to_string(error.code)},
              {"message", error.message},
              {"retry_after_ms", error.retry_after.count()}};
  if (error.cause) {
    fields["cause"] = to_string(*error.cause);
  }
  return fields;
}

std::string format_error(const Error& error) {
  std::string text = fmt::format("{} ({})", error.message, to_string(error.code));
  if (error.cause) {
    text += fmt::format("; cause {}", to_string(*error.cause));
  }
  if (error.retry_after > 0ms) {
    text += fmt::format("; retry after {} ms", error.retry_after.count());
  }
  return text;
}

Json describe_loss_rate(const std::optional<CallQuality>& quality) {
  return quality ? Json(quality->loss_rate) : Json();
}

Json describe_round_trip(const std::optional<CallQuality>& quality) {
  return quality && quality->round_trip
             ? Json(static_cast<double>(quality->round_trip->count()) / 1e3)
             : Json();
}

std::string format_call_quality(const CallQuality& quality) {
  return fmt::format(
      "{:.1f}% loss, round trip {}", 100 * quality.loss_rate,
      quality.round_trip ? fmt::format("{} ms", quality.round_trip->count() / 1000) : "unknown");
}

Json describe_status(const Reply& reply) {
  const Status& status = reply.status;
  return {{"user", status.user},
          {"signed_in", status.is_signed_in},
          {"callable", status.is_callable},
          {"epoch", to_underlying(status.epoch)},
          {"presence", to_string(status.presence)},
          {"role", to_string(status.role)},
          {"address", status.local_address},
          {"supernodes", status.supernodes},
          {"primary_clients", status.primary_client_count},
          {"uplink_kbps", status.uplink_kbps},
          {"call_is_direct", status.is_call_direct},
          {"call_muted", status.is_call_muted},
          {"call_held", status.is_call_held},
          {"call_loss_rate", describe_loss_rate(status.call_quality)},
          {"call_round_trip_ms", describe_round_trip(status.call_quality)},
          {"relays", status.relays},
          {"audio_frames_sent", status.sent_audio_frame_count},
          {"audio_frames_received", status.received_audio_frame_count},
          {"malformed_datagrams", status.malformed_datagram_count},
          {"unauthenticated_datagrams", status.unauthenticated_datagram_count}};
}

std::string format_status(const Reply& reply) {
  const Status& status = reply.status;
  return fmt::format(
      "Session:      {}\n"
      "Address:      {}\n"
      "Role:         {}, with {} primary clients\n"
      "Supernodes:   {}{}\n"
      "Relays:       {}{}\n"
      "{}Audio frames: {} sent, {} received\n"
      "Dropped:      {} malformed and {} unauthenticated datagrams",
      format_session(status), status.local_address, to_string(status.role),
      status.primary_client_count, format_list(status.supernodes),
      status.is_callable ? "" : " (not callable)", format_list(status.relays),
      status.is_call_direct ? " (the call is direct)" : "", format_call(status),
      status.sent_audio_frame_count, status.received_audio_frame_count,
      status.malformed_datagram_count, status.unauthenticated_datagram_count);
}

// An object that grows copies its members, and an initializer list allocates an array for each.
Json describe_contacts(const Reply& reply) {
  const auto create_object = [] {
    Json object = Json::object();
    object.get_ref<Json::object_t&>().reserve(4);
    return object;
  };
  Json fields = create_object();
  Json& contacts = fields["contacts"] = Json::array();
  for (const Contact& contact : reply.contacts) {
    Json& entry = contacts.emplace_back(create_object());
    entry["user"] = contact.user;
    entry["presence"] = to_string(contact.presence);
    entry["display_name"] = contact.display_name;
    entry["state"] = to_string(contact.state);
  }
  if (reply.is_cached) {
    fields["cached"] = true;
  } else {
    fields["blocked_users"] = reply.blocked_users;
  }
  if (reply.call_policy) {
    fields["call_policy"] = to_string(*reply.call_policy);
  }
  return fields;
}

std::string format_contacts(const Reply& reply) {
  std::string text = fmt::format("Contacts: {}{}", reply.contacts.size(),
                                 reply.is_cached ? " (cached: the directory is unreachable)" : "");
  for (const Contact& contact : reply.contacts) {
    text += fmt::format("\n  {:<8} {}{}", to_string(contact.presence),
                        format_user(contact.user, contact.display_name),
                        contact.state == ContactState::pending ? " (pending)" : "");
  }
  if (reply.call_policy == CallPolicy::contacts) {
    text += "\nOnly contacts can call.";
  }
  return reply.blocked_users.empty() ? text
                                     : text + "\nBlocked: " + format_list(reply.blocked_users);
}

std::string format_text_reply(CommandKind kind, const Reply& reply) {
  if (reply.error) {
    const std::string call_id =
        kind == CommandKind::call ? fmt::format("; call_id {}", to_underlying(reply.call_id)) : "";
    return "Error: " + format_error(*reply.error) + call_id;
  }
  const auto format_reply = get_description(kind).format_reply;
  return format_reply != nullptr ? format_reply(reply) : "OK";
}

}  // namespace cedarline::api
