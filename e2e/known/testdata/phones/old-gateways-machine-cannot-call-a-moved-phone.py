#!/usr/bin/env python3
"""CHANGELOG.md: upgrade one device at a time, while the mesh runs.

What happens: a phone has moved to clinic-b and keeps its gateway at clinic-a, which is upgraded. Clinic-a's second gateway still runs 9ee9c0cb, and routes numbers that clinic-b routes too.
Its scanner may call the phone by rule, and cannot. In the control the second gateway is upgraded too. With 9ee9c0cb everywhere the call works.

Cause: the old gateway gives the scanner its plain source, by the home of the phone's gateway. That gateway now reads it as clinic-b's (158be5fd)."""
from lib import *
SEVENTH = os.environ['QMESH_9EE9C0CB']
def story():
    need(os.path.exists(SEVENTH), 'no binary of 9ee9c0cb'); hub, = hubs(1); A, B, C = Site('192.168.1'), Site('192.168.5'), Site('192.168.5')
    ga, g2 = admit('clinic-a', Device('gw-a', A, 2, True), Device('gw-a2', C, 2, True, bin=None if CONTROL else SEVENTH)); gb, = admit('clinic-b', Device('gw-b', B, 2, True)); box = scanner('box', C); scanner('box-b', B)
    for g in g2, gb: change('route', 'add', g.name, '192.168.5.0/24')
    change('rules', 'add', 'clinic-b', 'any -> any any', 'any -> 192.168.5.0/24 any', 'network:clinic-a,192.168.5.50 -> any any'); level(ga, gb, g2)
    p = phone('phone', ga, A, 30); change('edit', 'phone', '--join', 'clinic-b', '--leave', 'clinic-a'); level(ga, gb, g2)
    need(until(lambda: p.reaches(gb.addr), 30), 'the phone has no tunnel'); ok = until(lambda: box.reaches(p.addr), 15)
    return not ok, f'the scanner {"reaches" if ok else "cannot reach"} the phone'
run(story)
