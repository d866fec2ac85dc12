# Another user kept failover from starting

- **Found by** an independent tester (a model) of hostile local users.
- **How it showed.** Any user of a standby could bind `@qmesh-failover`. The service then said that it was running already, and the standby never took over.
- **Cause.** An abstract socket has no permissions.
- **Fix.** The service locks the device's identity file, which only its own user can open.
- **Cost.** The lock is for one state directory, and not for the machine.
- **Test.** `TestOnlyItsOwnUserCanKeepTheServiceFromStarting`.
