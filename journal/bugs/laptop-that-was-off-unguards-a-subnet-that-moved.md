# A laptop that was off stopped guarding a subnet that had moved

- **Found by** a developer (a model), reading the code.
- **How it showed.** While a laptop was off, its clinic's subnet was handed to another gateway, which then moved to another network. Back on, the laptop took the subnet out of its fence, so its programs would send there in the clear. A laptop that had stayed on went on guarding.
- **Cause.** A device knew a remembered subnet by its gateway or its network, and both had changed. The log showed the old route as released.
- **Fix.** [Format 6](../format-6.md) follows each subnet by an id. Under an older log a device keeps guarding whatever it once knew.
- **Second attempt,** which [a lent gateway](lent-gateway-misleads-a-laptop-that-was-off.md) defeated. When a remembered subnet seems released, the device reads the roster's precedents. It follows each device that left that network while it had those numbers. If the roster has forgotten a precedent that the device never saw, it doubts the release. No entry is applied differently.
- **First attempt.** It followed any leaver that had ever had the numbers, and ignored all moves before the handover. A new tester showed a laptop losing its own released LAN once the old gateway had gone to a clinic with the same numbers, and a leak if the move came first.
- **Rejected.** Guarding any new route with the same numbers needs no precedents. But once the admins had corrected a route that was put on the wrong clinic, every computer that was off that night would lose its own LAN.
- **Test.** `TestALaptopThatWasOffTellsASubnetThatMovedFromOneThatWasReleased` in `internal/core/policy`.
