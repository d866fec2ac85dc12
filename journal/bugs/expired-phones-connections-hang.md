# An expired phone's connections hung, even after its renewal

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** A stock phone's access expired, and the server's end was closed. An app that only read went on waiting after the access was renewed.
- **Cause.** The gateway sends nothing to a phone that is shut out. After the renewal the connection no longer looked ended, so the reset was never sent. A suspension did the same.
- **Fix.** The gate notes that it owes the reset, and sends it on the phone's return.
- **Second fix.** That note was only in memory, so the app still hung if the access returned while the gateway was down. It is now a stage of the connection's saved note, which a standby gets too.
  The next gate does not know the phone's numbers, so it prompts the phone, and the far end answers with the reset.
- **Wrong guess.** The first test on daemons passed without the fix, after 34 s. Go's own keepalives had drawn the reset.
- **A race.** That test then failed in 4 of 15 runs on loaded cores. The gateway had stopped within the pause that follows a suspension, before it had looked for ended connections. So a daemon now looks once more as it stops.
- **Rejected,** on paper. Prompting every phone's connections at each start needs no note, but wakes them all at each takeover.
- **Cost.** One more note for each such connection. The sixth release takes it for that of a UDP session which has ended, and so ignores it.
- **What is left.** Until its access returns the phone's apps wait for their own timeouts, as a removed phone's do. A reset needs a session, and a phone that is shut out gets none, since it may be a thief's.
  A gateway that crashes in that pause, or is down for the whole suspension, has no note. The phone then waits as it does for any connection that closed while its gateway was down.
- **Tests.** `TestAPhoneThatWasShutOutIsToldOfItsEndedConnectionsOnItsReturn` and `TestTheNextGateTellsAPhoneThatWasShutOut` in `internal/core/policy`, and `quarantine_linux_test.go` in `e2e/tunnels`.
