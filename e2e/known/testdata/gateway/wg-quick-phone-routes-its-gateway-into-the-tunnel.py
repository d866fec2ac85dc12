#!/usr/bin/env python3
"""A clinic's Wi-Fi is 192.168.2.0/24, and its router joins it to the gateway's LAN, 192.168.1.0/24. A phone runs the real wg-quick on the file from 'phone show --text'.
With the uplink down it should still reach its gateway. CONTROL=1 passes --own-subnets, which leaves the private blocks out."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub, = hubs(1); east, wifi = Site('192.168.1'), Switch('192.168.2'); gw, = admit('east', Device('gw', east, 2, True)); change('route', 'add', 'gw', '192.168.1.0/24')
    sh(f'ip link add wifi type veth peer name up0 netns {wifi.ns}; ip link set wifi up; ip addr add 192.168.2.1/24 dev wifi', east.ns); sh('ip link set dev up0 master lan up', wifi.ns)
    ph = Host('phone', wifi, 60); ph.sh('ip route add default via 192.168.2.1'); need(ph.reaches(gw.ip), 'the Wi-Fi does not lead to the LAN')
    change('phone', 'add', 'phone', '--via', 'gw'); level(gw); config = gw.q('phone', 'show', 'phone.phone', '--text', '--no-names', *['--own-subnets'] * CONTROL); say(re.findall('(?:AllowedIPs|Endpoint).*', config))
    open('wgq.conf', 'w').write(config); east.uplink(False); ph.sh(f'wg-quick up {DIR}/wgq.conf >{DIR}/wgq.log 2>&1')
    ok = Flow(ph, gw.addr).works(40); return not ok, f"with no uplink the phone {'reaches' if ok else 'does not reach'} its gateway; its route there: {ph.sh('ip route get ' + gw.ip).splitlines()[0]}"
run(story)
