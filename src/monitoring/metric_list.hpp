#pragma once

#include <string>
#include <vector>

#include <prometheus/metric_family.h>

#include "base/bucket_histogram.hpp"

namespace cedarline::monitoring {

/// One page of Prometheus metrics. Consecutive metrics of one name form a family.
class MetricList {
 public:
  explicit MetricList(std::string name_prefix) : name_prefix_(std::move(name_prefix)) {}

  template <typename Number>
  void add_counter(const std::string& name, const char* help, Number value) {
    add_metric(name + "_total", help, prometheus::MetricType::Counter).counter.value =
        static_cast<double>(value);
  }

  template <typename Number>
  void add_gauge(const std::string& name, const char* help, Number value) {
    add_metric(name, help, prometheus::MetricType::Gauge).gauge.value = static_cast<double>(value);
  }

  void add_histogram(const std::string& name, const char* help, const BucketHistogram& histogram);

  /// Labels the last metric.
  void add_label(const char* name, std::string_view value);

  std::string format_text() const;

 private:
  prometheus::ClientMetric& add_metric(const std::string& name, const char* help,
                                       prometheus::MetricType type);

  std::string name_prefix_;
  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace cedarline::monitoring
