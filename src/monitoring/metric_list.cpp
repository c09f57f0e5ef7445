#include "monitoring/metric_list.hpp"

#include <limits>

#include <prometheus/text_serializer.h>

namespace cedarline::monitoring {

void MetricList::add_histogram(const std::string& name, const char* help,
                               const BucketHistogram& histogram) {
  auto& exported = add_metric(name, help, prometheus::MetricType::Histogram).histogram;
  exported.sample_sum = histogram.sum;
  for (std::size_t index = 0; index < histogram.counts.size(); ++index) {
    exported.sample_count += histogram.counts[index];
    exported.bucket.push_back(
        {exported.sample_count, index < histogram.upper_bounds.size()
                                    ? histogram.upper_bounds[index]
                                    : std::numeric_limits<double>::infinity()});
  }
}

void MetricList::add_label(const char* name, std::string_view value) {
  families_.back().metric.back().label.push_back({name, std::string(value)});
}

std::string MetricList::format_text() const {
  return prometheus::TextSerializer().Serialize(families_);
}

prometheus::ClientMetric& MetricList::add_metric(const std::string& name, const char* help,
                                                 prometheus::MetricType type) {
  if (families_.empty() || families_.back().name != name_prefix_ + name) {
    families_.push_back({name_prefix_ + name, help, type, {}});
  }
  return families_.back().metric.emplace_back();
}

}  // namespace cedarline::monitoring
