# A gateway's own LAN address goes dead at a takeover

- **Found by** an independent tester (a model) of gateways with a standby.
- **How it shows.** After a drill, connections from the mesh to the idle machine's own LAN address hang, and no new one opens.
- **Cause,** by reading. The leader passes those packets to the LAN. The idle machine serves that subnet too, so it has no proof of the link, and drops what comes there from a mesh address.
- **Failed attempt.** [In twelve lines](../../experiments/pairs/unserved-while-aside.patch), the idle machine's guards treated the subnet as any member's do: its partner proved the link, and answers went by the shared address. The script then held, and so did all of `e2e/gateways`.
  The machine's own connections on the LAN lived through a proof that was 4 s late. A takeover paused traffic for 1.63 to 1.91 s, against 1.56 to 1.85, in nine of each.
  But the guards then change at every takeover, just after the gate does. When a rule was withdrawn as the leader died, [the scanner's end was never reset](a-rule-tightened-at-a-takeover-reset-nothing.md), in three runs of three, and in none of two without the patch. By reading, the new leader sends that reset once, while its guards still refuse it.
  Guards that were made 1 s late also added that second to the takeover. So the patch was dropped: every takeover would depend on the guards, for the sake of an address that the machine's name replaces.
- **Fix.** The idle machine goes on serving the subnet. While it lacks the shared address, it takes a call from a mesh address on that link, and answers by the shared address, as a member answers by its gateway. So a takeover waits for no guard.
- **Cost.** A machine on that LAN can forge such a call to the idle machine, as it can to any member there. A caller from another routed subnet's plain address is not covered.
- **Test.** `TestEitherBoxIsReachedAtItsLANAddressAndKeepsItsLANWhicheverLeads` in `e2e/gateways`.
