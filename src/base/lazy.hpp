#pragma once

#include <memory>
#include <vector>

namespace cedarline {

/// A value that takes one pointer, and no heap, until it is modified. It is for state that most
/// peers of a simulation leave at its default.
template <typename Value>
class Lazy {
 public:
  const Value& operator*() const { return value_ ? *value_ : get_default_value(); }
  const Value* operator->() const { return &**this; }
  bool is_allocated() const { return value_ != nullptr; }

  /// The reference is valid until the next reset.
  Value& get_mutable() {
    if (!value_) {
      value_ = std::make_unique<Value>();
    }
    return *value_;
  }

  void reset() { value_.reset(); }

  void reset_if_empty() {
    if (value_ && value_->empty()) {
      reset();
    }
  }

  /// Erases the matching elements of a vector, and returns their count.
  std::size_t erase_if(const auto& predicate) {
    const std::size_t erased_count = value_ ? std::erase_if(*value_, predicate) : 0;
    reset_if_empty();
    return erased_count;
  }

 private:
  static const Value& get_default_value() {
    static const Value default_value{};
    return default_value;
  }

  std::unique_ptr<Value> value_;
};

}  // namespace cedarline
