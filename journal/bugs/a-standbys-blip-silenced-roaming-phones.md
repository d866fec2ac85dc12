# A standby's blip silenced roaming phones

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** After the idle member's switch port had been quiet for 2 s, a phone on mobile data was now and then silent for 10 to 15 s.
- **Cause.** The idle member took the lead and called the phones. A call that got out as the port returned gave the phone a session which the caller then forgot. The leader knew nothing of that.
- **Fix.** Each member counts its takeovers, and a leader that hears of one calls its phones again.
- **Cost.** One handshake with each phone after such a blip.
- **Test.** `TestALeaderCallsItsPhonesBackAfterItsPartnersBlip`.
