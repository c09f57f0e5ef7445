#include "directory/replica/health.hpp"

#include <httplib.h>

#include <nlohmann/json.hpp>

namespace cedarline::directory {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicaHealth, is_serving, is_voter, is_leader, state,
                                   generation, applied_revision)

std::string format_health(const ReplicaHealth& health) { return nlohmann::json(health).dump(); }

std::optional<ReplicaHealth> query_health(const Address& health_address, Duration timeout) {
  httplib::Client client("http://" + to_string(health_address));
  client.set_connection_timeout(timeout);
  client.set_read_timeout(timeout);
  client.set_write_timeout(timeout);
  const httplib::Result response = client.Get("/health");
  if (!response) {
    return std::nullopt;
  }
  try {
    return nlohmann::json::parse(response->body).get<ReplicaHealth>();
  } catch (const nlohmann::json::exception&) {
    return std::nullopt;
  }
}

}  // namespace cedarline::directory
