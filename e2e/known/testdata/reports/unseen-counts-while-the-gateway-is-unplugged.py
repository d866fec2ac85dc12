#!/usr/bin/env python3
"""The cable of a gateway is out for 80 s, while staff use a laptop on the LAN. Once it is back, devices --unseen 60s lists the laptop with no warning. CONTROL=1 leaves the cable in."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub = found(); a = Site()
    gateway, archive, laptop, third = enrol(hub, *[(Device(n, a), "clinic-a") for n in ("gateway", "archive", "spare-laptop")], (Device("gateway-b", Site()), "clinic-b"))
    change(hub, "voucher", "add", gateway, third); level(); archive.serve(104); sleep(4); laptop.stop()
    unseen = lambda: "spare-laptop" in [d["name"] for d in hub.json("devices", "--unseen", "60s")]
    gateway.stop(); gateway.start(); need(until(gateway.leased, 30), "no gateway"); sleep(3); unseen(); a.uplink(False)
    if not CONTROL: sh(f"ip link set v{gateway.ns[1:]} down", a.ns)
    sleep(55); laptop.start(); need(until(lambda: laptop.fetch(archive, 104), 30), "the laptop did not work"); sleep(20); need(laptop.fetch(archive, 104), "the laptop stopped working")
    used = now(); laptop.stop(); a.uplink(True); sh(f"ip link set v{gateway.ns[1:]} up", a.ns)
    need(until(lambda: "did not answer" not in hub.q("devices", "--seen", must=False).text, 50, 1), "the gateway did not return")
    said = hub.tell("devices", "--unseen", "60s"); listed = "spare-laptop" in said.stdout and "or later" not in said.stdout; need(now() - used < 60, "too slow")
    return listed, f"a laptop that was in use {now() - used:.0f} s ago is listed as unseen for 60 s: {listed}"
run(story)
