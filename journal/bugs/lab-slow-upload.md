# The lab called a steady upload a stall

- **Found by** a model, with a scenario of thin uplinks.
- **How it showed.** 330 kB at 104 kbit/s failed `tunnels` with a timeout, though the transfer never paused.
- **Cause.** The file fitted the send buffer, so every write returned at once. The wait for its hash then had a fixed deadline, of 20 s plus 20 ms for each KiB.
- **Fix.** That wait ends after 20 s in which the peer has acknowledged nothing, as the wait for a write does. A real stall is now caught sooner.
- **Cost.** A transfer that only crawls no longer fails. A scenario that cares sets `uplink_kb`.
- **Test.** `TestTheWaitForAHashEndsOnlyWithAStall` in `internal/proof/lab/device`, and the scenario `reach/slow-upload`.
