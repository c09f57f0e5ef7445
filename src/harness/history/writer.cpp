#include "harness/history/writer.hpp"

#include <cerrno>
#include <cstdio>
#include <cstring>

#include <fmt/format.h>
#include <zstd.h>

#include "base/check.hpp"
#include "base/result.hpp"
#include "harness/history/record_codec.hpp"

namespace cedarline::harness {
namespace {

/// 128 KiB. A merge holds one window for each of thousands of files.
constexpr int window_log = 17;
constexpr std::size_t buffer_size = 16384;

}  // namespace

struct HistoryWriter::State {
  [[noreturn]] void throw_write_error() const {
    throw InputError(fmt::format("cannot write {}: {}", path.string(), std::strerror(errno)));
  }

  void compress_text(ZSTD_EndDirective directive) {
    std::array<char, buffer_size> buffer;
    ZSTD_inBuffer input{text.data(), text.size(), 0};
    std::size_t unflushed_size = 0;
    do {
      ZSTD_outBuffer output{buffer.data(), buffer.size(), 0};
      unflushed_size = ZSTD_compressStream2(context.get(), &output, &input, directive);
      CEDARLINE_CHECK(!ZSTD_isError(unflushed_size));
      if (std::fwrite(buffer.data(), 1, output.pos, file.get()) != output.pos) {
        throw_write_error();
      }
    } while (input.pos < input.size || (directive != ZSTD_e_continue && unflushed_size != 0));
    text.clear();
    has_unflushed_text = directive == ZSTD_e_continue;
    if (!has_unflushed_text && std::fflush(file.get()) != 0) {
      throw_write_error();
    }
  }

  std::filesystem::path path;
  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file{nullptr, std::fclose};
  std::unique_ptr<ZSTD_CCtx, std::size_t (*)(ZSTD_CCtx*)> context{ZSTD_createCCtx(), ZSTD_freeCCtx};
  std::string text;
  /// Only with TimeEncoding::delta.
  std::optional<Duration> previous_time;
  bool has_unflushed_text = false;
};

HistoryWriter::HistoryWriter(const std::filesystem::path& path, const HistoryHeader& header,
                             int compression_level, TimeEncoding time_encoding)
    : state_(std::make_unique<State>()) {
  state_->path = path;
  if (time_encoding == TimeEncoding::delta) {
    state_->previous_time = Duration{};
  }
  state_->file.reset(std::fopen(path.c_str(), "wbe"));
  if (!state_->file) {
    state_->throw_write_error();
  }
  ZSTD_CCtx_setParameter(state_->context.get(), ZSTD_c_compressionLevel, compression_level);
  ZSTD_CCtx_setParameter(state_->context.get(), ZSTD_c_windowLog, window_log);
  ZSTD_CCtx_setParameter(state_->context.get(), ZSTD_c_checksumFlag, 1);
  state_->text = format_header(header) + '\n';
  state_->compress_text(ZSTD_e_flush);
}

HistoryWriter::~HistoryWriter() = default;

void HistoryWriter::add_record(const Record& record) {
  CEDARLINE_CHECK(state_->file != nullptr);
  append_record_line(record, state_->text, state_->previous_time);
  if (state_->previous_time) {
    state_->previous_time = record.time;
  }
  state_->has_unflushed_text = true;
  if (state_->text.size() >= buffer_size) {
    state_->compress_text(ZSTD_e_continue);
  }
}

void HistoryWriter::flush_records() {
  if (state_->has_unflushed_text) {
    state_->compress_text(ZSTD_e_flush);
  }
}

void HistoryWriter::close_file() {
  if (state_->file) {
    state_->compress_text(ZSTD_e_end);
    state_->file.reset();
  }
}

}  // namespace cedarline::harness
