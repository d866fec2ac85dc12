# An expired member came back when the vouchers booted in 1970

- **Found by** an independent tester (a model), who cut the power of three vouchers that had no battery-backed clock.
- **How it showed.** A locum whose access had ended reached the archive again, and went on doing so after every clock had been set.
- **Cause.** A device took whatever date the vouchers agreed on, and kept it until its next renewal.
- **Fix.** The date is never earlier than the log's, and an expiry that a device has seen pass is kept on its disk. [Whose clock](../whose-clock.md#when-every-clock-goes-back) has the options.
- **Cost.** If most vouchers' clocks jump forward, the accesses that end meanwhile need a new expiry. Each new membership is walked once for its expiries.
- **Test.** `past_test.go` in `internal/core/lease`.
