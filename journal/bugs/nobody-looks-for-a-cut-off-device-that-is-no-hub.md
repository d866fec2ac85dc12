# Nobody looked for a cut-off device with no endpoint

- **Found by** the simulator, which counts such routes as `hidden`.
- **How it showed.** A device with a public address reached no hub and had no tunnel in use, while some ordinary member could call it. It did not hear of a removal until one did.
- **Cause.** Only members with an `--endpoint` counted as [servers](server-that-a-member-can-call-misses-a-removal.md).
- **Rejected.** Calling every silent device that has a public address. With IPv6 most have one, and thousands are off at night: with 1,000, each site would hold 70,000 entries in its NAT and send 1.7 Mbit/s.
- **Fix.** A member that [has really been called](firewalled-gateway-takes-itself-for-a-hub.md) at a public IPv4 address is a server too, if it links to hubs itself. Counting every device of a public LAN made a site of 100 miss its budget for falling idle. Such members may be laptops that are off, so a hub names only the four that fell silent last. Without that limit, 47 of them kept a server with an endpoint from being sought.
- **Gain and cost.** Over seeds 0 to 1,499, the waits by a `hidden` route that ended in time rose from 128 of 991 to 230 of 1,052, and no seed missed a cut-off. 156 seeds missed a budget before, and 156 after. While devices also knocked at such servers by TCP it was 165, and `recovery` was missed 15 times against 7 before and 9 now.
- **What remains.** Nobody looks for a device that has only IPv6, that was never called, or that heard through its LAN and has lost that too. Each looks just like a device that is off.
- **Test.** `TestAMemberThatHasBeenCalledIsAServer` in `internal/network/route`, and `TestLaptopsThatAreOffDoNotCrowdOutAServer` in `internal/network/overlay`.
