#include "harness/history/merger.hpp"

#include <fstream>

#include <gmock/gmock.h>

#include "base/result.hpp"
#include "harness/history/writer.hpp"
#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::harness {
namespace {

namespace fs = std::filesystem;

struct RecordList final : RecordSink {
  void add_record(const Record& record) override { records.push_back(record); }
  std::vector<Record> records;
};

std::vector<Record> read_records(const std::vector<fs::path>& inputs) {
  RecordList list;
  HistoryMerger(inputs).copy_records(list);
  return list.records;
}

void expect_error(const std::vector<fs::path>& inputs, const char* cause) {
  EXPECT_THAT([&] { read_records(inputs); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr(cause)));
}

class HistoryFiles : public testing::Test {
 protected:
  fs::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  fs::path write_file(const std::string& name, const HistoryHeader& file_header,
                      const std::vector<Record>& records) const {
    HistoryWriter writer(get_path(name), file_header);
    for (const Record& record : records) {
      writer.add_record(record);
    }
    writer.close_file();
    return get_path(name);
  }

  const HistoryHeader header{.runner = "storm", .scenario = "seed = 1"};

 private:
  test::TemporaryDirectory directory_;
};

TEST_F(HistoryFiles, LongHistoryIsDeterministicAndRoundTrips) {
  std::vector<Record> records(50'000);
  for (DeviceIndex index = 0; index < records.size(); ++index) {
    records[index] = {index * 37us, index, record::Ringing{CallId{index * 7919ULL}}};
  }
  EXPECT_EQ(runtime::read_file(write_file("a", header, records)),
            runtime::read_file(write_file("b", header, records)));
  EXPECT_TRUE(
      std::ranges::equal(read_records({get_path("a")}), records, {}, &Record::time, &Record::time));
}

TEST_F(HistoryFiles, TruncationAtAnyByteKeepsEveryEarlierFlush) {
  const fs::path main_part = write_file("main", header, {});
  std::vector<std::uintmax_t> flushed_sizes;
  HistoryWriter writer(get_path("killed"), {});
  for (DeviceIndex index = 0; index < 10; ++index) {
    writer.add_record({index * 1s, index, record::Rebound{}});
    writer.flush_records();
    flushed_sizes.push_back(fs::file_size(get_path("killed")));
  }
  for (auto size = flushed_sizes.back() + 1; size-- > 0;) {
    fs::resize_file(get_path("killed"), size);
    EXPECT_EQ(read_records({main_part, get_path("killed")}).size(),
              std::ranges::upper_bound(flushed_sizes, size) - flushed_sizes.begin());
  }
}

TEST_F(HistoryFiles, CorrectsClocksOnceAndStopsTheDevicesOfALostHost) {
  write_file("0", {"swarm", "seed = 1", 0, 2},
             {{2s, 10, record::Started{}}, {9s, no_device, record::PhaseStarted{Phase::finished}}});
  write_file("1", {"swarm", "", 1, 2, -4s, 3ms},
             {{5s, 11, record::Started{}}, {7s, 11, record::Rebound{}}});
  merge_histories({get_path("1"), get_path("0")}, get_path("merged"));

  EXPECT_EQ(HistoryMerger({get_path("merged")}).get_header().merged_hosts.at(1).error_bound, 3ms);
  const std::vector<Record> records = read_records({get_path("merged")});
  ASSERT_EQ(records.size(), 5);
  EXPECT_EQ(records[0].time, 1s);
  EXPECT_EQ(std::get<record::Started>(records[0].body).host, 1);
  EXPECT_EQ(records[1].device, 10);
  EXPECT_EQ(records[1].time, 2s);
  EXPECT_EQ(records[4].time, 9s);
  EXPECT_EQ(records[3].device, 11);
  EXPECT_EQ(std::get<record::Stopped>(records[3].body).cause, StopCause::host_lost);
}

TEST_F(HistoryFiles, DirectoryGivesItsPartsOrItsNewerMergedHistory) {
  fs::create_directory(get_path("parts"));
  write_file("parts/a.jsonl.zst", header, {{2s, 1, record::Rebound{}}});
  write_file("parts/b.jsonl.zst", {}, {{1s, 2, record::Rebound{}}});
  EXPECT_EQ(read_records({get_path("")}).at(0).device, 2);
  const fs::path merged = write_file("history.jsonl.zst", header, {});
  EXPECT_EQ(read_records({get_path("")}).size(), 0);
  fs::last_write_time(merged, fs::last_write_time(merged) - 1h);
  EXPECT_EQ(read_records({get_path("")}).size(), 2);
}

TEST_F(HistoryFiles, RejectsDamagedRepeatedAndForeignFiles) {
  expect_error({get_path("")}, "holds neither");
  expect_error({get_path("missing")}, "does not exist");
  const fs::path part = write_file("part", header, {{1s, 1, record::Rebound{}}});
  expect_error({part, write_file("other", {"storm", "seed = 2"}, {})}, "another run");
  merge_histories({part}, get_path("merged"));
  expect_error({part, get_path("merged")}, "repeats host 0");
  std::string bytes = *runtime::read_file(part);
  bytes.back() ^= 1;
  std::ofstream(part) << bytes;
  expect_error({part}, "cannot decompress");
}

TEST(HistoryHeader, RejectsAnotherVersion) {
  EXPECT_THAT([] { parse_header(R"({"format":"cedarline-history","version":2})"); },
              testing::ThrowsMessage<InputError>(testing::HasSubstr("version 2")));
}

}  // namespace
}  // namespace cedarline::harness
