# A laptop answered in the scanner's place

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A home gave a laptop the address of its clinic's scanner. The laptop's connections for the scanner reached its own viewer, and `why` knew nothing of it.
- **Cause.** The kernel delivers a packet for a local address before it reads any route, and the guards let all that stays on the machine pass.
- **Fix.** The fence keeps the last 64 routed machines that the device has called through the tunnel. If a LAN gives it one of those addresses, the guards refuse that, and `why` says so. They spare a machine that has been proved to have the address at the clinic, or is its own name server.
- **Failed attempt.** Refusing every unproved own address in a routed subnet failed the test of random hosts, and rightly. A server on a LAN that its gateway reaches through a router is never proved, and could not have called itself.
- **Second fix.** A new tester's laptop had used the scanner only at the clinic, with no tunnel. The rule now also covers a subnet where the machine has been proved under other addresses only.
- **Third fix.** The refusal outlasts the daemon, and Windows has it too, though only its model has run that. A machine that has left the clinic where it was proved refuses any routed address on that link. At first it did so on every link, and a new tester's server on two LANs could not call itself with one cable out.
- **Cost.** At such a home, programs cannot call the laptop by its LAN address. The fence is saved again for each new machine that is called.
- **What is left.** A first call by a laptop whose link has never been proved anywhere. It has the same log, addresses and history as that server, so no rule can refuse one and spare the other.
- **Test.** `TestAMachineBorrowsOnlyAnAddressThatItKnowsAsAnothers` in `internal/device/host/netplan`, `TestTheFiltersKeepTheGuardsPromises` in `winfw` beside it, and `TestAClashingHomeKeepsItsRouterAndResolverAndNoMore` in `e2e/guards`.
