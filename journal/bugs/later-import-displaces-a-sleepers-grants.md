# A later renewal displaced the grants that a gateway kept for a sleeping laptop

- **Found by** an independent tester (a model) of leases and carried files.
- **How it showed.** One file answered two dark clinics, and one gateway had a ticket in both requests. Its laptop that slept through the import lapsed, on every trip. A test then showed that importing yesterday's file after today's did the same.
- **Cause.** A gateway kept only the renewal that it had read last.
- **Fix.** It keeps each petitioner's newest renewal, judged by the age of its own nonce there, and stores them all.
- **Cost.** Several renewals are kept in place of one. A gateway that goes back to the fifth release while it holds several must import the file again.
- **Test.** `TestASleeperGetsItsBestGrantsWhateverIsImportedAfterThem` in `internal/core/lease`.
