# A full disk and a stop took a subnet out of the fence

**Found by** an independent tester (a model) of the host's guards.

**How it showed.** A subnet was routed while a laptop's disk was full. The daemon was killed, and the watch removed that subnet's guards.

**Cause.** The watch applied the stale file, and deleted what it lacked.

**Fix.** The fence, and the memory of subnets, carry the position at which they last changed, and an older log leaves them as they are. One route in
table 115 carries that position too, so a process that takes over keeps what stands until its own knowledge is as new.

**Cost.** One more route.

**Test.** `TestTheFenceDoesNotShrinkOnOlderKnowledge`.

**Tried, or left.** A reboot empties the routes, and the device is then like one that has not heard of the subnet yet.

**Second fix.** The file `fence-spare` sets room aside, 16 KiB and twice the fence. A fence that the disk refuses is written over it in place, behind a checksum, and the newer of the two counts.
A file system that copies on write may refuse that too. `TestASubnetThatWasRoutedOnAFullDiskIsGuardedAfterAReboot` shows it.
