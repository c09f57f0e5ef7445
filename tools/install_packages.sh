#!/bin/sh
# Installs the Debian packages that the given list names and that are not installed yet. The
# project runs its own instances of servers such as etcd, so their services are left off.
set -eu

missing_packages=
for package in $(grep -v '^#' "$1"); do
  if [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]; then
    missing_packages="$missing_packages $package"
  fi
done
[ -n "$missing_packages" ] || exit 0

echo "Installing:$missing_packages"
sudo=
[ "$(id -u)" -eq 0 ] || sudo=sudo
policy_file=/usr/sbin/policy-rc.d
if [ ! -e $policy_file ]; then
  trap '$sudo rm -f $policy_file' EXIT
  trap 'exit 1' HUP INT TERM
  # Status 101 forbids a package's scripts to start a service.
  printf '#!/bin/sh\nexit 101\n' | $sudo install /dev/stdin $policy_file
fi
$sudo apt-get update -qq
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends $missing_packages
if command -v systemctl > /dev/null; then
  dpkg-query --listfiles $missing_packages | sed -n 's|.*/systemd/system/\([^/@]*\.service\)$|\1|p' |
    grep -E '^(coturn|etcd|kamailio|prometheus)\.' | xargs --no-run-if-empty $sudo systemctl disable
fi
