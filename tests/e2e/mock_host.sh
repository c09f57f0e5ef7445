# Replaces the commands of docs/operations.md that need other machines or root. A host is a loopback
# address and the directory $HOSTS_DIRECTORY/ADDRESS, which stands for its root file system.

make() { mkdir -p build && ln -s "$PACKAGE_DIRECTORY" build/package; }

# Shortens the waits of a key rotation to one role report and one renewal of a supernode.
sleep() { command sleep "${1/%1m/10}"; }

relocate_text() {
  sed -E "s#/(etc|var/lib|usr/bin)/cedarline#$host_root&#g; s#(127\.0\.0\.1|0\.0\.0\.0):#$host_ip:#g"
}

ssh() (
  [ "$1" != -n ] || shift
  host_ip=${1#root@}
  host_root=$HOSTS_DIRECTORY/$host_ip
  PATH=$host_root/usr/bin:$PATH
  mkdir -p "$host_root" && cd "$host_root" && eval "$(relocate_text <<< "${*:2}")"
)

apt-get() { [[ $1 = update || $1 = upgrade ]] || { dpkg-deb --extract "$3" . && mkdir -p var/lib/cedarline; }; }

# These drop the arguments that name the user.
runuser() { "${@:4}"; }
install() { command install "${@:1:2}" "${@:5}"; }

# Runs the unit's ExecStart with its EnvironmentFile.
start_unit() {
  local unit environment_file
  unit=$(sed -z 's/\\\n//g' "usr/lib/systemd/system/$1.service" | relocate_text)
  environment_file=$(sed -n 's/^EnvironmentFile=//p' <<< "$unit")
  eval "$(relocate_text < "${environment_file:-/dev/null}")"
  eval "exec $(sed -n 's/^ExecStart=//p' <<< "$unit")" < /dev/null &>> "$1.log" &
  echo $! > "$1.pid"
}

stop_unit() {
  local pid
  pid=$(< "$1.pid")
  kill "$pid" || return
  while [ -e "/proc/$pid/cwd" ]; do sleep 0.05; done
}

systemctl() {
  case $1 in
    mask) ;;
    enable | start) start_unit "${@: -1}" ;;
    stop) stop_unit "$2" ;;
    reload) kill -HUP "$(< "$2.pid")" ;;
    restart) stop_unit "$2" && start_unit "$2" ;;
    reboot) start_unit cedarline-directory && touch rebooted && return 255 ;;
    *) return 1 ;;
  esac
}
