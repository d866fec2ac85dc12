# A gateway's restart dropped the grants that a file had brought for a laptop

- **Found by** an independent tester (a model) of the operator's tools and disks.
- **How it showed.** `import` passed on grants for a laptop that was away. The gateway's daemon restarted before it was back, and the laptop lapsed.
- **Cause.** They were held only in memory.
- **Fix.** The last renewal is stored, and offered again for a lease's length.
- **Cost.** One more record in `state.db`, of about 50 bytes for each device of the site. Earlier releases pass over it.
- **Test.** `TestCarriedGrantsOutlastARestartOfTheGateway` in `internal/core/replica`.
