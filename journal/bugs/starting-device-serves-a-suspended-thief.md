# A starting device served a suspended thief

**Found by** an independent tester (a model) of cut-off. Five devices each served it for 1.4 s after their start.

**Cause.** Tunnels opened with the lease, and a grant names no suspension.

**Fix.** Under quarantine, a device that starts or wakes first asks its sources directly, until M of them hold nothing more than it does. A source that is still doing so itself does not count. Grants could not carry suspensions, since earlier releases refuse new fields.

**Cost.** A round trip at each start under quarantine, and up to 5 s if sources differ or are silent.

**Tests.** `TestAStartingDeviceHearsOfASuspensionBeforeItOpensItsTunnels`.
