#!/bin/bash
# access.md: "A transfer that is cut off ends in a reset, even if the daemon is killed". A laptop waits to read from a userspace daemon, which is killed
# and started again. Once the tunnel is back, the laptop loses every segment of that connection for 35 s. Control: for 3 s.
. "$(dirname "$(realpath "$0")")/lib.sh"
box gw srv lap; n=10; for m in gw srv lap; do plug $m eth0 inet 198.51.100.$((n++))/24 198.51.100.1; done
found gw 198.51.100.10:41820; enrol lap clinic; serve srv; options="--userspace --expose tcp/104=127.0.0.1:104"
q srv join invitation --name srv >srv.request 2>/dev/null || die join; sign add srv.request --network clinic; up srv $options
await 30 leased srv && A=$(addr srv) && await 20 answers lap $A srv || die "no tunnel"
bg lap python3 -uc "
import socket as S
s = S.create_connection(('$A', 104), source_address=('', 20000)); s.send(b'GET'); print('waiting')
try: s.recv(1)
finally: open('ended', 'w')"
await 10 grep -q waiting lap.out || die "no reader"; sleep 3; down srv -KILL
x lap nft 'table ip loss { chain in { type filter hook input priority 0; tcp dport 20000 counter drop; }; }' || die nft
lost() { x lap nft list table ip loss | grep -q 'packets [1-9]'; }
up srv $options; await 25 lost || die "no reset was sent"; if control; then sleep 3; else sleep 35; fi
x lap nft delete table ip loss; await 10 answers lap $A srv || die "no new connection"
await 20 test -e ended && fine "the reader was reset"; fault "the reader still waits, and a new connection works"
