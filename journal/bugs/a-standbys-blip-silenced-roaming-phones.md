# A standby's blip silenced roaming phones

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** After the idle member's switch port had been quiet for 2 s, a phone on mobile data was now and then silent for 10 to 15 s.
- **Cause.** The idle member took the lead and called the phones. A call that got out as the port returned gave the phone a session which the caller then forgot. The leader knew nothing of that.
- **Fix.** Each member counts its takeovers. After both may have led, the leader calls every phone that either has heard, 0.5 and 2.5 s later. Each call replaces one that has gone unanswered.
- **Failed.** One call, to just the phones that had a session, left pauses of 5 to 12 s. So did two.
- **Cost.** Two handshakes with each phone after such a blip, and when a failed leader returns. A blip still pauses roaming phones, for up to 1.7 s in 36 tries.
- **Test.** `TestALeaderCallsItsPhonesBackAfterItsPartnersBlip` and `TestACallForAPairReplacesOneThatHasGoneUnanswered`.

Pauses of 15 s remained in some runs. They had [another cause](a-phone-answered-one-call-twice.md).
