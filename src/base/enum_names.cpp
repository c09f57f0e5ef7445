#include "base/enum_names.hpp"

namespace cedarline {

std::string_view to_string(Presence value) { return get_enum_name(value); }
std::string_view to_string(Role value) { return get_enum_name(value); }
std::string_view to_string(ErrorCode value) { return get_enum_name(value); }
std::string_view to_string(CallEndReason value) { return get_enum_name(value); }
std::string_view to_string(CallFailureCause value) { return get_enum_name(value); }
std::string_view to_string(CallPolicy value) { return get_enum_name(value); }
std::string_view to_string(ContactState value) { return get_enum_name(value); }
std::string_view to_string(MissedCallReason value) { return get_enum_name(value); }

}  // namespace cedarline
