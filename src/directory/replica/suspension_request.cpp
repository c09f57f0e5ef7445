#include "directory/replica/suspension_request.hpp"

#include <thread>

#include <absl/cleanup/cleanup.h>

#include "crypto/secure_random.hpp"
#include "directory/rpc/channel.hpp"
#include "runtime/clock.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration commit_timeout = 4s;
constexpr Duration poll_interval = 20ms;

}  // namespace

void commit_suspension(ServiceState& service, bool is_suspended) {
  const std::uint64_t request_id = crypto::SecureRandom()() | 1;
  service.suspension_request.store(SuspensionRequest{is_suspended, request_id});
  const absl::Cleanup withdraw_request = [&] { service.suspension_request.store(std::nullopt); };
  const TimePoint deadline = runtime::read_boot_clock() + commit_timeout;
  while (service.report.load().suspension.request_id != request_id) {
    rpc::require_condition(runtime::read_boot_clock() < deadline,
                           "the replica has not applied the change");
    std::this_thread::sleep_for(poll_interval);
  }
}

}  // namespace cedarline::directory
