#!/usr/bin/env python3
"""Two clinics use 192.168.1.0/24. While a laptop at east is off, the admins rename its network, release its subnet, and have its gateway join west and leave it again.
The laptop must reach the printer on its own LAN, which no route claims any more. CONTROL=1 leaves the laptop on."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hubs(1); east, west = Site('192.168.1'), Site('192.168.1'); gw, laptop = admit('east', Device('gw', east, 2, True), Device('laptop', east, 9)); admit('west', Device('gw-west', west, 2, True)); printer = Host('printer', east, 50)
    for g in 'gw', 'gw-west': change('route', 'add', g, '192.168.1.0/24')
    level(laptop); sleep(3); need(until(lambda: laptop.reaches(printer.ip), 30), 'the printer never answered')
    if not CONTROL: laptop.kill(signal.SIGTERM); laptop.cable(False)
    change('edit', 'gw', 'laptop', '--leave', 'east', '--join', 'north'); sleep(2); change('route', 'remove', 'gw', '192.168.1.0/24'); sleep(2); change('edit', 'gw', '--join', 'west'); change('edit', 'gw', '--leave', 'west')
    if not CONTROL: laptop.cable(True); laptop.start().arrive()
    level(laptop); sleep(5); ok = until(lambda: laptop.reaches(printer.ip), 30)
    return not ok, 'the laptop ' + ('reaches its own LAN' if ok else 'cannot reach its own LAN for 30 s')
run(story)
