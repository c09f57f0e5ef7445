#!/bin/bash
# As root on Debian 12: runs `make test` in a Debian 13 root, and then moves a running directory
# into that root, one replica at a time. The argument is the root's directory, which is reused.
# MAKEFLAGS passes variables to make, such as JOBS=24.
set -euo pipefail
cd "$(dirname "$0")/.."
root_directory=$(realpath --canonicalize-missing "${1:-build/debian-13}")

if [ "${CEDARLINE_HAS_MOUNT_NAMESPACE:-}" != 1 ]; then
  CEDARLINE_HAS_MOUNT_NAMESPACE=1 exec unshare --mount "$PWD/tools/test_debian_13.sh" "$root_directory"
fi

make all test-packages
tools/install_packages.sh <(printf '%s\n' debootstrap rsync)
if [ ! -x "$root_directory/usr/bin/make" ]; then
  debootstrap --variant=minbase --include=make trixie "$root_directory"
fi

# The checkout has the same path inside, so one command line runs either build.
mkdir -p "$root_directory$PWD"
rsync --archive --checksum --no-times --delete --exclude /build ./ "$root_directory$PWD/"
# pivot_root needs a mount point.
mount --bind "$root_directory" "$root_directory"
for directory in /dev /proc /sys /tmp; do
  mount --rbind $directory "$root_directory$directory"
done

status=0
# Some tests create user namespaces, which Linux forbids under chroot.
unshare --mount env --ignore-environment PATH=/usr/sbin:/usr/bin HOME=/root LANG=C.UTF-8 \
  MAKEFLAGS="${MAKEFLAGS:-}" \
  sh -ec 'cd "$1" && pivot_root . mnt && umount --lazy /mnt && exec make --directory "$2" test' \
  sh "$root_directory" "$PWD" || status=$?
CEDARLINE_DEBIAN_13_ROOT=$root_directory /usr/bin/python3 -m pytest tests/e2e/check_host_upgrade.py
exit $status
