# A reset that the gate refused left its end untold

**Found by** a test of the fix for [connections that are over](tightened-rule-leaves-phone-hanging.md), once. It was never released.

**How it showed.** One of 20 forbidden ends got no reset.

**Cause.** The other gate's reset came just after this one had taken the rule. It was refused, and still marked the flow as closed.

**Fix.** A segment that is refused closes nothing.

**Cost.** None.

**Test.** `TestAResetThatTheGateRefusesLeavesItsEndToBeTold`.
