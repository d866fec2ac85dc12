#!/bin/bash
# Where can the mesh's routes live? For each placement, and each thing that another program does, this prints
# where a member's packet then goes, and whether the LAN is still reached directly. It needs root and
# iproute2, runs in network namespaces of its own, and repairs nothing, as when no qmesh process runs.
placements=(
	"main:ip route add 10.52.0.0/14 dev mesh metric 1048576"
	"rule 30:ip route add 10.52.0.0/14 dev mesh table 115; ip rule add priority 30 lookup 115"
	"rule 1:ip route add 10.52.0.0/14 dev mesh table 115; ip rule add priority 1 lookup 115"
	"rule 0:ip route add 10.52.0.0/14 dev mesh table 115; ip rule add priority 0 lookup 115"
	"local:ip rule add priority 30 lookup 115; ip route add 10.52.0.0/14 dev mesh table local"
)
moves=(
	"DHCP /32:ip route add 10.52.0.2/32 via 192.0.2.1"
	"rule 5270:ip rule add priority 5270 lookup 52"
	"rule 10:ip rule add priority 10 lookup 52"
	"wg-quick:ip rule add not fwmark 51820 lookup 52; ip rule add lookup main suppress_prefixlength 0"
)
for placement in "${placements[@]}"; do
	for move in "${moves[@]}"; do
		printf '%-8s %-10s ' "${placement%%:*}" "${move%%:*}"
		unshare --net sh -ec "
			for link in lan mesh vpn; do ip tuntap add \$link mode tun; ip link set \$link up; done
			ip addr add 192.0.2.2/24 dev lan; ip route add default dev vpn table 52
			${placement#*:}; ${move#*:}
			way() { ip route get \$1 | grep -o 'dev [a-z]*'; }
			echo member: \$(way 10.52.0.2), printer: \$(way 192.0.2.9)"
	done
done
