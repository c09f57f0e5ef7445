// Preloaded into a process, this emulates the usual defaults of net.core.rmem_max and
// net.core.wmem_max, which a network namespace cannot lower.
#include <dlfcn.h>
#include <sys/socket.h>

#include <algorithm>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int setsockopt(int descriptor, int level, int name, const void* value,
                          socklen_t size) noexcept {
  static const auto next = reinterpret_cast<decltype(&setsockopt)>(dlsym(RTLD_NEXT, "setsockopt"));
  if (level != SOL_SOCKET || (name != SO_RCVBUF && name != SO_SNDBUF)) {
    return next(descriptor, level, name, value, size);
  }
  const int buffer_size = std::min(*static_cast<const int*>(value), 212'992);
  return next(descriptor, level, name, &buffer_size, sizeof(buffer_size));
}
