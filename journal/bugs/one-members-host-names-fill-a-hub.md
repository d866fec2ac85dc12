# One member's host names filled a hub's memory

- **Found by** an independent tester (a model) of bad input from members.
- **How it showed.** A member sent 500 records a second, each with eight new host names. The hub grew by 44 to 91 MiB a minute.
- **Cause.** `Directory.resolve` kept every name for an hour, and started a lookup for each.
- **Fix.** Each key has a share of 24 names, which is all that its record, the log and its hints can give at once. When the share is full, its oldest name gives way, but only once that name's lookup has ended.
- **Cost.** A device that gives over 24 names within 10 s waits up to 10 s for the next to be looked up.
- **Test.** `TestOneMembersHostNamesAreBounded` in `internal/network/directory`.
