# A seating dropped the handover of retired signers

**Found by** an independent tester (a model) of changes of the quorum.

**How it showed.** Three admins signed against a thief and texted it to a dark clinic, and were then replaced. Two who stayed completed the order there. When the uplink returned only that clinic barred the thief, and head office's `pending` was empty.

**Cause.** A change of admins keeps earlier handovers only for the keys that it names. The tool named the removals that its ledger showed, and a ledger drops a retired admin's signatures. So any second change lost the handover: a seating, a new admin, a retirement or another quorum.

**Fix.** The tool names every member who is handed over already, and a voter refuses an entry that omits one, so an earlier release's proposal is drafted afresh. Devices judge entries as before.
Reseats, thaws and checkpoints that change no admin copy the handover, and those that do are drafted by the same code.

**Cost.** A handover lasts until its device is removed, or too few of its admins are left. That is 34 bytes for each such member in each change of admins, and the earlier admins' keys in each mandate. A quorum of tools of the third release still drops it.

**Tests.** `TestAHandoverOutlastsLaterChangesOfAdmins` and `TestNoAdminVotesForAnEntryThatDropsAHandover` in `internal/core/signer`.
