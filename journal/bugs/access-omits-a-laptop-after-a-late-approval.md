# `access --at` omitted a laptop after a late approval at a dark site

**Found by** an independent tester (a model) of the operator's tools.

**How it shows.** An admin approved, at a dark clinic, a change that was already in force. That voucher caught up by a checkpoint, and kept the late quorum. It and its export dated the change by that, and omitted a laptop that had connected.

**Cause.** The vote that completed the quorum at hand counted as the earliest start of the entry.

**Fix.** That vote is a bound only if the voucher accepted the entry by itself. Otherwise, and in a file, the bound is the proposal.

**Cost.** From a file, a device is `uncertain` for as long as its change waited for admins.

**Test.** `TestALateQuorumDoesNotHideWhoHadAccess` in `internal/core/access`.
