# Crossed changes were misapplied in an old format

- **Found by** independent testers (models) of changes. Later formats had fixed both cases.
- **How it showed.** In format 3, a gateway's join and its route, proposed at once, took another clinic's unique addresses. In format 4, the later of two `set panel` changes won in silence.
- **Cause.** Only the proposer's tool checked, and it had not seen the other change.
- **Fix.** Each approver's tool and page refuses the second of the two. Any two quorums share an admin, whose record holds the first.
- **Cost.** The second change must wait, or be proposed afresh. An earlier release's tool does not check.
- **Test.** `crossed_test.go` in `internal/core/signer`.
