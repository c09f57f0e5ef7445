// Compares echo cancellers on a synthetic echo path. Arguments: two speech files of 30 s.
// g++ -O2 -std=c++20 compare_echo_cancellers.cpp $(pkg-config --cflags --libs speexdsp webrtc-audio-processing sndfile samplerate)
#include <samplerate.h>
#include <sndfile.h>
#include <speex/speex_echo.h>
#include <speex/speex_preprocess.h>
#include <webrtc/modules/audio_processing/include/audio_processing.h>
#include <webrtc/modules/interface/module_common_types.h>
#include <algorithm>
#include <cmath>
#include <cstdio>
#include <ctime>
#include <functional>
#include <random>
#include <vector>
using Signal = std::vector<float>;
constexpr int rate = 48000, frame = 960, count = 30 * rate;
Signal resample(Signal in, double ratio) { Signal out(in.size() * ratio + 16); SRC_DATA d{in.data(), out.data(), (long)in.size(), (long)out.size(), 0, 0, 1, ratio}; src_simple(&d, SRC_SINC_FASTEST, 1); out.resize(count); return out; }
Signal load(const char* p) { SF_INFO i{}; auto* f = sf_open(p, SFM_READ, &i); Signal s(31 * i.samplerate); sf_read_float(f, s.data(), s.size()); for (auto& x : s) x *= 16000; return resample(s, 1.0 * rate / i.samplerate); }
using Canceller = std::function<void(const short*, short*)>;
Canceller make_speex(int tail_ms, bool suppress) {
  auto* e = speex_echo_state_init(frame, tail_ms * 48); int r = rate, off = 0; speex_echo_ctl(e, SPEEX_ECHO_SET_SAMPLING_RATE, &r);
  auto* p = speex_preprocess_state_init(frame, rate); speex_preprocess_ctl(p, SPEEX_PREPROCESS_SET_ECHO_STATE, e); speex_preprocess_ctl(p, SPEEX_PREPROCESS_SET_NOISE_SUPPRESS, &off);
  return [=](const short* play, short* mic) { short o[frame]; speex_echo_cancellation(e, mic, play, o); if (suppress) speex_preprocess_run(p, o); std::copy_n(o, frame, mic); };
}
Canceller make_webrtc() {
  webrtc::Config c; c.Set(new webrtc::ExtendedFilter(true)); c.Set(new webrtc::DelayAgnostic(true));
  auto* a = webrtc::AudioProcessing::Create(c); a->echo_cancellation()->Enable(true); a->high_pass_filter()->Enable(true);
  return [=](const short* play, short* mic) { for (int h = 0; h < frame; h += 480) { webrtc::AudioFrame f; f.num_channels_ = 1; f.sample_rate_hz_ = rate; f.samples_per_channel_ = 480;
    std::copy_n(play + h, 480, f.data_); a->ProcessReverseStream(&f); std::copy_n(mic + h, 480, f.data_); a->set_stream_delay_ms(100); a->ProcessStream(&f); std::copy_n(f.data_, 480, mic + h); } };
}
double energy(const Signal& s, int a, int b) { double e = 1; for (int i = a * rate; i < b * rate; ++i) e += s[i] * s[i]; return 10 * std::log10(e); }
int main(int, char** v) {
  Signal far = load(v[1]), near = load(v[2]), room(count); std::mt19937 g(1); std::normal_distribution<float> n;
  for (int t = 0; t < 300; ++t) { int lag = t ? g() % 4800 : 0; float gain = t ? 0.05 * n(g) * std::exp(-lag / 1400.) : 0.4; for (int i = lag; i < count; ++i) room[i] += gain * far[i - lag]; }
  struct Case { const char* name; int delay; double ppm; int jump; bool clip; } cases[] = {{"40ms", 40}, {"120ms", 120}, {"200ms", 200}, {"drift20", 120, 20}, {"drift100", 120, 100}, {"jump", 120, 0, 20}, {"clip", 120, 0, 0, true}};
  std::pair<const char*, std::function<Canceller()>> options[] = {{"speex300 linear", [] { return make_speex(300, false); }}, {"speex300", [] { return make_speex(300, true); }}, {"speex400", [] { return make_speex(400, true); }}, {"webrtc0.3", make_webrtc}};
  for (auto& c : cases) for (auto& [name, make] : options) {
    Signal echo = c.ppm ? resample(room, 1 + c.ppm / 1e6) : room, mic(count), out(count);
    for (int i = 0; i < count; ++i) { int j = i - 48 * (c.delay + (i > 10 * rate ? c.jump : 0)); float e = j < 0 ? 0 : echo[j]; mic[i] = (c.clip ? 4000 * std::tanh(e / 4000) : e) + 3 * n(g) + (i >= 24 * rate ? near[i] : 0); }
    auto run = make(); auto start = clock();
    for (int i = 0; i < count; i += frame) { short p[frame], m[frame]; std::copy_n(&far[i], frame, p); std::copy_n(&mic[i], frame, m); run(p, m); std::copy_n(m, frame, &out[i]); }
    printf("%-9s %-16s 0-2s %5.1f 2-5s %5.1f 10-13s %5.1f 15-24s %5.1f dB; near end in double talk %5.1f dB; cpu %.2f%%\n", c.name, name, energy(mic, 0, 2) - energy(out, 0, 2), energy(mic, 2, 5) - energy(out, 2, 5), energy(mic, 10, 13) - energy(out, 10, 13), energy(mic, 15, 24) - energy(out, 15, 24), energy(out, 24, 30) - energy(near, 24, 30), (clock() - start) / 3e5);
  }
}
