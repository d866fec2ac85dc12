# A text that completed a removal was told "NOT removed"

- **Found by** an independent tester (a model) of the known issues.
- **How it showed.** Three admins had signed at the gateway. A nurse with no `sudo` imported the other two signatures at a laptop. The thief was cut off, and she read "NOT removed: it has 2 of 5".
- **Cause.** The owner's commands make a light device fetch what waits. The guests' socket did not.
- **Fix.** A guest's import fetches it first.
- **Cost.** None.
- **Test.** `TestAnOrdinaryUsersTextIsCountedWithTheSignaturesThatWait` in `internal/device/daemon`.
