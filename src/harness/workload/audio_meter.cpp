#include "harness/workload/audio_meter.hpp"

#include <algorithm>

#include "base/constants.hpp"
#include "wire/codec.hpp"

namespace cedarline::harness {
namespace {

constexpr int frames_per_second = 1s / audio_frame_interval;
constexpr int missing_frames_max = frames_per_second / 5;

}  // namespace

TestFrame encode_test_frame(Duration send_time, std::uint32_t skipped_count) {
  TestFrame frame{};
  wire::Writer writer;
  std::ranges::copy(writer.write(send_time.count(), skipped_count).get_view(), frame.begin());
  return frame;
}

AudioMeter::AudioMeter(Duration start_time)
    : first_second_(std::chrono::ceil<std::chrono::seconds>(start_time)) {}

void AudioMeter::add_frame(Duration now, ByteView frame) {
  wire::Reader reader(frame);
  const Duration send_time(reader.read<Duration::rep>());
  const auto skipped_count = reader.read<std::uint32_t>();
  if (now - send_time <= audio_frame_delay_max) {
    for (std::uint32_t index = 0; index <= skipped_count; ++index) {
      count_frame(send_time - index * audio_frame_interval);
    }
  }
}

void AudioMeter::count_frame(Duration send_time) {
  const auto index = static_cast<std::size_t>((send_time - first_second_) / 1s);
  if (send_time >= first_second_ && index < frame_counts_.size()) {
    ++frame_counts_[index];
  }
}

std::optional<Duration> AudioMeter::poll_impaired_second(Duration now) {
  while (first_second_ + 1s + audio_frame_delay_max <= now) {
    const bool is_impaired = frames_per_second - frame_counts_[0] > missing_frames_max;
    std::shift_left(frame_counts_.begin(), frame_counts_.end(), 1);
    frame_counts_.back() = 0;
    first_second_ += 1s;
    if (is_impaired) {
      return first_second_ - 1s;
    }
  }
  return std::nullopt;
}

}  // namespace cedarline::harness
