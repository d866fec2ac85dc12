# A phone's plain addresses are its gateway's

- **Found by** a tester (a model) of clients and connectors.
- **How it showed.** A phone that had moved to another clinic went on sending 192.168.1.50 to its former clinic's scanner, with no word in the prompt. And a rule for one phone made that address ambiguous for the others, and reset their connections.
- **Cause.** A gateway had one layout for itself and all its phones, with its own home and all their rules.
- **Fix.** Each phone has the contest that a laptop in its place would, and the gateway keeps a layout for each that differs from its own. The prompts, `why` and the journal of visits follow it.
  Such a phone can talk to two machines with one plain address, one of them behind the gateway. The gate files that one under its unique address, and gives its packets that source as they leave the stack. Otherwise the two would share a flow, and a packet that had waited could be taken for the other's.
- **Cost.** A phone whose network routes no such numbers, and that may reach them at two clinics, is now refused as ambiguous, where it got its gateway's. When a phone moves, its open connections to its gateway's subnet are reset, even those by a unique address. An earlier release's gateway still goes by its own home. So while a clinic's gateways run different releases, a machine behind the older one cannot call a phone that has moved to a clinic with its numbers.
- **Tests.** `TestAMovedPhonesPlainAddressesMoveWithIt` and `TestOnePhonesRuleLeavesAnothersAddressesAlone` in `core/policy`. `TestNoAddressChangesClinicUnannounced` took the gateway's layout for the phone's, and now asks what the gate does.
