# An open request could not be seen or rejected

- **Found by** a tester (a model), with real daemons.
- **How it showed.** `pending` hid a request that removed nothing, and `reject` did not know its id. It then landed.
- **Cause.** Only a report could end a request, and only a removal raises one.
- **Fix.** `pending` names such a request. An admin, or its own delegate, signs a dismissal of its id, which travels as a report's does and is stored.
- **Cost.** Release 9ee9c0cb ignores that dismissal and does not pass it on, so a quorum of agents can still land the request if their approvals meet with no upgraded daemon between them. A tester showed that with two agents on one machine. No daemon can tell another's release, so the command says this, and [`--wait` needs every daemon's word](ended-request-was-done-too-soon.md).
- **Test.** `delegate_rejected.txtar` and `TestWhoeverMayHoldADismissedRequestIsTold`.
