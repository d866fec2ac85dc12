# Each proposal waited for a roll call while a former quorum was open

- **Found by** a developer (a model), on adding the scenario `auditors` to CI.
- **How it showed.** Each `edit` took 1.58 s, where the fifth release takes 53 ms. The 120 edits fell behind the scenario's faults and approvals. The audit called one approved and missing, but it had been proposed while three of its supposed approvals ran, and none of those showed it.
- **Cause.** The tools close a former quorum once every daemon answers that it knows the successor. That history has changes of admins, and most members are off, so each proposal waits out the whole 1.5 s.
- **Fix.** The daemon remembers who has missed a roll call, until they answer or link, or nobody has asked for 10 s. A proposal then asks those again without waiting, and closes nothing. A closing still takes a fresh answer from all, and a change that would outgrow a quorum always waits for the answers.
- **Cost.** The first proposal of a run still waits 1.5 s, since a device that is off looks like one behind a satellite. If the last device returns during a run, the closing can come one proposal later.
- **Tests.** `scenarios/independent/run.sh auditors`, unchanged and now in CI, and `TestAMemberLagsFromAMissedRollCallUntilItIsBack`.
