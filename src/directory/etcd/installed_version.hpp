#pragma once

namespace cedarline::directory::etcd {

// A replica reads the files of etcd 3.4 and relies on its flags: with the same ones, 3.5 listens to
// its peers without TLS. Each function throws InputError if a program in PATH reports a version
// that is not supported.

/// Checks etcd and etcdctl. A program that fails is reported when it is used.
void check_installed_versions();

/// Precedes each start of etcd, which may have been upgraded meanwhile. Throws std::runtime_error
/// if it reports no version.
void check_server_version();

}  // namespace cedarline::directory::etcd
