# `--no-dscp` did not help where marks are dropped

- **Found by** an independent tester (a model) of field conditions.
- **How it showed.** A provider dropped marked packets both ways. A laptop used `--no-dscp`, as the guide says, and its lease lapsed.
- **Cause.** The option changed only what the laptop sent. The hub still marked its answers.
- **Fix.** Such a device asks each peer for no marks, beside its messages. Copying the marks that arrive was rejected, since many providers erase them, and a clinic's own router would then no longer favour removals.
- **Cost.** With `--no-dscp`, up to one more small datagram a second to each peer that is sent a message. An idle link sends one in 10 s.
- **Test.** `TestADeviceWithNoDSCPIsSentNoMarks` in `internal/network/transport`.
