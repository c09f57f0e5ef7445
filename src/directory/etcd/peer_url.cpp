#include "directory/etcd/peer_url.hpp"

#include <cstdio>

#include "directory/rpc/tls_files.hpp"

namespace cedarline::directory::etcd {

std::string get_peer_socket_name(const recovery::MemberAddress& address) {
  return rpc::get_replica_name(address.replica_index) + ":" + std::to_string(address.slot);
}

std::string format_peer_url(const recovery::MemberAddress& address) {
  return "unixs://" + get_peer_socket_name(address);
}

recovery::MemberAddress parse_peer_url(const std::string& url) {
  recovery::MemberAddress address;
  if (std::sscanf(url.c_str(), "unixs://replica-%1u:%1u", &address.replica_index, &address.slot) !=
      2) {
    throw std::runtime_error("unexpected etcd peer URL " + url);
  }
  return address;
}

}  // namespace cedarline::directory::etcd
