# The tunnel ran into a VXLAN that it carried

- **Found by** an independent tester (a model) of field use.
- **How it showed.** Traffic between two members stopped up to 29 times in 90 s.
- **Cause.** The daemons took the VXLAN for a LAN.
- **Fix.** A link whose outer packets use a TUN interface is no LAN, and nor is a bridge with no other way off the machine.
- **Cost.** None.
- **Test.** `TestALinkThatTheTunnelCarriesIsNoLAN` in `e2e/guards`.
- **What is left.** A bridge that has both such a link and a wire still counts as a LAN.
