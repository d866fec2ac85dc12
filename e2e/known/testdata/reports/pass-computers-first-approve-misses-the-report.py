#!/usr/bin/env python3
"""Staff report a theft. At a computer that has joined but is no member, an admin runs the approve that the webhook advises, as her first command. It fails. CONTROL=1 has her take a pass 25 s earlier."""
import sys; sys.dont_write_bytecode = True
from lib import *
def story():
    hub = found(); a = Site(); front, stolen = enrol(hub, *[(Device(n, a), "clinic-a") for n in ("front", "stolen")])
    pc = Device("admin-pc", Site()).join().start(); id = front.q("report", "stolen", "--reason", "gone").split()[-1]; need(until(lambda: hub.status().get("reported"), 20), "no report"); sleep(8)
    if CONTROL: tell(pc, 1, "rules", "add", "hq", "network:* -> any tcp/443"); sleep(25)
    p = tell(pc, 1, "approve", id); t = now(); until(lambda: "gone" in pc.q("pending", must=False).text, 90); say("pending has it after", now() - t)
    return p.returncode, f"approve exited {p.returncode}: {p.text[-200:]}"
run(story)
