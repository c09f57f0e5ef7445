// The CPU time, heap and disk writes of one witness at 30 million clients, with real signatures. It
// serves one of 512 shards for an hour without the directory, in a fivefold calling peak in which
// 60% of the clients restart. Sockets and syncs are not included. docs/scale.md has the results.
#include <malloc.h>

#include <ctime>

#include <fmt/core.h>

#include "witness/witness_fixture.hpp"

namespace cedarline {
namespace {

constexpr std::uint64_t shard_count = 512;
constexpr std::uint64_t account_count = 150'000'000 / shard_count;
constexpr std::uint64_t online_count = 30'000'000 / shard_count;
/// 2.5 calls a user-hour. Each asks the rosters of both users, for the ring and for the answer.
constexpr std::uint64_t permit_count = online_count * 5 / 2 * 2 * 2;
constexpr std::uint64_t restart_count = online_count * 6 / 10;
constexpr Duration duration = 1h;
constexpr std::uint64_t user_spacing = UINT64_MAX / shard_count / account_count;
constexpr witness::UserRange shard{.last = UserId{UINT64_MAX / shard_count}};

double read_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

class WitnessLoad : private test::WitnessFixture {
 public:
  void run_benchmark() {
    const std::size_t initial_heap_size = measure_heap_size();
    load_table();
    disk.written_size = 0;
    std::size_t heap_size_max = 0;
    for (std::uint64_t index = 0, restart_index = 0; index < permit_count; ++index) {
      now += duration / permit_count;
      request_permit();
      if (restart_index * permit_count < index * restart_count) {
        send_request(make_confirmation({get_online_user(restart_index++), make_epoch(1, 1)}));
        heap_size_max = std::max(heap_size_max, measure_heap_size() - initial_heap_size);
      }
    }
    const double seconds = to_seconds(duration);
    fmt::print("{:.1f} permits and {:.1f} confirmations a second, all granted\n",
               permit_count / seconds, restart_count / seconds);
    fmt::print("CPU: {:.2f}% of a core\n", 100 * cpu_seconds_ / seconds);
    fmt::print("Heap between writes: at most {:.1f} MB\n",
               static_cast<double>(heap_size_max) / 1e6);
    fmt::print("Disk writes: {:.0f} kB/s\n",
               static_cast<double>(disk.written_size) / 1e3 / seconds);
  }

 private:
  static UserId get_online_user(std::uint64_t index) {
    return UserId{index * (account_count / online_count) * user_spacing};
  }

  /// Without the records that stand for the disk.
  std::size_t measure_heap_size() const {
    const auto usage = mallinfo2();
    std::size_t size = usage.uordblks + usage.hblkhd;
    for (const auto& [key, record] : disk.records) {
      size -= record.capacity();
    }
    return size;
  }

  void load_table() {
    for (std::uint64_t first = 0; first < account_count; first += directory::directive_floors_max) {
      const std::uint64_t end = std::min(first + directory::directive_floors_max, account_count);
      Floors floors;
      for (std::uint64_t index = first; index < end; ++index) {
        floors.emplace_back(UserId{index * user_spacing}, 1);
      }
      const UserId last = end == account_count ? shard.last : UserId{end * user_spacing - 1};
      send_page({UserId{first * user_spacing}, last}, roster.position, floors,
                make_directive(roster, shard));
    }
    renew_lease(make_directive(roster, shard));
  }

  void request_permit() {
    const UserId caller{random() | ~to_underlying(shard.last)};
    send_request({{witness::Purpose::ring,
                   random.draw_bytes<sizeof(witness::Nonce)>(),
                   {caller, make_epoch(1)},
                   {get_online_user(random.draw_below(online_count)), make_epoch(1, 1)}}});
  }

  void send_request(const witness::Inquiry& inquiry) {
    const wire::Writer request = witness::encode_witness_request({1, roster, inquiry});
    source.address.ip = static_cast<std::uint32_t>(random());
    const double start_seconds = read_cpu_seconds();
    const auto answer = send_datagram(request.get_view());
    cpu_seconds_ += read_cpu_seconds() - start_seconds;
    CEDARLINE_CHECK(witness::parse_witness_answer(answer.value()).value().attestation.verdict ==
                    witness::Verdict::granted);
  }

  double cpu_seconds_ = 0;
};

}  // namespace
}  // namespace cedarline

int main() try { cedarline::WitnessLoad().run_benchmark(); } catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 1;
}
