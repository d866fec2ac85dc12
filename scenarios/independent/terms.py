"""What the manual says that admins' commands mean. It knows those that this folder's scenarios use."""
import copy
import re

PROPOSING = {"add", "remove", "thaw", "reseat", "admin", "voucher", "set", "edit", "rules"}


class Terms:
    """The admins, vouchers, lease, networks, tags and rules at one position of the log."""

    def __init__(self, header):
        self.admins, self.k, self.lease = set(header["admins"]), header["quorum"], header["lease"] / 1e9
        self.vouchers = {d["name"] for d in header["devices"] if d.get("voucher")}
        self.networks = {d["name"]: set(d["networks"]) for d in header["devices"]}
        self.tags = {name: set() for name in self.networks}
        self.rules = {}

    @property
    def q(self):
        v = len(self.vouchers)
        m = min(3, (v + 2) // 3)
        return max(m, (v + min(m + 3, (v - 1) // 3)) // 2 + 1)

    def needs(self, args):
        """How many admins must approve the change that args propose."""
        return self.k + (len(self.admins) - self.k + 1) // 2 if args[0] == "reseat" else self.k

    def after(self, command, parent):
        """The terms once the change that command proposed is accepted, in an entry that follows the terms parent."""
        args = command["args"]
        new, words, flags, rest = copy.deepcopy(self), [], {}, iter(args)
        for arg in rest:
            if not arg.startswith("--"):
                words.append(arg)
            elif arg != "--stolen":
                flags.setdefault(arg[2:], set()).add(next(rest))
        flag = lambda name: flags.get(name, set())
        match words:
            case ["add", *_]:
                pass
            case ["remove", *names] | ["voucher", "remove", *names]:
                new.vouchers -= set(names)
            case ["voucher", "add", *names]:
                new.vouchers = new.vouchers - flag("replace") | set(names)
            case ["reseat", *names]:
                unseen = {v for v in self.vouchers - parent.vouchers if f"retire {v} as" not in command["stderr"]}
                new.vouchers = set(names) | unseen  # those of a rival reseat
            case ["thaw", *names] | ["admin", "remove", *names]:
                new.admins -= set(names)
            case ["admin", "add", *names]:
                new.admins = new.admins - flag("replace") | set(names)
            case ["set", "lease", seconds] if seconds[:-1].isdigit() and seconds[-1] == "s":
                new.lease = float(seconds[:-1])
            case ["edit", *names]:
                for name in names:
                    new.tags[name] = new.tags[name] - flag("untag") | flag("tag")
                    new.networks[name] = new.networks[name] - flag("leave") | flag("join")
            case ["rules", "add", network, *rules]:
                new.rules[network] = new.rules.get(network, []) + rules
            case ["rules", "clear", network]:
                del new.rules[network]
            case _:
                raise SystemExit(f"FAIL record: no rule for the command {args}")
        if new.admins != self.admins:  # every old quorum must meet every new one
            new.k = max(len(new.admins) // 2 + 1, len(new.admins | self.admins) - self.k + 1)
        return new

    def allows(self, sender, receiver, protocol, port):
        """Whether sender may open a flow to that port of receiver."""
        for network in self.networks[receiver]:
            for rule in self.rules.get(network, ["any -> any any"]):
                source, _, target, service = rule.split()
                if (self.matches(sender, source, network) and self.matches(receiver, target, network)
                        and serves(service, protocol, port)):
                    return True
        return False

    def matches(self, device, conditions, network):
        has = {"any", "device:" + device, *("tag:" + t for t in self.tags[device]), *("network:" + n for n in self.networks[device])}
        return set(conditions.split(",")) <= has and ("network:" in conditions or network in self.networks[device])


def serves(service, protocol, port):
    name, _, ports = service.partition("/")
    spans = re.findall(r"(\d+)(?:-(\d+))?", ports or "0-65535")
    return name in ("any", protocol) and any(int(low) <= port <= int(high or low) for low, high in spans)
