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
        self.quarantine = set()  # the tags that one signature suspends

    @property
    def q(self):
        v = len(self.vouchers)
        m = min(3, (v + 2) // 3)
        return max(m, (v + min(m + 3, (v - 1) // 3)) // 2 + 1)

    def needs(self, args):
        """How many admins must approve the change that args propose."""
        return self.k + (len(self.admins) - self.k + 1) // 2 if args[0] == "reseat" else self.k

    def after(self, command, parent, rivals):
        """The terms once the change that command proposed is accepted, in an entry that follows the terms parent.

        Rivals are the commands logged before it that its desk had not saved.
        """
        args = command["args"]
        new, (words, flag), rivals = copy.deepcopy(self), parse(args), [parse(c["args"]) for c in rivals]
        taken = lambda name, how: set().union(*(f(how) for w, f in rivals if w[0] == "edit" and name in w))
        rival_rules = lambda verb, network: [rule for w, _ in rivals if w[:3] == ["rules", verb, network] for rule in w[3:]]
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
            case ["admin", "add", *names] if not flag("replace"):
                new.admins |= set(names)
            case ["set", "lease", seconds] if seconds[:-1].isdigit() and seconds[-1] == "s":
                new.lease = float(seconds[:-1])
            case ["set", "quarantine", "1"]:
                new.quarantine = flag("tag")
            case ["edit", *names]:
                for name in names:
                    new.tags[name] = new.tags[name] - flag("untag") | flag("tag") - taken(name, "untag")
                    new.networks[name] = new.networks[name] - flag("leave") | flag("join") - taken(name, "leave")
            case ["rules", "add", network, *rules]:
                new.rules[network] = new.rules.get(network, []) + apart(rules, rival_rules("remove", network))
            case ["rules", "remove", network, *rules]:
                added = rival_rules("add", network)
                new.rules[network] = [rule for rule in new.rules[network] if rule not in rules and (rule not in added or apart([rule], rules))]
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


def parse(args):
    """Returns a command's words, and a function that gives the values of a flag."""
    words, flags, rest = [], {}, iter(args)
    for arg in rest:
        if not arg.startswith("--"):
            words.append(arg)
        elif arg != "--stolen":
            flags.setdefault(arg[2:], set()).add(next(rest))
    return words, lambda name: flags.get(name, set())


def apart(rules, withdrawn):
    """The rules that let in no probe that a withdrawn one did. Each side of a rule must name one device."""
    probes = lambda rule: (*rule.split()[:3], serves(rule.split()[3], "udp", 7))
    return [rule for rule in rules if probes(rule) not in map(probes, withdrawn)]


def serves(service, protocol, port):
    name, _, ports = service.partition("/")
    spans = re.findall(r"(\d+)(?:-(\d+))?", ports or "0-65535")
    return name in ("any", protocol) and any(int(low) <= port <= int(high or low) for low, high in spans)
