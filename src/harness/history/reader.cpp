#include "harness/history/reader.hpp"

#include <cerrno>
#include <cstring>
#include <fstream>

#include <fmt/format.h>
#include <zstd.h>

#include "base/result.hpp"

namespace cedarline::harness {
namespace {

constexpr std::size_t batch_size = 2048;
constexpr std::size_t chunk_size = 32768;
/// Holds a header with the largest scenario, escaped.
constexpr std::size_t line_size_max = std::size_t{8} << 20;

}  // namespace

class HistoryReader::LineReader {
 public:
  explicit LineReader(std::filesystem::path path) : path_(std::move(path)) {}

  /// The result is valid until the next call.
  std::optional<std::string_view> read_line() {
    std::size_t line_end = text_.find('\n', text_offset_);
    while (line_end == std::string::npos) {
      text_.erase(0, std::exchange(text_offset_, 0));
      const std::size_t searched_size = text_.size();
      if (searched_size > line_size_max) {
        throw InputError(fmt::format("the line exceeds the limit of {} bytes", line_size_max));
      }
      if (!decompress_chunk()) {
        // A complete frame may end without a line break; in a truncated one the line is partial.
        text_offset_ = text_.size();
        return is_frame_complete_ && !text_.empty() ? std::optional<std::string_view>(text_)
                                                    : std::nullopt;
      }
      line_end = text_.find('\n', searched_size);
    }
    const std::size_t line_start = std::exchange(text_offset_, line_end + 1);
    return std::string_view(text_).substr(line_start, line_end - line_start);
  }

 private:
  void read_chunk() {
    std::ifstream file(path_, std::ios::binary);
    compressed_.resize(chunk_size);
    file.seekg(file_offset_).read(compressed_.data(), chunk_size);
    if (!file.is_open() || file.bad()) {
      throw InputError(fmt::format("cannot read the file: {}", std::strerror(errno)));
    }
    file_offset_ += file.gcount();
    input_ = {compressed_.data(), static_cast<std::size_t>(file.gcount()), 0};
  }

  /// Returns false at the end of the file.
  bool decompress_chunk() {
    if (input_.pos == input_.size) {
      read_chunk();
    }
    std::array<char, chunk_size> buffer;
    ZSTD_outBuffer output{buffer.data(), buffer.size(), 0};
    const std::size_t status = ZSTD_decompressStream(context_.get(), &output, &input_);
    if (ZSTD_isError(status)) {
      throw InputError(fmt::format("cannot decompress: {}", ZSTD_getErrorName(status)));
    }
    if (input_.size == 0 && output.pos == 0) {
      return false;
    }
    is_frame_complete_ = status == 0;
    text_.append(buffer.data(), output.pos);
    return true;
  }

  std::filesystem::path path_;
  std::streamoff file_offset_ = 0;
  std::unique_ptr<ZSTD_DCtx, std::size_t (*)(ZSTD_DCtx*)> context_{ZSTD_createDCtx(),
                                                                   ZSTD_freeDCtx};
  std::string compressed_;
  ZSTD_inBuffer input_{};
  bool is_frame_complete_ = false;
  std::string text_;
  std::size_t text_offset_ = 0;
};

HistoryReader::HistoryReader(std::filesystem::path path, RecordParser& parser)
    : path_(std::move(path)), parser_(parser), lines_(std::make_unique<LineReader>(path_)) {
  decode_batch();
}

HistoryReader::HistoryReader(HistoryReader&& other) noexcept = default;
HistoryReader::~HistoryReader() = default;

std::optional<Record> HistoryReader::read_record() {
  if (batch_index_ == batch_.size()) {
    decode_batch();
  }
  if (batch_.empty()) {
    batch_.shrink_to_fit();
    return std::nullopt;
  }
  return batch_[batch_index_++];
}

void HistoryReader::decode_batch() {
  batch_.clear();
  batch_index_ = 0;
  try {
    for (; lines_ && batch_.size() < batch_size; ++line_count_) {
      if (const auto line = lines_->read_line(); !line) {
        lines_.reset();
      } else if (!header_) {
        header_ = parse_header(*line);
      } else {
        batch_.push_back(parser_.parse_line(*line, previous_time_));
        previous_time_ = batch_.back().time;
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}:{}: {}", path_.string(), line_count_ + 1, error.what()));
  }
}

}  // namespace cedarline::harness
