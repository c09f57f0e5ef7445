#include "directory/replica/account_file.hpp"

#include <fcntl.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <future>

#include <fmt/format.h>

#include "crypto/user_name.hpp"

namespace cedarline::directory {
namespace {

constexpr std::size_t lines_per_task = 4096;

}  // namespace

AccountFile::AccountFile(std::filesystem::path path, overlay::NetworkConfig network,
                         bool drops_unknown_users, std::ostream& problems)
    : path_(std::move(path)), network_(std::move(network)) {
  index_lines();
  const std::size_t bad_line_count = collect_users(problems);
  const std::size_t unknown_user_count =
      check_lines(std::bind_front(&AccountFile::describe_unknown_users, this), problems);
  if (bad_line_count > 0) {
    throw InputError(
        fmt::format("{}: nothing was imported; bad lines: {}", path_.string(), bad_line_count));
  }
  if (unknown_user_count > 0 && !drops_unknown_users) {
    throw InputError(
        fmt::format("{}: nothing was imported; list entries without an account: {}. "
                    "--drop-unknown-users imports the rest",
                    path_.string(), unknown_user_count));
  }
}

void AccountFile::index_lines() {
  if (!std::filesystem::is_regular_file(path_)) {
    throw InputError(path_.string() + ": not a regular file");
  }
  file_ = runtime::Descriptor(open(path_.c_str(), O_RDONLY | O_CLOEXEC));
  std::ifstream input(path_, std::ios::binary);
  if (!file_.is_open() || !input) {
    runtime::throw_system_error(path_.string());
  }
  std::string buffer(account_line_size_max + 1, '\0');
  for (Line line{.number = 1}; !input.eof(); ++line.number) {
    input.getline(buffer.data(), std::ssize(buffer));
    if (input.bad()) {
      throw InputError(fmt::format("{}:{}: the line is unreadable", path_.string(), line.number));
    }
    if (line.number == 1 && (buffer.starts_with("\xff\xfe") || buffer.starts_with("\xfe\xff"))) {
      throw InputError(path_.string() + ": the encoding is UTF-16; save the file as UTF-8");
    }
    std::int64_t consumed_size = input.gcount();
    line.size = consumed_size - (input.eof() ? 0 : 1);
    if (input.fail() && !input.eof()) {
      input.clear();
      consumed_size += input.ignore(std::numeric_limits<std::streamsize>::max(), '\n').gcount();
      line.size = account_line_size_max + 1;
    }
    if (buffer.find_first_not_of(" \t\r") < line.size) {
      lines_.push_back(line);
    }
    line.offset += consumed_size;
  }
  if (lines_.empty()) {
    throw InputError(path_.string() + ": the file has no account");
  }
}

AccountLine AccountFile::read_line(std::size_t index) const {
  const Line& line = lines_[index];
  if (line.size > account_line_size_max) {
    throw InputError(fmt::format("the line is longer than {} bytes", account_line_size_max));
  }
  std::string text(line.size, '\0');
  if (pread(file_.get(), text.data(), text.size(), line.offset) != std::ssize(text)) {
    runtime::throw_system_error(path_.string());
  }
  return parse_account_line(text);
}

std::size_t AccountFile::check_lines(const LineCheck& check_line, std::ostream& problems) const {
  const auto check_range = [&](std::size_t first_index) {
    std::vector<std::string> messages;
    const std::size_t end_index = std::min(first_index + lines_per_task, lines_.size());
    for (std::size_t index = first_index; index < end_index; ++index) {
      for (const std::string& problem : check_line(index)) {
        messages.push_back(
            fmt::format("{}:{}: {}\n", path_.string(), lines_[index].number, problem));
      }
    }
    return messages;
  };
  const std::size_t thread_count = std::max(1U, std::thread::hardware_concurrency());
  std::deque<std::future<std::vector<std::string>>> tasks;
  std::size_t problem_count = 0;
  for (std::size_t index = 0; index < lines_.size() || !tasks.empty(); tasks.pop_front()) {
    for (; index < lines_.size() && tasks.size() < thread_count; index += lines_per_task) {
      tasks.push_back(std::async(std::launch::async, check_range, index));
    }
    for (const std::string& message : tasks.front().get()) {
      problems << message;
      ++problem_count;
    }
  }
  return problem_count;
}

std::size_t AccountFile::collect_users(std::ostream& problems) {
  // The user of a bad line stays 0.
  std::vector<std::pair<UserId, std::size_t>> users(lines_.size());
  std::size_t problem_count = check_lines(
      [&](std::size_t index) -> std::vector<std::string> {
        try {
          users[index] = {crypto::derive_user_id(read_line(index).account.name), index};
          return {};
        } catch (const InputError& error) {
          return {error.what()};
        }
      },
      problems);
  std::ranges::sort(users);
  users_.reserve(users.size());
  std::size_t first_index = 0;
  for (const auto& [user, index] : users) {
    if (users_.empty() || users_.back() != user) {
      users_.push_back(user);
      first_index = index;
    } else if (user != UserId{}) {
      problems << fmt::format("{}:{}: line {} has the same user id (\"{}\")\n", path_.string(),
                              lines_[index].number, lines_[first_index].number,
                              read_line(first_index).account.name);
      ++problem_count;
    }
  }
  return problem_count;
}

std::vector<std::string> AccountFile::describe_unknown_users(std::size_t index) const try {
  const AccountLine line = read_line(index);
  std::vector<std::string> problems;
  for (const auto& [key, names] :
       {std::pair("contacts", &line.contacts), std::pair("blocked", &line.blocked)}) {
    for (const std::string& name : *names) {
      if (!std::ranges::binary_search(users_, crypto::derive_user_id(name))) {
        problems.push_back(fmt::format("{}: no valid line has the user \"{}\"", key, name));
      }
    }
  }
  return problems;
} catch (const InputError&) {
  return {};  // collect_users has reported it.
}

// A stored id without an account would make whoever registers that name a contact.
std::vector<UserId> AccountFile::select_known_users(const std::vector<std::string>& names) const {
  std::vector<UserId> users(names.size());
  std::ranges::transform(names, users.begin(), crypto::derive_user_id);
  std::erase_if(users, [&](UserId user) { return !std::ranges::binary_search(users_, user); });
  return users;
}

ImportedAccount AccountFile::read_account(std::uint64_t index) const {
  AccountLine line = read_line(index);
  ImportedAccount account = std::move(line.account);
  account.contacts = select_known_users(line.contacts);
  account.blocked = select_known_users(line.blocked);
  if (!line.password.empty()) {
    account.password_salt = network_.password_salt;
    account.password_verifier =
        derive_password_verifier(crypto::get_sodium_suite(), account.name, line.password,
                                 network_.password_cost, account.password_salt);
  }
  return account;
}

}  // namespace cedarline::directory
