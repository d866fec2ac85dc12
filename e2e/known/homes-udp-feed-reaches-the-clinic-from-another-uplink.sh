#!/bin/bash
# A home's machine subscribes to a UDP feed on a laptop, on a LAN with a routed subnet's numbers. The laptop moves to a LAN that does not clash.
# The feed must not go to the clinic's machine with that address. Control: the laptop reconnects to the home's LAN.
. "$(dirname "$(realpath "$0")")/lib.sh"
box gw lap pbx tv; plug gw eth0 inet 198.51.100.10/24 198.51.100.1; switch wire; plug gw eth1 wire 192.168.1.1/24; forwards gw
plug pbx eth0 wire 192.168.1.50/24 192.168.1.1; serve pbx; router home 198.51.100.21/24 wifi 192.168.1.1/24; router cafe 198.51.100.22/24 other 172.20.0.1/24
plug lap eth0 wifi 192.168.1.77/24 192.168.1.1; plug tv eth0 wifi 192.168.1.50/24 192.168.1.1

found gw 198.51.100.10:41820; enrol lap clinic; sign route add gw 192.168.1.0/24; await 25 answers lap 192.168.1.50 pbx || die "no PBX"
clashes() { warnings lap | grep -q 'has not proved itself'; }; await 20 clashes || die "no clash"; tap pbx eth0 FOR-THE-TV
bg lap python3 -uc "
import socket as S, time
s = S.socket(2, 2); s.bind(('', 5004)); open('bound', 'w'); a = s.recvfrom(99)[1]; print('subscribed')
while True:
  try: s.sendto(b'FOR-THE-TV', a)
  except OSError: pass
  time.sleep(.2)"
await 10 test -e bound || die "no feed"
x tv python3 -c "
import socket as S
s = S.socket(2, 2); s.bind(('', 5004)); s.sendto(b'subscribe', ('192.168.1.77', 5004))"; await 10 grep -q subscribed lap.out || die "no subscription"
sleep 2; [ -s pbx.tap ] && fault "the clinic's machine got the feed even before the trigger"
if control; then move lap eth0 wifi 192.168.1.77/24 192.168.1.1; else move lap eth0 other 172.20.0.7/24 172.20.0.1; fi
await 30 answers lap 192.168.1.50 pbx || die "no tunnel after the move"
await 8 test -s pbx.tap && fault "the clinic's machine got the feed for the home's: $(head -1 pbx.tap)"; fine "the clinic's machine got nothing"
