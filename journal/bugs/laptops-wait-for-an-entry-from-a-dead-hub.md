# Laptops waited for an entry from a dead hub

**Found by** the swarm. In `health-system-tenth`, 18 to 43 devices had barred the key but still lacked its entry 16 s after three hubs failed. Even in calm the last took 14.6 s.

**Cause.** Only the hub that a device follows pushes entries to it. The device chose that hub among its links, and a link outlasts its hub by 10 s, or by a minute under congestion.
The other links compare every 10 s, and while any hub is congested a device gives the one that it follows 12 s more. This was worked out from the code and reproduced in a replica's test. No single device of the swarm was traced.

**Fix.** A device follows a hub that answers its checks, and a lone one [keeps only that link](../who-uses-which-hub.md#one-link).
With both, every device had the entry in 8.3 s, and in 7.8 s in calm.

**Test.** `TestADeviceFollowsAHubThatAnswers`, and `TestAnEntryShowsAnIdleDeviceThatItsOneLinkIsDead`.
