# Admins fought over a seating for ever

- **Found by** the simulator's `lands` check. With [a second fault](advice-offers-denials-that-cannot-count.md), it stopped 10 of the first 2,000 seeds.
- **How it showed.** A successor waited for its seat behind an undecided change. That change's backer opened a term for both, the next admin opened one for the seating alone, and so on.
  `pending` also called the seating "displaced, signed by 0 of 5" and "approved".
- **Cause.** The planner for decided changes ignored a seating that waited alone, so that it could share the next change's entry. The older planner lets each admin carry what it has approved.
- **Fix.** A seating is planned like any decided change once something undecided is in its way. It is shown as needing votes and no approval.
- **A wrong first fix.** It did so in every command. The approvers of a change that shared the seating's entry then saved the seating alone, and five commands no longer landed the change.
  `scenarios/handover.yaml` showed that. A command that approves something new now lets the queue take its course.
- **Cost.** None.
- **Test.** `TestSeedsThatOnceStalled` in `internal/proof/sim`, and `TestASeatingCostsTheNextChangesNoCommand` in `internal/core/signer`.
