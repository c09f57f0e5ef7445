#pragma once

#include "harness/checker/model/analyzer.hpp"
#include "harness/checker/model/causes.hpp"

namespace cedarline::harness::checker {

/// `audio_impaired_rate`. A whole second of the measured period or its drain counts, in each
/// direction, if both ends are connected and available from its start until its last frame is due.
class AudioQuality : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::CallConnected& connected);
  void handle_record(const Device& device, const record::CallCommandSent& command);
  void handle_record(const Device& device, const record::CallEnded& ended);
  void handle_record(const Device& device, const record::AudioSummary& summary);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void handle_record(const Device& device, const record::MediaPathChanged& path);
  void handle_record(const Device& device, const record::AudioImpaired& impaired);
  void handle_status(const Device& device, const DeviceStatus& previous);
  void close_samples();
  void add_findings(Findings& findings);

 private:
  struct Call {
    absl::InlinedVector<const Device*, 2> ends;
    /// Since when it has two available ends.
    Duration judged_since = infinite_future;
  };

  void remove_end(const Device& device, std::optional<CallId> id);
  void update_call(Call& call);
  /// Returns the start of the first whole second from `time` that counts.
  Duration get_first_second(Duration time) const;
  void add_cause(CallId id, const Device& sender, const Device& receiver, Duration start);

  absl::flat_hash_map<CallId, Call> calls_;
  absl::flat_hash_map<DeviceIndex, CallId> calls_by_device_;
  /// The relay of each device's latest path.
  absl::flat_hash_map<DeviceIndex, DeviceIndex> relays_;
  CauseTable causes_;
  std::uint64_t second_count_ = 0;
  std::uint64_t impaired_count_ = 0;
  std::uint64_t forced_count_ = 0;
  bool is_closed_ = false;
};

}  // namespace cedarline::harness::checker
