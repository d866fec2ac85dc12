#!/usr/bin/env python3
"""While another site has no uplink, both machines of a pair are replaced, one after the other. That site's open connection to the scanner is reset when it returns, though the pair has kept it.
CONTROL=1 leaves the uplink up."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hubs(1); east, hq = Site('192.168.1'), Site('192.168.7'); P = list(pair(east)); sc = scanner('scanner', east); far, = admit('east', Device('far', hq, 9)); c = need(until(lambda: far.dial(sc.ip), 30), 'no connection'); need(talks(c) == 'ok', 'no echo'); sleep(2); hq.uplink(CONTROL)
    for i in 5, 6:
        old, new = P.pop(0), Device(f'box{i}', east, i, True).join().start(); change('add', new.request, '--replace', old.name); P.append(new.arrive().failover()); old.power(False); ready(*P); sleep(3)
    hq.uplink(True); level(far, limit=90); need(until(lambda: far.reaches(sc.ip), 30), 'the scanner is out of reach'); r = talks(c, 10)
    return r != 'ok', 'the open connection: ' + r
run(story)
