#include "harness/load/load_statistics.hpp"

#include <cmath>

#include <nlohmann/json.hpp>

#include "base/ids.hpp"

namespace cedarline::harness {
namespace {

constexpr double buckets_per_doubling = 36;
constexpr Duration first_bucket_limit = 10us;

nlohmann::json format_quantiles(const LatencyHistogram& histogram) {
  const auto get_milliseconds = [&](double quantile) {
    return std::ceil(to_seconds(histogram.get_quantile(quantile)) * 1e5) / 100;
  };
  return {{"p50", get_milliseconds(0.5)},
          {"p90", get_milliseconds(0.9)},
          {"p99", get_milliseconds(0.99)},
          {"p999", get_milliseconds(0.999)},
          {"max", get_milliseconds(1)}};
}

}  // namespace

void LatencyHistogram::add_sample(Duration latency) {
  const double ratio = std::max(to_seconds(latency) / to_seconds(first_bucket_limit), 1.0);
  const auto index = static_cast<std::size_t>(std::ceil(std::log2(ratio) * buckets_per_doubling));
  counts_.resize(std::max(counts_.size(), index + 1));
  ++counts_[index];
  ++sample_count_;
  maximum_ = std::max(maximum_, latency);
}

void LatencyHistogram::merge_from(const LatencyHistogram& other) {
  counts_.resize(std::max(counts_.size(), other.counts_.size()));
  std::ranges::transform(other.counts_, counts_, counts_.begin(), std::plus());
  sample_count_ += other.sample_count_;
  maximum_ = std::max(maximum_, other.maximum_);
}

Duration LatencyHistogram::get_quantile(double quantile) const {
  std::uint64_t count = 0;
  for (std::size_t index = 0; index < counts_.size(); ++index) {
    count += counts_[index];
    if (static_cast<double>(count) >= quantile * static_cast<double>(sample_count_)) {
      const double ratio = std::exp2(static_cast<double>(index) / buckets_per_doubling);
      return std::min(from_seconds(ratio * to_seconds(first_bucket_limit)), maximum_);
    }
  }
  return {};
}

const char* get_kind_name(OperationKind kind) {
  constexpr std::array<const char*, operation_kind_count> names{
      "resume",    "password_sign_in", "contact_write", "permit",
      "list_read", "session_read",     "role_report"};
  return names[to_underlying(kind)];
}

void LoadStatistics::add_operation(OperationKind kind, OperationOutcome outcome, Duration latency) {
  KindStatistics& statistics = kinds_[to_underlying(kind)];
  ++statistics.counts[to_underlying(outcome)];
  statistics.latency.add_sample(latency);
}

void LoadStatistics::merge_from(const LoadStatistics& other) {
  for (std::size_t index = 0; index < operation_kind_count; ++index) {
    auto& [counts, latency] = kinds_[index];
    std::ranges::transform(other.kinds_[index].counts, counts, counts.begin(), std::plus());
    latency.merge_from(other.kinds_[index].latency);
  }
  for (const auto& [index, count] : other.success_counts_) {
    success_counts_[index] += count;
  }
  lag_.merge_from(other.lag_);
  add_write_gap(other.write_gap_max_);
  skipped_count_ += other.skipped_count_;
  notice_count_ += other.notice_count_;
  directive_count_ += other.directive_count_;
}

std::uint64_t LoadStatistics::count_operations(OperationOutcome outcome) const {
  std::uint64_t count = 0;
  for (const KindStatistics& statistics : kinds_) {
    count += statistics.counts[to_underlying(outcome)];
  }
  return count;
}

nlohmann::json LoadStatistics::to_json() const {
  LatencyHistogram sign_in_latency = kinds_[to_underlying(OperationKind::resume)].latency;
  sign_in_latency.merge_from(kinds_[to_underlying(OperationKind::password_sign_in)].latency);
  nlohmann::json json{{"sign_in_latency_ms", format_quantiles(sign_in_latency)},
                      {"generator_lag_ms", format_quantiles(lag_)},
                      {"successes_by_end_interval", success_counts_},
                      {"skipped", skipped_count_},
                      {"takeover_notices", notice_count_},
                      {"witness_directives", directive_count_},
                      {"write_gap_max_ms", write_gap_max_ / 1ms}};
  for (std::size_t index = 0; index < operation_kind_count; ++index) {
    const auto [succeeded, refused, timed_out, wrong] = kinds_[index].counts;
    if (const std::uint64_t offered = succeeded + refused + timed_out + wrong; offered > 0) {
      json[get_kind_name(static_cast<OperationKind>(index))] = {
          {"offered", offered},
          {"succeeded", succeeded},
          {"refused", refused},
          {"timed_out", timed_out},
          {"wrong", wrong},
          {"answered_within_5s",
           static_cast<double>(succeeded + refused) / static_cast<double>(offered)},
          {"latency_ms", format_quantiles(kinds_[index].latency)}};
    }
  }
  return json;
}

}  // namespace cedarline::harness
