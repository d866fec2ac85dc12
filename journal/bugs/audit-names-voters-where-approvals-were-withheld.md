# The audit names voters where every approval was withheld

- **Found by** a developer (a model), checking the manual's claim that missing approvals are announced.
- **How it showed.** An old entry came from a peer or a file with none of its approvals. `log`, its CSV and the console then gave its voters as the deciders, though those may have rejected the change.
- **Cause.** A short list of approvals meant "unknown", but no list at all meant a format that has none.
- **Fix.** The audit asks whether the change took approvals, by the ledger's own rule. Without them its deciders are unknown.
- **Cost.** They are also unknown for a change from before format 4 that votes alone logged after the switch.
- **Not covered.** An entry that switches the format does not say which one judged it. So with every approval withheld, the switch from 4 to 5 still names its voters.
- **Test.** `TestVotersDoNotStandInForApprovalsThatWereWithheld` in `internal/device/daemon`.
