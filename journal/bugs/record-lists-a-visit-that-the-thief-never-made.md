# A record listed a visit that the thief never made

- **Found by** an independent tester (a model) of real networks.
- **How it showed.** The thief tried TCP to an address that no machine has. The record said that it had also called the gateway by ICMP.
- **Cause.** The gateway's "host unreachable" was filed as the reply in an ICMP flow, which the thief would then have opened.
- **Fix.** An ICMP error is filed as its sender's.
- **Cost.** None.
- **Test.** `TestAnICMPErrorIsNobodysCall` in `internal/core/policy`.
