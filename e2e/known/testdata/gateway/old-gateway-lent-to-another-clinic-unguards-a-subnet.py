#!/usr/bin/env python3
"""Another clinic once routed the same numbers. While a laptop is off, its gateway moves to another network, and hands its subnet to another gateway there. Last, the old gateway joins the other clinic and leaves it again.
Nobody released the subnet, so the laptop must not send there in the clear. CONTROL=1 gives the other clinic other numbers."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hubs(1); east, west, home = Site('192.168.1'), Site('192.168.7' if CONTROL else '192.168.1'), Site('172.20.0'); gw, heir, laptop = admit('east', Device('gw', east, 2, True), Device('heir', east, 3, True), Device('laptop', home, 9)); sc = scanner('scanner', east)
    admit('west', Device('wgw', west, 2, True)); change('route', 'add', 'wgw', west.net + '.0/24'); change('route', 'remove', 'wgw', west.net + '.0/24')
    change('route', 'add', 'gw', '192.168.1.0/24'); level(laptop); need(until(lambda: laptop.reaches(sc.ip), 30), 'the scanner never answered'); sleep(2); laptop.kill(signal.SIGTERM)
    change('edit', 'gw', 'heir', '--leave', 'east', '--join', 'imaging'); sleep(3); change('route', 'add', 'heir', '192.168.1.0/24'); sleep(2); change('edit', 'gw', '--join', 'west'); change('edit', 'gw', '--leave', 'west')
    laptop.start().arrive(); level(laptop); sleep(4); a = home.leaks(); Flow(laptop, sc.ip); sleep(3); n = home.leaks() - a
    return n > 0, f'{n} packets left in the clear'
run(story)
