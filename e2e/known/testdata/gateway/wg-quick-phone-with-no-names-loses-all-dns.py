#!/usr/bin/env python3
"""A phone runs the real wg-quick on settings made with --no-names, which 'keeps DNS out of the mesh'. Its carrier's name server is 10.11.12.13, which is no mesh address and no clinic's.
CONTROL=1 passes --own-subnets, which leaves the private blocks out."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    import lib
    hub, = hubs(1); east, mobile = Site('192.168.1'), Site('100.70.0'); gw, = admit('east', Device('gw', east, 2, True)); sh('ip addr add 10.11.12.13 dev lo', mobile.ns)
    s = within(mobile.ns, lambda: socket.socket(type=socket.SOCK_DGRAM)); s.bind(('10.11.12.13', 53)); bg(lib._resolver, s); ph = Host('phone', mobile, 60); need(ph.resolve('example.org', '10.11.12.13'), 'no DNS at first')
    change('phone', 'add', 'phone', '--via', 'gw'); level(gw); open('wgq.conf', 'w').write(gw.q('phone', 'show', 'phone.phone', '--text', '--no-names', *['--own-subnets'] * CONTROL))
    ph.sh(f'wg-quick up {DIR}/wgq.conf >{DIR}/wgq.log 2>&1'); need(Flow(ph, gw.addr).works(40), 'no tunnel'); got = ph.resolve('example.org', '10.11.12.13')
    return not got, f'with the tunnel up, example.org resolves to {got}'
run(story)
