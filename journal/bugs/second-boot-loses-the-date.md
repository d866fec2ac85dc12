# A lapsed device lost its date at its second boot

- **Found by** an independent tester (a model) of leases and the date.
- **How it showed.** A lapsed server with a right battery-backed clock was switched off on two nights. A carried lease then shut a locum out early, by the file's outward journey.
- **Cause.** The date that the battery had kept was only in memory, until a grant confirmed it.
- **Fix.** It is stored too.
- **Cost.** Some 20 bytes in each saved lease.
- **Test.** `TestALapsedDeviceKeepsItsBatterysDateThroughSeveralBoots` in `internal/core/lease`.
