from lib import *
def backup(d): down(d); sh(f"cp -a {d} {d}.bak"); up(d); leased(d)
def restore(d): sh(f"rm -rf {d}; cp -a {d}.bak {d}")
def backup_key(i): sh(f"mkdir k{i}.bak; cp -a admin{i}.key* k{i}.bak/")
def restore_key(i): sh(f"rm -rf admin{i}.key*; cp -a k{i}.bak/* .")
def do(d, i, *a): r = sign(d, i, *a, check=False); say(f"admin{i}@{d} {a[0]} ({r.returncode}):", " ".join(r.text.split())[:int(os.environ.get("SHOW",200))]); return r
def entry(d, place): return [l.split()[1] for l in q(d, "log").stdout.splitlines() if l.split()[:1] == [str(place)]]
def finale(place):
    "admin3 and admin1 sign at the restored gateway. admin2, who has kept its vote on the removal, is away, and the desk is off."
    do("gw", 3, "rotate"); do("gw", 1, "approve", "--all"); up("thief")
    until(lambda: status("gw")["position"] >= place, 10); served = bool(until(lambda: status("thief").get("lease") == "valid" and reaches("thief", "gw"), 6))
    a, b = entry("gw", place), entry("desk", place)
    verdict(a not in ([], b), f"at position {place} the gateway has accepted {a} and the desk {b}; removed thief served: {served}")
