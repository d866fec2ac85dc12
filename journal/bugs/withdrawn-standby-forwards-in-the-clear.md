# A withdrawn standby passed packets on in the clear

- **Found by** an independent tester (a model) of the standby gateway.
- **How it showed.** After `route remove` on a standby that led, the scanner's packets for the mesh left by the clinic's router: 115 in 2.3 s with the gateway dead.
- **Cause.** The guards leave a neighbour's packet alone if it stays on its link, and the scanner's ARP cache still named the standby. Dropping it at the forward hook was not enough, probably because routing had sent a redirect by then.
- **Fix.** The fence remembers the subnets that a device used to serve, and drops their packets for the mesh before routing.
- **Cost.** A former gateway cannot pass those packets on to the new one, so the machines need their own route to it.
- **Test.** `TestAWithdrawnStandbyPassesNothingOnInTheClear` in `e2e/gateways`.
