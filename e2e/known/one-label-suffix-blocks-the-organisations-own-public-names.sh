#!/bin/bash
# The log's suffix is "vpn", and the LAN's search domain is the organisation's, moraine.example. The public name hub1.vpn.moraine.example
# must still resolve. Control: another search domain. Also needs openssl.
. "$(dirname "$0")/lib.sh"
box hub lap; plug hub eth0 inet 198.51.100.10/24 198.51.100.1; serve hub
router r1 198.51.100.21/24 lan 10.0.0.1/24; plug lap eth0 lan 10.0.0.20/24 10.0.0.1; nameserver r1 198.51.100.10
control && s=other.example || s=${SEARCH:-moraine.example}; printf 'nameserver 10.0.0.1\nsearch %s\n' "$s" >resolv.conf
found hub 198.51.100.10:41820; sign set suffix vpn; enrol lap; sleep 2; warnings lap; answers lap www.example hub || die "other names do not resolve"
await 10 answers lap $(addr hub) hub || fault "no tunnel"
answers lap hub1.vpn.moraine.example hub && fine "it resolves"; fault "hub1.vpn.moraine.example does not resolve"
