#!/usr/bin/env python3
"""Plays starved.yaml on three cores, as root: run.py QMESH-LAB OUT PERCENT CORE CORE CORE

From the second sample on, the lab, the desk and the hubs have the first core, and all other daemons share the rest.
A real-time loop takes PERCENT of each of those, as a virtual machine's host would. See journal/crowded-cores.md.
"""
import contextlib
import glob
import os
import re
import subprocess
import sys
from pathlib import Path

program, out, percent = sys.argv[1], sys.argv[2], int(sys.argv[3])
cores = [int(core) for core in sys.argv[4:]]
THIEF = f"""
import time
for _ in range(9000):
    end = time.time() + {percent}e-4
    while time.time() < end: pass
    time.sleep({100 - percent}e-4)
"""


def family(pid):
    children = [child for name in glob.glob(f"/proc/{pid}/task/*/children") for child in Path(name).read_text().split()]
    return [pid] + [member for child in children for member in family(child)]


os.sched_setaffinity(0, cores)
lab = subprocess.Popen([program, "run", Path(__file__).with_name("starved.yaml"), "--out", out], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
samples, thieves = 0, []
for line in lab.stdout:
    if ": sample" not in line:
        continue
    samples += 1
    for thief in thieves:
        thief.terminate()
    if samples == 2:
        for pid in family(lab.pid):
            with contextlib.suppress(OSError):  # it has ended
                crowded = re.search("\0(clinic|dsl|home)", Path(f"/proc/{pid}/cmdline").read_text())
                for thread in os.listdir(f"/proc/{pid}/task"):
                    os.sched_setaffinity(int(thread), cores[1:] if crowded else cores[:1])
        thieves = [subprocess.Popen(["taskset", "-c", str(core), "chrt", "-f", "1", sys.executable, "-c", THIEF]) for core in cores[1:]]
print(*re.findall("(?m)^calm: signature to bar.*", Path(out, "time.txt").read_text()))
