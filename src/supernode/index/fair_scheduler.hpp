#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

namespace cedarline::presence {

/// Start-time fair queueing: sources with a backlog send equal numbers of bytes. Equal numbers of
/// datagrams would give polls a twelfth of the bytes of gossip.
template <std::size_t SourceCount>
class FairScheduler {
 public:
  FairScheduler() {
    for (std::size_t index = 0; index < SourceCount; ++index) {
      sources_[index].index = index;
    }
  }

  /// Calls `send(source_index)`, which returns the bytes sent or nothing if that source is idle,
  /// until one source has been served. Returns false if all are idle.
  bool serve_next(const auto& send) {
    for (Source& source : sources_) {
      if (const std::optional<std::uint64_t> size = send(source.index)) {
        // An idle source accumulates no credit.
        for (Source& other : sources_) {
          other.virtual_time = std::max(other.virtual_time, source.virtual_time);
        }
        source.virtual_time += *size;
        std::ranges::sort(sources_);
        return true;
      }
    }
    return false;
  }

 private:
  struct Source {
    std::uint64_t virtual_time = 0;
    std::size_t index = 0;

    auto operator<=>(const Source&) const = default;
  };

  /// Sorted.
  std::array<Source, SourceCount> sources_{};
};

}  // namespace cedarline::presence
