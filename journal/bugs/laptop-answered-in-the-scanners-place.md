# A laptop answered in the scanner's place

- **Found by** an independent tester (a model) of the data path.
- **How it showed.** A home gave a laptop the address of its clinic's scanner. The laptop's connections for the scanner reached its own viewer, and `why` knew nothing of it.
- **Cause.** The kernel delivers a packet for a local address before it reads any route, and the guards let all that stays on the machine pass.
- **Three guesses that fell short.** Each tried to tell a laptop from a server that calls itself on a LAN which no gateway can prove. The first kept the last 64 routed machines that the device had called. The second added subnets where it had been proved under other addresses, and the third any adapter that had been at some clinic. A new laptop's first call still went wrong, since it has the same log, addresses and history as that server.
- **Fix.** Nothing is guessed. A machine's call to its own address in a routed subnet is refused, unless its link's present or last proof was under that address, its owner has named the link, or it is its own name server. The list of called machines left the packet path, and the fence is no longer saved again for each new one.
- **Wrong guess.** The remembered places seemed enough for the last proof. But they need a router's MAC, so a clinic's own router could not call itself after a reboot with its gateway dead. The fence now records each link's last proofs.
- **Cost.** The server on a LAN with no proof needs `qmesh local subnet ADDRESS/32 LINK` once, which `why` prints. This was refused at first for that cost. But a refusal is seen at once, and a call that reaches the wrong machine is not.
- **Test.** `TestAMachineBorrowsARoutedAddressUntilAProofOrTheOwnerSaysOtherwise` in `internal/device/host/netplan`, `TestTheFiltersKeepTheGuardsPromises` in `winfw` beside it, and in `e2e/guards` `TestAClashingHomeKeepsItsRouterAndResolverAndNoMore` and the test of random hosts.
