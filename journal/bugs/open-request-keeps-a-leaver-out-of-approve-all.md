# A helpdesk's open request kept a leaver out of `approve --all`

- **Found by** an independent tester (a model) of inventories and helpdesks.
- **How it showed.** `remove --owner` included a phone that the helpdesk had only asked for. Every `approve --all` then left the whole removal out, and exited 0.
- **Cause.** One key that no device has made the removal suspect.
- **Fix.** It is suspect only if it names no device at all. Reading the open requests would not do, since they end after 15 minutes.
- **Cost.** An unknown key beside a known one is signed with it. The prompt shows both.
- **Test.** `TestApprovingAllCoversALeaverWhoseNewDeviceWasNeverAdded` in `internal/core/signer`.
