# The end of a request was called done, and the request landed

- **Found by** a tester (a model), with real daemons of two releases.
- **How it showed.** `reject ID --wait` said done at an upgraded gateway. Agents at a daemon of release 9ee9c0cb then landed the delegate's request.
- **Cause.** A quorum of vouchers counted as evidence, but agents can run at any daemon, and that release ignores the dismissal. The wait also never looked whether the request had landed meanwhile.
- **Fix.** The command says done only once every daemon has confirmed the dismissal, or the request has lapsed. In both cases it then fetches what the vouchers hold, and fails if the request is in the log or the queue. Until then it exits with 3, and names the time of the lapse and the command that stops the delegate.
- **A slow key.** Another tester (a model) paused an agent's key after it had read the request, and the request landed after `done`. An agent now looks again once it has signed and before it stores anything. If the request has gone, it discards the round and signs afresh without it. One that stops between storing and sending, or had adopted the request while no voucher answered, can still land it.
- **What cannot be fixed.** Old agents can still land the request. They yield only to a waiting change by the admins, or to rejections by so many admins that no quorum is left. Vouchers could refuse to level with an old daemon meanwhile, but that would stall every other request and the admins' commands there, and a removal does not wait for it.
- **Cost.** Where any daemon is off, as always in a large mesh, `--wait` takes until 16 minutes after the request was made, where it took a second. The request is ended as fast as before.
- **Test.** `TestARequestIsEndedOnlyOnceNoAgentCanApproveIt`, `TestAnAgentKeepsNothingThatItSignedForARequestWhichWasRejectedMeanwhile` and `delegate_rejected.txtar`.
