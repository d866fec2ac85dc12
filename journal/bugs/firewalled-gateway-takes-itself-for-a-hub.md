# A gateway behind a firewall took itself for a hub

- **Found by** a model that tried other projects' bug reports on daemons.
- **How it showed.** Twelve gateways had public addresses, firewalls that admit only answers, and no `--endpoint`. An invitation could name four of them and no real hub, so 2 to 5 of 12 approved laptops never got a lease.
- **Cause.** A device guessed that it was reachable when peers saw it at its own address. That shows that there is no NAT, and says nothing of a firewall.
- **Fix.** The proof is now a datagram from a public host to which the device has sent nothing for 15 minutes. The device asks members for one by relay, with the probe that starts a punch, so members of 66a9f5b0 oblige too. The address cache keeps the proof.
  A firewall outlives the daemon, so after a restart or a new address no datagram counts for that long. A first version never forgot a host, so a hub that every member had been calling could not be proved after its upgrade.
  A tester (a model) then deleted the cache, and the gateway took that for its first run, which needs no wait. So a first run now counts only the calls that it has asked for. And on daemons a newcomer never asked at all, since it had met its hub before it knew that for a member, and so had not believed where it was seen.
- **Rejected.** Ranking real endpoints first in invitations would leave the false hubs in every site's order, and in the count that decides whether a site is lost. Dropping the proof when later requests go unanswered would unseat real hubs in a partition.
- **What remains.** An `--endpoint` is still taken on its user's word, since the first hub has nobody to call it. A caller on another public subnet behind the same firewall passes for an outsider. So can a member that was in touch just before the device lost its cache, if that member has since restarted or is searching for it.
- **Test.** `TestAGatewayBehindAFirewallIsNoHub` and `TestAGatewayThatHasBeenCalledIsAHubUntilItsAddressChanges` in `internal/network/route`.
