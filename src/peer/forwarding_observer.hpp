#pragma once

#include <type_traits>

#include "overlay/environment.hpp"

namespace cedarline::peer {

/// Passes every call on to `target`. A subclass overrides what it needs to see.
template <typename Base>
class BasicForwardingObserver : public Base {
 public:
  explicit BasicForwardingObserver(overlay::Observer& target) : target_(target) {}

  void handle_reply(CommandId id, const Reply& reply) override { target_.handle_reply(id, reply); }
  void handle_event(const Event& event) override { target_.handle_event(event); }
  void handle_audio(CallId call_id, std::uint32_t sequence, ByteView frame) override {
    target_.handle_audio(call_id, sequence, frame);
  }
  void handle_trace(const overlay::Trace& trace) override { target_.handle_trace(trace); }
  void handle_call_step(CallId call_id, std::string_view step) override {
    target_.handle_call_step(call_id, step);
  }
  void handle_final_call_quality(CallId call_id, const CallQuality& quality) override {
    target_.handle_final_call_quality(call_id, quality);
  }
  void handle_network_config() override { target_.handle_network_config(); }
  void handle_silent_directory() override { target_.handle_silent_directory(); }
  std::optional<std::uint64_t> count_routed_sends() override {
    return target_.count_routed_sends();
  }
  Duration read_wall_clock_offset() override { return target_.read_wall_clock_offset(); }

 private:
  overlay::Observer& target_;
};

static_assert(!std::is_abstract_v<BasicForwardingObserver<overlay::ObserverInterface>>,
              "a default of overlay::Observer would hide the target's function");

using ForwardingObserver = BasicForwardingObserver<overlay::Observer>;

}  // namespace cedarline::peer
