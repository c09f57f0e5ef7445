#!/bin/sh
# Installs the Debian packages that the given list names and that are not installed yet.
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
$sudo apt-get update -qq
$sudo env DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes --no-install-recommends $missing_packages
