# The approval page buried a theft, and had dead ends

- **Found by** an independent tester (a model).
- **How it showed.** "Remove a device" lay below every card, and a reported theft below routine removals. A used pairing link was dropped without a word. Approve was ignored just after a reason was typed. A retired admin was told to ask for enrolment. A logged removal lost its owner and clinic, and rules kept some raw words. The guide said that an agent needs fewer taps, and it has no "Approve all".
- **Cause.** Each had been tried only with a short queue and a working link.
- **Fix.** The header leads to the search, and reports come first. The page says what became of the link or the key. A tap signs the reason that is in the box. "Approve all" stays absent at an agent, and the guide now says why: a hacked desk can turn an unlock into whatever one unlock may do, which the threat model bounds at one answer.
- **Cost.** A member's false reports, of which it can have five, now lie above a removal that an admin proposed. A desk that restarts forgets removed devices' owners.
- **Test.** `TestThePageLeadsToWhatIsUrgentAndExplainsItsDeadEnds` in `e2e/desks`, and `TestEachFormOfRuleIsSpeltOut` in `internal/people/desk/wallet`.
