# A connection followed a plain address to another clinic

**Found by** an independent tester (a model) of the tunnels and their connectors.

**How it showed.** A connection outlived a restart of the laptop's daemon. The laptop was moved, and its next record reached the other clinic's
machine.

**Cause.** Only a flow whose SYN had been seen was held to its gateway, and any segment could begin a flow.

**Fix.** Every TCP flow is held to its gateway. The device saves which clinics each plain address has meant, and which phones came from another
clinic. It takes up a connection of unknown age only if there was one.

**Cost.** On a device for which an address has meant two clinics, connections to it no longer survive a restart. Names and unique addresses do.

**Test.** `TestAConnectionStaysWithItsMachineOrIsReset`, on seeded restarts, moves and rules, and `TestAMovedPhonesConnectionIsNotTakenUp`.

**Tried, or left.** Saving each flow would put a disk write before every connection.
