# A laptop that was off stopped guarding a subnet that had moved

- **Found by** a developer (a model), reading the code.
- **How it showed.** While a laptop was off, its clinic's subnet was handed to another gateway, which then moved to another network. Back on, the laptop took the subnet out of its fence, so its programs would send there in the clear. A laptop that had stayed on went on guarding.
- **Cause.** A device knew a remembered subnet by its gateway or its network, and both had changed. The log showed the old route as released.
- **Fix.** When a remembered subnet seems released, the device reads the roster's precedents. It follows each device that left that network while it had those numbers. If the roster has forgotten a precedent that the device never saw, it doubts the release. No entry is applied differently.
- **First attempt.** It followed any leaver that had ever had the numbers, and ignored all moves before the handover. A new tester showed a laptop losing its own released LAN once the old gateway had gone to a clinic with the same numbers, and a leak if the move came first.
- **Rejected.** Guarding any new route with the same numbers needs no precedents. But once the admins had corrected a route that was put on the wrong clinic, every computer that was off that night would lose its own LAN.
- **Cost.** A device that misses a release, and about 225 changes that take something away or set something, keeps the subnet as a former clinic's. So does one that misses a release, after which one of its clinic's machines moves away and is given the same numbers there. Each device that guards a subnet saves its fence once more for every 32 such changes, and for each while a bulk edit is crowding older precedents out.
- **What is left.** A log in format 1 has no precedents. And none records a join, so a subnet is not followed if its gateway moved, and then handed it to a device that shares only one of that gateway's second networks.
- **Test.** `TestALaptopThatWasOffTellsASubnetThatMovedFromOneThatWasReleased` in `internal/core/policy`.
