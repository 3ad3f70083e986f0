# shellcheck shell=bash
# Sourced first by each script. Restarts it in private namespaces, with etcd and a controller.
# A failed command exits 2. The script sets host_indexes before it calls add_hosts.
# shellcheck disable=SC2154,SC2164
[ "$1" = --isolated ] || exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$0" --isolated
PATH=$(realpath "${OVERLAY_BIN_DIRECTORY:-build/bin}"):$PATH
work_directory=$(mktemp -d) || exit 2
# A daemon may create a file meanwhile, which must not change the script's exit status.
trap 'rm -rf "$work_directory" || rm -rf "$work_directory" || true' EXIT
set -E
trap 'echo "setup failed at line $LINENO: $BASH_COMMAND"; exit 2' ERR
cd "$work_directory"
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
export OVERLAY_CONTROLLER=192.0.2.250:7400 OVERLAY_CREDENTIALS=$PWD/credentials/operator
ip link set lo up
ip link add switch mtu 1600 up type bridge
ip address add 192.0.2.250/24 dev switch
overlayctl credentials credentials --host h1 --host h2 --host h3 >/dev/null
etcd --data-dir etcd &>etcd.log &
overlay-controller --listen "$OVERLAY_CONTROLLER" --credentials credentials/controller &>controller.log &

wait_until() { for _ in {1..100}; do "$@" &>/dev/null && return; sleep 0.2; done; return 1; }
create_host() { # HOST_INDEX
    ip netns add "h$1"
    ip link add "h$1" mtu 1600 master switch up type veth peer name eth0 mtu 1600 netns "h$1"
    ip -n "h$1" address add "192.0.2.$1/24" dev eth0
    ip -n "h$1" link set eth0 up
    ip -n "h$1" link set lo up
}
create_bridge() { # HOST_INDEX VNI VXLAN_OPTION...
    ip netns exec "h$1" sysctl -qw net.ipv6.conf.default.disable_ipv6=1
    ip -n "h$1" link add "br$2" up type bridge mcast_snooping 0
    ip -n "h$1" link add "vxlan$2" master "br$2" up type vxlan id "$2" dev eth0 "${@:3}" 2>/dev/null
    for peer_index in $host_indexes; do
        [ "$peer_index" = "$1" ] || bridge -n "h$1" fdb append 00:00:00:00:00:00 dev "vxlan$2" dst "192.0.2.$peer_index"
    done
}
create_guest() { # GUEST_INDEX HOST_INDEX VNI [PORT_MAC]
    ip netns add "vm$1"
    ip netns exec "vm$1" sysctl -qw net.ipv6.conf.default.disable_ipv6=1
    ip -n "h$2" link add "tap$1" address "${4:-fe:16:3e:00:00:0$1}" master "br$3" up type veth \
        peer name eth0 address "fa:16:3e:00:00:0$1" netns "vm$1"
    ip -n "vm$1" address add "10.0.0.$1/24" dev eth0
    ip -n "vm$1" link set eth0 up
}
add_vm() { # GUEST_INDEX HOST_INDEX NETWORK OPTION...
    overlayctl vm add "vm$1" --host "h$2" --network "$3" --mac "fa:16:3e:00:00:0$1" --port adopted "${@:4}"
}
add_hosts() {
    wait_until overlayctl --timeout 1 status
    for host_index in $host_indexes; do
        create_host "$host_index"
        overlayctl host add "h$host_index" --address "192.0.2.$host_index" --unmanaged >/dev/null
    done
}
start_overlayd() { # HOST_INDEX
    mkdir -p "state$1" "run$1"
    printf '%s\n' "name = 'h$1'" "address = '192.0.2.$1'" "state_directory = 'state$1'" "runtime_directory = 'run$1'" \
        "control_key_file = 'credentials/control.key'" "uplink.vxlan_receive_port = 14789" "[controller]" \
        "endpoints = ['$OVERLAY_CONTROLLER']" "ca_file = 'credentials/ca.pem'" \
        "certificate_file = 'credentials/hosts/h$1/certificate.pem'" "key_file = 'credentials/hosts/h$1/key.pem'" >"h$1.toml"
    ip netns exec "h$1" overlayd --config "$PWD/h$1.toml" &>"h$1.log" &
    wait_until grep -q 'live with' "h$1.log"
}
take_over() { ip netns exec "h$1" overlay-adopt take-over --host "h$1" --runtime-directory "$PWD/run$1" "${@:2}"; }
ping_guest() { ip netns exec "vm$1" ping -q -c 1 -w 3 "10.0.0.$2" >/dev/null; }
