#pragma once

#include <map>
#include <optional>
#include <vector>

#include "harness/checker/model/analyzer.hpp"

namespace cedarline::harness::checker {

/// An acknowledged account or contact-list change is never lost.
///
/// A password, a display name and each membership of a list is a register. A read must return a
/// value that a linearizable register could hold, where a write with an unknown outcome may take
/// effect at any later time and a refused write never does.
class Durability : public Analyzer {
 public:
  using Analyzer::Analyzer;

  void handle_record(const Device& device, const record::CommandSent& command);
  void handle_record(const Device& device, const record::ListDifference& difference);
  void handle_record(const Device& device, const record::CommandReplied& reply);
  void handle_record(const Device& device, const record::SignedIn& signed_in);
  void handle_record(const Device& device, const record::SignInRefused& refusal);
  void handle_record(const Device& device, const record::Stopped& stopped);
  void add_findings(Findings& findings);

 private:
  enum class Field : std::uint8_t { password, display_name, contact, block };
  /// For the lists, the second member is the listed user.
  using Key = std::pair<Field, UserIndex>;
  /// A ValueToken, 0 or 1 for a membership, or no_account.
  using Value = std::int64_t;

  struct Write {
    Value value = 0;
    const Device* device = nullptr;
    std::uint32_t command_id = 0;
    Duration sent_at{};
    Duration acknowledged_at = infinite_future;
    bool is_read_back = false;
  };

  struct Register {
    Value initial_value = 0;
    /// In the order of sending, without the refused ones.
    std::vector<Write> writes;
  };

  struct Read {
    const Device& device;
    Duration sent_at{};
    Key key;
    Value value = 0;
    /// The read shows only that the register does not hold `value`.
    bool is_mismatch = false;
  };

  static Key get_key(const record::CommandSent& command);
  static std::string describe_value(Key key, Value value);
  Register& get_register(const Device& device, const record::CommandSent& command);
  Value get_initial_value(UserIndex user, Field field) const;
  void complete_write(const Device& device, const PendingCommand& pending,
                      std::optional<ErrorCode> error);
  void check_lists(const Device& device, const PendingCommand& pending);
  void check_account_read(const Read& read);
  void check_password(const Device& device, bool is_mismatch);
  void check_read(const Read& read, Register& target);
  /// Returns the last-sent write that was certainly acknowledged before `read` was sent.
  const Write* find_required_write(const Read& read, const Register& target,
                                   bool allows_clock_error) const;
  bool is_possible(const Read& read, const Register& target, bool allows_clock_error) const;

  absl::flat_hash_map<UserIndex, std::map<Key, Register>> registers_;
  absl::flat_hash_map<DeviceIndex, std::vector<record::ListDifference>> differences_;
  /// Users with a device on a lost host, whose last writes may be missing from the history.
  absl::flat_hash_set<UserIndex> incomplete_users_;
  std::uint64_t acknowledged_count_ = 0;
  PromiseResult result_{"durability"};
};

}  // namespace cedarline::harness::checker
