# Nobody looks for a cut-off device that is no hub (open)

**Found by** the simulator, which counts such routes as `hidden`: a device with a public address reaches no hub and has no tunnel in use, while some ordinary member could call it. It does not hear of a removal until one does.

**Considered.** The caller may be any member, and behind a NAT, so the calls must come from all of them. They cannot tell such a device from one that is switched off, and with IPv6 most devices have a public address.
A site of 70 has room in its NAT for calls to 28 silent devices. The co-op has 9,800 members, of which thousands are off at night: with 1,000, each site would hold 70,000 entries and send 1.7 Mbit/s.
Calling only after a new order costs the same entries, and misses a way that opens later. So no rate does it.

**What limits it.** The first packet of any honest tunnel brings the order within seconds, and the lease ends it.

**Test.** `TestKnownIssueNobodyLooksForACutOffDeviceThatIsNoHub`.
