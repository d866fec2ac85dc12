# A gate with no note reset only the end that sent

**Found by** a developer (a model), following a lead that TCP hangs across a gateway's restart or replacement. It was never released.

**How it showed.** A gateway came back without its notes. Of an upload to a routed machine and a download from it, the senders were reset, and both readers waited for good.

**Cause.** The gate answered the refused segment and did nothing else. A reader sends nothing that would draw a reset.

**Fix.** The receiver is sent a keepalive and a reset with the segment's own numbers, so that a firewall passes them. One of them ends it or draws its answer.
They carry no data, and go only where a rule lets the sender call, or to another daemon, whose gate judges them.

**Cost.** Two packets for each run of such segments, four from a routed machine, and a handshake if there is no session.

**Test.** `TestAGatewayWithNoNotesResetsTheEndThatWaitsToo`, `TestTheReceiverOfAStrayIsToldOnlyByRuleOrThroughItsOwnGate`.

**What no gate can do.** An opener that only reads, with no gate in front of it that has a note: a phone, a routed machine, a container, or a program on macOS or Windows whose device has lost its notes. Telling it would let any server or routed machine
send segments against the rules. `TestAnUntrackedSegmentSendsAPhoneNothingAgainstTheRules` shows it.
[A program on Linux](download-hangs-when-a-laptop-is-upgraded.md) and [a routed machine that was called](routed-reader-waits-after-its-gateway-is-replaced.md) are now told.
Nor is a routed machine told by a gateway with no note once the rule is withdrawn, as after a restore: `TestAnUntrackedSegmentSendsARoutedMachineNothingAgainstTheRules`.
