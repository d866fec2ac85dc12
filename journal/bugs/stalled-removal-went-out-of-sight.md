# A stalled removal went out of sight after 15 minutes

- **Found by** a model, by reading the code.
- **How it showed.** At a device with four open reports, `pending` and the webhooks showed a stalled removal only until it lapsed.
- **Cause.** They knew of it only from the open requests.
- **Fix.** Each device keeps its last 64 lapsed removals until their devices are cut off, or they are rejected or withdrawn. `approve` and `reject` take their ids.
- **Cost.** A restart forgets them. The device at which one was asked for still reports it when it has room.
- **Test.** `TestARemovalThatHasLapsedStaysInSightUntilItIsAnswered`.
