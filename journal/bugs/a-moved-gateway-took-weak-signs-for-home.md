# A moved gateway took weak signs for home

**Found by** an independent tester (a model) of the pair's landmarks.

**How it showed.** A gateway was moved to another LAN with the same numbers while its partner was down. A stranger there got the scanner's traffic if the gateway also routed a bridge of its own, or a second LAN whose cable was right. Moved with no loss of carrier, it led there and saved the wrong router as a landmark.

**Cause.** One landmark on any link vouched for all links, and an entry of the ARP table counted whatever its age.

**Fix.** Each link is judged by itself, by the answers since the machine woke or got that link. A link with a shared address must be known, and none of those may have only strangers. Landmarks are learned only from such answers, and are bounded for each LAN.

**Rejected.** Asking for an answer on every LAN would close a clinic whose one scanner is off.

**Cost.** 30 ms at a start or a change of links. A daemon that cannot force a probe waits for the kernel's, up to about 50 s. Where one LAN is right and the other is wrong but silent, packets can reach a stranger for the one tick of 100 ms after its first answer.

**Tests.** `TestOneLANDoesNotVouchForAnother` and `TestAnAnswerFromBeforeTheStartIsNoSignOfHome`.
