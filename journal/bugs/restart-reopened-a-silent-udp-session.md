# A restart reopened a UDP session that had timed out

- **Found by** an independent tester (a model) of clients and the data path.
- **How it showed.** Both daemons restarted after a session had been silent for over 3 minutes. Datagrams that no rule allows then passed as its replies.
- **Cause.** A session's note had no age, and the note of its end was written only by a gate that was running and busy.
- **Fix.** Each note is dated, and renewed every minute while the session talks. A stale note still says who opened the session, but admits no replies until the opener sends again. Dropping it instead would revive a session that a rule had ended.
- **Second fix.** A new tester's standby returned after 200 s, and got notes that had waited for it. They are now dated as they are taken: see `TestANoteThatWaitedForAPartnerReopensNoSession`.
- **Cost.** 29 bytes a minute for each live session. After a reboot with no clock battery the age is unknown, so replies wait for the opener. They could also [stop a minute early](udp-replies-stop-early-after-a-takeover.md).
- **Test.** `TestASessionThatTimedOutWithNoGateAdmitsRepliesOnlyOnceItsOpenerSends` and `TestAStreamOfRepliesKeepsItsNoteFresh` in `internal/core/policy`, and `TestANoteAgesWhileNoDaemonRuns` in `internal/device/tunnel/flowlog`.
