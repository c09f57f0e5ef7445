#include "directory/replica/retired_key_filter.hpp"

#include <algorithm>

#include "directory/disk/data_directory.hpp"
#include "directory/recovery/history.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {
namespace {

using ReportMap = google::protobuf::Map<std::uint32_t, recovery::KeyStatus>;

bool has_same_keys(const recovery::KeyStatus& status, const recovery::KeyStatus& other) {
  return status.network_serial() == other.network_serial() &&
         std::ranges::equal(status.generation_ids(), other.generation_ids());
}

bool has_same_reports(const ReportMap& reports, const ReportMap& others) {
  return reports.size() == others.size() && std::ranges::all_of(reports, [&](const auto& entry) {
           return others.contains(entry.first) &&
                  has_same_keys(entry.second, others.at(entry.first));
         });
}

bool is_valid_report(const recovery::KeyStatus& status, std::uint64_t network_id) {
  return !status.generation_ids().empty() && !recovery::is_foreign(status.network_id(), network_id);
}

/// A relayed report is neither kept nor passed on, or it could outlast its withdrawal.
const recovery::KeyStatus& find_newest_report(const ReportedKeys& reported_keys,
                                              const recovery::ClusterView& view) {
  const recovery::KeyStatus* newest =
      &*std::ranges::max_element(reported_keys, {}, &recovery::KeyStatus::network_serial);
  for (const std::uint32_t relay_index : recovery::list_indexes(view.get_reachable_replicas())) {
    for (const auto& [index, report] : view.statuses[relay_index]->store().keys().newer_reports()) {
      if (relay_index != view.own_index && index < view.get_replica_count() &&
          !view.statuses[index] && is_valid_report(report, view.network_id) &&
          report.network_serial() > newest->network_serial()) {
        newest = &report;
      }
    }
  }
  return *newest;
}

void record_missing_admin_keys(recovery::KeyStatus& report, const std::vector<AdminKey>& own_keys) {
  for (const AdminKey& key : own_keys) {
    if (std::ranges::count(report.admin_key_ids(), get_admin_key_id(key)) == 0) {
      report.add_missing_admin_key_ids(get_admin_key_id(key));
    }
  }
}

/// Returns the own keys that more replicas list than lack. So a minority of machines that are
/// rolled back neither reinstates a revoked key nor blocks a new one. A report has no vote against
/// a key that was loaded after it: its replica may be lost for good.
std::vector<AdminKey> select_admin_keys(std::vector<AdminKey> keys,
                                        const ReportedKeys& other_reports) {
  std::erase_if(keys, [&](const AdminKey& key) {
    int margin = 1;
    for (const recovery::KeyStatus& report : other_reports) {
      if (std::ranges::count(report.admin_key_ids(), get_admin_key_id(key)) > 0) {
        ++margin;
      } else if (std::ranges::count(report.missing_admin_key_ids(), get_admin_key_id(key)) > 0) {
        --margin;
      }
    }
    return margin <= 0;
  });
  return keys;
}

}  // namespace

std::uint64_t get_admin_key_id(const AdminKey& key) {
  return wire::Reader(key.public_key).read<std::uint64_t>();
}

StoredKeyReports::StoredKeyReports(const std::filesystem::path& runtime_directory)
    : path_(runtime_directory / "newer-keys") {
  read_record_file(path_, stored_);
}

ReportedKeys StoredKeyReports::list_reports(std::uint64_t network_id) const {
  ReportedKeys reports(recovery::ReplicaSet().size());
  for (const auto& [index, report] : stored_.newer_reports()) {
    if (index < reports.size() && is_valid_report(report, network_id)) {
      reports[index] = report;
    }
  }
  return reports;
}

void StoredKeyReports::store_reports(const recovery::KeyStatus& status) {
  if (!has_same_reports(status.newer_reports(), stored_.newer_reports())) {
    write_record_file(path_, status);
    stored_ = status;
  }
}

recovery::KeyStatus describe_keys(const DirectoryKeys& keys) {
  recovery::KeyStatus status;
  status.set_network_id(derive_network_id(crypto::get_sodium_suite(), keys.root_secret));
  status.set_network_serial(keys.network_serial);
  status.set_is_outdated(keys.is_network_file_damaged);
  for (const KeyGeneration& generation : keys.generations) {
    status.add_generation_ids(generation.id);
  }
  for (const AdminKey& key : keys.admin_keys) {
    status.add_admin_key_ids(get_admin_key_id(key));
  }
  return status;
}

bool RetiredKeyFilter::update_keys(const std::shared_ptr<const DirectoryKeys>& loaded_keys,
                                   const recovery::ClusterView& view) {
  reported_keys_.resize(view.get_replica_count());
  // The runtime directory may be a copy of another replica's.
  reported_keys_[view.own_index].Clear();
  for (const std::uint32_t index : recovery::list_indexes(view.get_reachable_replicas())) {
    const recovery::KeyStatus& status = view.statuses[index]->store().keys();
    if (index != view.own_index && is_valid_report(status, view.network_id)) {
      reported_keys_[index] = status;
      reported_keys_[index].clear_newer_reports();
      record_missing_admin_keys(reported_keys_[index], loaded_keys->admin_keys);
    }
  }
  ReportMap newer_reports;
  for (std::uint32_t index = 0; index < reported_keys_.size(); ++index) {
    if (reported_keys_[index].network_serial() > loaded_keys->network_serial) {
      newer_reports[index] = reported_keys_[index];
    }
  }
  const recovery::KeyStatus& newest = find_newest_report(reported_keys_, view);
  std::vector<AdminKey> admin_keys = select_admin_keys(loaded_keys->admin_keys, reported_keys_);
  if (loaded_keys == loaded_keys_ && has_same_keys(newest, newest_status_) &&
      std::ranges::equal(admin_keys, keys_.admin_keys, {}, get_admin_key_id, get_admin_key_id) &&
      has_same_reports(newer_reports, status_.newer_reports())) {
    return false;
  }
  loaded_keys_ = loaded_keys;
  newest_status_ = newest;
  keys_ = *loaded_keys;
  status_ = describe_keys(keys_);
  keys_.admin_keys = std::move(admin_keys);
  *status_.mutable_newer_reports() = std::move(newer_reports);
  if (newest.network_serial() <= keys_.network_serial) {
    return true;
  }
  const auto is_retired = [&](const KeyGeneration& generation) {
    return std::ranges::count(newest.generation_ids(), generation.id) == 0;
  };
  status_.set_is_outdated(true);
  status_.set_is_retired(is_retired(keys_.generations.front()) ||
                         std::ranges::count(status_.generation_ids(), newest.generation_ids(0)) ==
                             0);
  if (!status_.is_retired()) {
    std::erase_if(keys_.generations, is_retired);
  }
  return true;
}

}  // namespace cedarline::directory
