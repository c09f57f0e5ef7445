#include "harness/workload/observed_uptimes.hpp"

#include "crypto/user_name.hpp"
#include "directory/core/uptime_record.hpp"
#include "harness/workload/sessions.hpp"

namespace cedarline::harness {

void store_observed_uptimes(const Workload& workload, directory::KeyValueStore& store) {
  for (DeviceIndex host = 0; host < workload.scenario.population.online; ++host) {
    if (const HostProfile profile = workload.population.get_profile(host); profile.is_eligible) {
      const UserId user = crypto::derive_user_id(format_user_name(profile.user));
      store.put_value(directory::make_uptime_key(user),
                      directory::encode_uptime(draw_session_age(workload, host)));
    }
  }
  store.commit_revision(store.get_revision());
}

}  // namespace cedarline::harness
