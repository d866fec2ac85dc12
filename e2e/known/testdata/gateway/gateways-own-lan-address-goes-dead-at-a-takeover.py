#!/usr/bin/env python3
"""A phone and a far laptop use a service on the gateway by its own LAN address, which lies in the routed subnet. After the manual's drill both machines are healthy and ready,
but those connections hang with no reset, and no new one opens. CONTROL=1 leaves out the drill."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hubs(1); east = Site('192.168.1'); gw, spare = pair(east); sc, ph = scanner('scanner', east), phone('phone', gw, east, 60); far, = admit('east', Device('far', Site('192.168.7'), 9))
    if os.environ.get('ROUTER', '1') == '1': sh(f'ip route add {MESH} via 192.168.1.2', east.ns)  # so that every machine of the LAN has a route back
    ways = [(h, a) for h in (ph, far) for a in (gw.ip, unique(gw, gw.ip))]; level(gw, spare); open_ = [need(until(lambda: h.dial(a), 30), f'{h} never reached {a}') for h, a in ways]; sleep(3)
    if not CONTROL: drill(gw, spare)
    sleep(10); need(ph.reaches(sc.ip, limit=10) and far.reaches(sc.ip, limit=10), 'the scanner is out of reach')
    old, new = each(lambda s: talks(s, 20), open_), each(lambda w: w[0].reaches(w[1], limit=10), ways); say(far.q('why', gw.ip + ':104', must=False).stdout)
    return old != ['ok'] * 4 or not all(new), f'open connections: {old}; new ones work: {new}'
run(story)
