# A routed reader waited after its gateway was replaced

**Found by** a developer (a model), by reading.

**How it showed.** A laptop's upload to a routed machine was reset at the laptop when the gateway was replaced. The machine went on waiting.

**Cause.** The laptop's gate owed that end a reset by the old gateway, which was gone. The new one had no note, and saw no segment.

**Fix.** The gate sends the new gateway an empty segment with the connection's numbers, and a reset. That gate judges them like any stray, and tells the machine. They never go to another clinic's gateway.

**Cost.** Two small packets for each such connection, about 30 times in a day. At first they stopped once answered, and an independent tester (a model) showed that the new gate answers before its LAN is plugged in.

**Test.** `TestARoutedMachineThatOnlyReadsIsResetByTheNextGateway`, `TestOnlyItsOwnClinicsNextGatewayIsAskedToResetARoutedMachine`.
