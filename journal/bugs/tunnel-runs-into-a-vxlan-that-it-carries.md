# The tunnel ran into a VXLAN that it carried

- **Found by** an independent tester (a model) of field use.
- **How it showed.** Traffic between two members stopped up to 29 times in 90 s.
- **Cause.** The daemons took the VXLAN for a LAN.
- **Fix.** A link whose outer packets use a TUN interface is no LAN, and nor is a bridge with no other way off the machine.
- **Cost.** None.
- **Test.** `TestALinkThatTheTunnelCarriesIsNoLAN` in `e2e/guards`.
- **That was not enough.** A bridge with both a VXLAN and a wire still counted as a LAN, and so did a macvlan on a VXLAN. A second tester (a model) saw 20 to 48 calls time out in 70 s.
- **A wrong idea.** Calling every such bridge no LAN would cut a dark clinic's server off from its real neighbours.
- **The rule.** The daemon's packets bear a mark, which Linux keeps on the wrapping. The guards drop a marked packet that is about to enter the tunnel, so no path over such a link is ever proved. Then 0 of 656 calls timed out. The first fix stays, since it keeps a useless address out of a phone's settings.
- **Test.** `TestATunnelTakesNoPathThroughABridgedVXLANThatItCarries` in `e2e/guards`. Without the rule, 2,558 of the daemons' packets came through their own tunnel in 10 s.
- **Not covered.** The mark does not survive a move to another network namespace, and Windows has no such rule.
