#!/bin/bash
# A spare gateway's daemon runs and waits to be added. A range is added, and the spare joins again with a new invitation.
# Its subnet's packets for that range must not go to the provider in the clear. Control: the daemon is restarted after the join.
. "$(dirname "$(realpath "$0")")/lib.sh"
box gw spare pc; plug gw eth0 inet 198.51.100.10/24 198.51.100.1; plug spare eth0 inet 198.51.100.11/24 198.51.100.1
switch wire; plug spare eth1 wire 192.168.1.1/24; forwards spare; plug pc eth0 wire 192.168.1.9/24 192.168.1.1
guards() { x spare nft list set ip qmesh fenced | grep -q "$1"; }
found gw 198.51.100.10:41820; q spare join invitation --name spare >/dev/null 2>&1 || die join; up spare; await 20 guards elements || die "no fence"
sign set range 100.80.0.0/24 --network clinic; q gw invite >fresh 2>/dev/null
q spare join fresh --name spare >/dev/null 2>joined || die "join: $(cat joined)"; cat joined
control && { down spare; up spare; }; await 15 guards 100.80.0.0
tap isp eth0; x pc bash -c 'echo PATIENT-RECORD >/dev/udp/100.80.0.2/104; echo PATIENT-RECORD >/dev/udp/198.51.100.1/9'
await 10 grep -q ':9$' isp.tap || die "the spare forwards nothing"
grep 100.80.0.2 isp.tap && fault "the provider got it in the clear"; fine "the provider got nothing"
