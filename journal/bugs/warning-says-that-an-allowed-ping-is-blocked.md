# A warning says that an allowed ping is blocked

- **Found by** an independent tester (a model) of the pages, alerts and audit.
- **How it showed.** A network's first rules allowed ICMP, and the preview said "ping included" of what they block.
- **Cause.** The words were fixed.
- **Fix.** They are left out if a rule is for ICMP.
- **Cost.** None.
- **Test.** `TestACardSaysThatPingIsBlockedOnlyIfItIs`.
