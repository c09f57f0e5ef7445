#!/bin/bash
# Follows docs/operations.md on eight minimal Debian containers, each with its own systemd, and then
# runs a call, a storm, a crash, a reboot and a removal. Run it as root, after `make package`. It needs
# the packages mmdebstrap and systemd-container. The containers' network reaches nothing outside.
set -euo pipefail
cd "$(dirname "$0")/.."

# The hierarchies in which systemd tracks processes. Each container needs a group of its own.
mapfile -t hierarchies < <(findmnt -no TARGET -t cgroup2; findmnt -no TARGET -O name=systemd)
cgroups=("${hierarchies[@]/%//cedarline-installation}")

if [[ $# == 0 ]]; then
  work_directory=$(mktemp --directory)
  mkdir "${cgroups[@]}"
  trap 'rm -rf "$work_directory"; find "${cgroups[@]}" -type d -delete' EXIT
  chmod 755 "$work_directory"
  image=$work_directory/image
  cp build/package/*.deb "$work_directory"
  mmdebstrap --quiet --variant=minbase --include=systemd-sysv,dbus --dpkgopt=force-unsafe-io \
    --customize-hook="mkdir \$1/packages && cp $work_directory/*.deb \$1/packages" \
    --customize-hook='chroot $1 sh -c "apt-get install -qq --download-only curl /packages/*.deb"' \
    --customize-hook='mv $1/var/cache/apt/archives/*.deb $1/packages' bookworm "$image"
  (cd "$image/packages" && dpkg-scanpackages . > Packages)
  echo 'deb [trusted=yes] file:/packages ./' > "$image/etc/apt/sources.list"
  # Every container, mount and link ends with these namespaces.
  unshare --net --pid --mount-proc --kill-child tools/check_installation.sh "$work_directory"
  exit
fi

export HOME=$1
declare -A container_pids

get_init_pid() {
  pgrep --parent "${container_pids[$1]}" --exact systemd
}

# Replaces `ssh [-n] root@HOST COMMAND`.
ssh() {
  [[ $1 != -n ]] || { ssh "${@:2}" < /dev/null; return; }
  env --ignore-environment PATH=/usr/sbin:/usr/bin DEBIAN_FRONTEND=noninteractive \
    nsenter --all --target "$(get_init_pid "${1#root@}")" bash -ec "cd /root; ${*:2}"
}

wait_until() {
  for _ in {1..120}; do
    "$@" &> /dev/null && return
    sleep 1
  done
  "$@"
}

create_host() {
  local host=$1 link=host${1##*.}
  mkdir -p ~/"$host"/{changes,work,root}
  mount --types overlay overlay ~/"$host/root" \
    --options "lowerdir=$HOME/image,upperdir=$HOME/$host/changes,workdir=$HOME/$host/work"
  touch ~/"$host/network"
  unshare --net="$HOME/$host/network" ip link set lo up
  ip link add "$link" up master bridge0 type veth peer eth0 netns "$HOME/$host/network"
  nsenter --net="$HOME/$host/network" sh -c "ip address add $host/24 dev eth0; ip link set eth0 up"
}

boot_host() {
  (
    for cgroup in "${cgroups[@]/%//$1}"; do
      mkdir -p "$cgroup" && echo $BASHPID > "$cgroup/cgroup.procs"
    done
    exec systemd-nspawn --quiet --boot --register=no --keep-unit --console=passive --resolv-conf=off \
      --machine "host${1##*.}" --directory ~/"$1/root" --network-namespace-path ~/"$1/network"
  ) &
  container_pids[$1]=$!
  wait_until ssh -n "root@$1" systemctl is-active multi-user.target
}

check_restart_after_crash() {
  ssh -n "root@$1" systemctl kill --signal KILL "$2"
  wait_until ssh -n "root@$1" "systemctl show $2 | grep -x NRestarts=1 && systemctl is-active $2"
}

# Runs a peer of the user $2 on the host $1. It repeats the command $3 until both peers have audio.
run_peer() {
  {
    printf '%s\n' "create_account $2" secret "sign_in $2" secret
    for _ in {1..30}; do
      printf '%s\n' "$3" get_status
      sleep 1
      [[ $(grep -lE 'sent, [1-9][0-9]* received' ~/*.log | wc -l) != 2 ]] || break
    done
  } | ssh "root@$1" cedarline peer --network /etc/cedarline/network.toml --state-dir "$2" > ~/"$2.log"
  grep -E --max-count 1 'sent, [1-9][0-9]* received' ~/"$2.log"
}

mount --types tmpfs tmpfs /run
ip link add bridge0 up type bridge
ip address add 192.0.2.254/24 dev bridge0
for host in 192.0.2.{1,2,3,4,5,6,11,12}; do
  create_host $host
  boot_host $host
done

# A container has no mirror to upgrade from, and its reboot ends it.
source <(sed -n '/^```sh/,/^```$/p' docs/operations.md |
  grep -v -e '^```' -e '^make package' -e '^patch_hosts ')

check_restart_after_crash 192.0.2.1 cedarline-directory
wait_until_serving 192.0.2.1
check_restart_after_crash 192.0.2.11 cedarline-supernode
ssh -n root@192.0.2.2 'systemctl reload cedarline-directory'
wait_until ssh -n root@192.0.2.2 'journalctl --unit cedarline-directory | grep config_reloaded'
kill "${container_pids[192.0.2.3]}" && wait "${container_pids[192.0.2.3]}"
boot_host 192.0.2.3
wait_until_serving 192.0.2.3

run_peer 192.0.2.11 bob answer &
run_peer 192.0.2.12 ann 'call bob'
wait $!
ssh -n root@192.0.2.11 'systemctl mask etcd && apt-get install -y cedarline'
ssh -n root@192.0.2.11 \
  runuser -u nobody -- cedarline storm /usr/share/cedarline/scenarios/demo.toml --out /tmp/storm
ssh -n root@192.0.2.12 apt-get install -y libcedarline-dev
ssh -n root@192.0.2.5 'apt-get purge -y cedarline-directory; test -d /var/lib/cedarline/replica/data
  ! systemctl is-active cedarline-directory'
echo "The installation works."
