"""Shared by the scripts whose devices all run on one loopback. Each takes the qmesh binary as its argument, and runs as root in namespaces of its own.
Exit 1: the fault shows. 0: it does not. 2: the set-up failed. CONTROL=1 leaves the trigger out."""
import atexit, json, os, shutil, socket, subprocess as sp, sys, tempfile, time, traceback
if len(sys.argv) < 2: print("usage: SCRIPT QMESH_BINARY"); sys.exit(2)
if not os.environ.get("QMESH_SCRIPT_INSIDE"):
    os.environ.update(QMESH_SCRIPT_INSIDE="1", PYTHONDONTWRITEBYTECODE="1")
    os.execvp("unshare", "unshare --net --mount --pid --fork --kill-child --mount-proc".split() + [sys.executable] + sys.argv)
def _failed(*e): traceback.print_exception(*e); print("SET-UP FAILED:", e[1], flush=True); _cleanup(); os._exit(2)
sys.excepthook = _failed
daemons, ports = {}, {}
W = tempfile.mkdtemp(prefix="qm")
@atexit.register
def _cleanup():
    for p in daemons.values(): p.kill(); p.wait()
    shutil.rmtree(W, ignore_errors=True)
sp.run("ip link set lo up".split(), check=True)
Q = os.path.abspath(sys.argv[1]); os.chdir(W)
os.environ["GOMAXPROCS"] = "2"; os.environ.pop("SSH_AUTH_SOCK", None)
CONTROL = os.environ.get("CONTROL") == "1"
def say(*a): print(*a, flush=True)
def verdict(fault, text): say(("FAULT: " if fault else "HELD: ") + text); sys.exit(1 if fault else 0)
def need(ok, what):
    if not ok: raise Exception(what)
    return ok
def q(device, *a, check=False, show=False):
    "Runs one command at a device. The result's .text is all that it printed."
    r = sp.run([Q, "--state", device, *map(str, a)], capture_output=True, text=True, input="", timeout=60)
    r.text = r.stderr + r.stdout
    if show: say(f"$ qmesh {' '.join(str(x)[:50] for x in a)}   [at {device}, exit {r.returncode}]\n" + "".join("    " + l[:230] + "\n" for l in r.text.splitlines()), )
    need(not check or r.returncode == 0, f"qmesh {a}: {r.stderr[-600:]}")
    return r
def sign(admin, *a, at="gw", check=True, show=False):
    "Admin number N signs. The result's .id is the id that a proposal printed."
    r = q(at, *a, "--key", f"admin{admin}", "--yes", check=check, show=show)
    r.id = (r.stdout.split() or [""])[0]
    return r
def ask(device, *a): return json.loads(q(device, *a, "--json", check=True).stdout)
def status(device="gw"): return ask(device, "status")
def pending(device="gw"): return ask(device, "pending")["changes"]
def devices(device="gw"): return {d["name"]: d for d in ask(device, "devices")}
def admins(device="gw"): return sorted(a["name"] for a in ask(device, "admin", "list"))
def rules(net, device="gw"): return sorted(ask(device, "rules", "show", net)[0]["rules"])
def until(f, t=20):
    end = time.time() + t
    while True:
        if (x := f()) or time.time() > end: return x
        time.sleep(.1)
def port(device): return ports.setdefault(device, 41820 + len(ports))
def up(device, *a):
    p = daemons[device] = sp.Popen([Q, "--state", device, "up", "--userspace", "--listen", f"127.0.0.1:{port(device)}", *a], stdout=sp.DEVNULL, stderr=open(device + ".log", "a"))
    def answers():
        with socket.socket(socket.AF_UNIX) as s: return s.connect_ex(device + "/api.sock") == 0
    need(until(answers), device + " did not start")
def down(device): p = daemons.pop(device); p.terminate(); p.wait()
def leased(*ds): need(until(lambda: all(status(d)["lease"] == "valid" for d in ds), 40), f"{ds} got no lease")
def keygen(i): sp.run([Q, "keygen", f"admin{i}", "--name", f"admin{i}", "--no-passphrase"], capture_output=True, check=True); return f"admin{i}.pub"
def join(name):
    open(name + ".req", "w").write(q(name, "join", "invitation", "--name", name, "--endpoint", f"127.0.0.1:{port(name)}", check=True).stdout)
    return name + ".req"
K = 0
def mesh(n=9, *flags):
    "A log with n admins, a majority as its quorum, and one running voucher, gw, in the network clinic."
    global K; K = n // 2 + 1
    q("gw", "init", *[x for i in range(1, n + 1) for x in ("--admin", keygen(i))], "--name", "gw", "--network", "clinic", "--endpoint", f"127.0.0.1:{port('gw')}", *flags, check=True)
    up("gw"); leased("gw"); open("invitation", "w").write(q("gw", "invite", check=True).stdout)
def change(*a, at="gw", by=None):
    "One admin proposes, the rest of a quorum approve, and it is accepted."
    by = list(by or range(1, K + 1)); before = status(at)["position"]
    id = sign(by[0], *a, at=at).id
    for i in by[1:]: sign(i, "approve", id, at=at)
    need(until(lambda: status(at)["position"] > before and id not in [c["id"] for c in pending(at)]), f"{a} did not land")
    return id
def finish(by, at="gw", rounds=4, show=False):
    "Some admins run 'approve --all' in turn until nothing waits. Returns all that they were shown."
    shown = ""
    for _ in range(rounds):
        for i in by:
            if until(lambda: all(c["stage"] != "saved" for c in pending(at)), 3) and not pending(at): return shown
            shown += sign(i, "approve", "--all", at=at, check=False, show=show and not shown).text
    until(lambda: not pending(at), 3)
    return shown
def carry(source, to):
    "Takes a file from one device to another."
    q(source, "export", "stick", check=True); return q(to, "import", "stick")
