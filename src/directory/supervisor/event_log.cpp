#include "directory/supervisor/event_log.hpp"

#include <atomic>
#include <mutex>

#include <fmt/format.h>
#include <google/protobuf/stubs/logging.h>
#include <grpc/support/log.h>
#include <spdlog/logger.h>
#include <spdlog/sinks/base_sink.h>

#include "runtime/clock.hpp"
#include "runtime/log_output.hpp"

namespace cedarline::directory {
namespace {

std::atomic<TimePoint> write_start_time = no_deadline;

class LogSink final : public spdlog::sinks::base_sink<std::mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    spdlog::memory_buf_t line;
    formatter_->format(message, line);
    write_start_time = runtime::read_boot_clock();
    runtime::write_log({line.data(), line.size()});
    write_start_time = no_deadline;
  }
  void flush_() override {}
};

void write_line(spdlog::level::level_enum level, std::string_view event,
                const nlohmann::ordered_json& fields) {
  spdlog::logger& logger = get_event_logger();
  if (!logger.should_log(level)) {
    return;
  }
  nlohmann::ordered_json object{{"event", event}};
  if (fields.is_object()) {
    object.update(fields);
  }
  // The pattern supplies the opening brace.
  logger.log(level,
             object.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace).substr(1));
}

}  // namespace

spdlog::logger& get_event_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger result("replica", std::make_shared<LogSink>());
    result.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)",
                       spdlog::pattern_time_type::utc);
    return result;
  }();
  return logger;
}

// These bypass the event logger, because gRPC's threads may outlive it.
void redirect_library_logs() {
  gpr_set_log_function([](gpr_log_func_args* arguments) {
    runtime::write_log(fmt::format("grpc: {}\n", arguments->message));
  });
  google::protobuf::SetLogHandler(
      [](google::protobuf::LogLevel, const char*, int, const std::string& message) {
        runtime::write_log(fmt::format("protobuf: {}\n", message));
      });
}

Duration get_log_wait_duration() {
  const TimePoint now = runtime::read_boot_clock();
  return now - std::min(now, write_start_time.load());
}

void log_event(std::string_view event, const nlohmann::ordered_json& fields) {
  write_line(spdlog::level::info, event, fields);
}

void log_failure(std::string_view event, std::string_view cause) {
  write_line(spdlog::level::warn, event, {{"cause", cause}});
}

}  // namespace cedarline::directory
