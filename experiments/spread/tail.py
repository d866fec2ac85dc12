"""The chance that the worst of 20 cut-offs in health-system.yaml passes a limit, for three schedules of copies.

It draws the times of one device's copies, and works out the chance that all those which would be in time are lost.
Hubs have the order after 65 to 100 ms, and a turn takes 100 ms to leave one. See journal/the-last-of-100000.md.
"""
import itertools
import math
import random

TURN, HUB_LOSS = 120, 0.005
SITE = [(0, 2), (1, 2), (2, 2), (1, 1), (2, 2), (3, 3)]  # the gateway's turns, then the borders'
LONE = [(i, 3) for i in range(4)]
KINDS = {  # count, turns, round trip, length of a burst, loss
    "satellite site": (100, SITE, 640, 200, 0.01),
    "mobile site": (350, SITE, 130, 100, 0.02),
    "road": (10_000, LONE, 130, 100, 0.02),
    "home": (10_000, LONE, 100, 0, 0.01),
}


def arrivals(turns, rtt, design, dead):
    far = rtt > 4 * TURN and design != "before"
    for hub, (index, last) in enumerate(turns):
        if hub in dead:
            continue
        if design == "quick second round":
            again = (last + 1) * TURN + index * TURN / 2
            again = again if far else max(again, (index + 1) * TURN + rtt)
        else:
            again = (index + last + 1) * TURN + (0 if far else rtt)
        first = index * TURN + (0 if far else random.uniform(0, 100))
        had = random.uniform(65, 100)
        for sent in [first] + [again + n * (100 + 2 * rtt) for n in range(4)]:
            yield had + sent + rtt / 2 + random.uniform(0, 20)


def late(kind, design, dead, limit, draws):
    _, turns, rtt, burst, loss = kind
    total = 0
    for _ in range(draws):
        phase, copies = random.uniform(0, 200), {}
        for i, at in enumerate(arrivals(turns, rtt, design, dead)):
            if at <= limit:
                period = (at + phase) // burst if burst else i
                copies[period] = copies.get(period, 0) + 1
        total += math.prod(loss + (1 - loss) * HUB_LOSS**n for n in copies.values())
    return total / draws


def late_with_three_dead(kind, design, hubs, limit):
    own = len(kind[1])
    return sum(
        math.comb(hubs - own, 3 - n) / math.comb(hubs, 3) * late(kind, design, dead, limit, 600)
        for n in range(4)
        for dead in itertools.combinations(range(own), n)
    )


random.seed(1)
for case, hubs, share, limit in [("calm", 0, 1, 800), ("3 of 140 dead", 140, 1, 1000), ("3 of 14 dead", 14, 0.1, 1000)]:
    for design in ["before", "far first", "quick second round"]:
        chances = {
            name: late_with_three_dead(kind, design, hubs, limit) if hubs else late(kind, design, (), limit, 20_000)
            for name, kind in KINDS.items()
        }
        expected = sum(20 * share * KINDS[name][0] * chance for name, chance in chances.items())
        print(f"{case}, over {limit} ms, {design}: {1 - math.exp(-expected):.0%}")
