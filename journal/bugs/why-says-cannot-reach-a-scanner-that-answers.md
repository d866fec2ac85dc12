# `why` said "cannot reach" of a scanner that answered

**Found by** an independent tester (a model) of the manual.

**How it shows.** A laptop was on the LAN of a routed scanner that no rule named. The connection worked, and `why` blamed the rules.

**Cause.** This machine's routes were looked at only once the rules had allowed the flow.

**Fix.** After a refusal, `why` says so if the packets go to a local network, and `reach` is then `unknown`.

**Cost.** None.

**Test.** `TestWhyKnowsThatNoRuleAppliesOnOneLAN` in `e2e/tunnels`.
