# A hub's crash hid a site for a week

**Found by** an independent tester (a model) of orders and routes under faults. The only hub was killed 10 s after eight devices had enrolled, and was back in 3 s. None could be reached. Deleting its `addresses` file did the same.

**Cause.** A holder says that it holds a record up to 30 s before it saves it, and the device then waits a week. Nobody noticed a quick restart.

**Fix.** A voucher publishes its own record to its followers too, and each record names one run of its daemon. A device that sees a new run of one of its holders publishes to it again, in its site's turns.
Saving before answering would have put the disk on this path, and would not have covered a lost file.

**Cost.** One record and its answer for each follower of a voucher. After a restart, one from each device that it holds for.

**Test.** `TestAHubThatRestartsWithNoCacheIsToldAgainWhereDevicesAre`.
