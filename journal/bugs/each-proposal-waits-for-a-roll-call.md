# Each proposal waits for a roll call while a former quorum is open

- **Found by** a developer (a model), on adding the scenario `auditors` to CI.
- **How it showed.** Each `edit` took 1.58 s, where the fifth release takes 53 ms. The 120 edits fell behind the scenario's faults and approvals. The audit called one approved and missing, but it had been proposed while three of its supposed approvals ran, and none of those showed it.
- **Cause,** from reading. The tools close a former quorum once every daemon answers that it knows the successor. That history has changes of admins, and most members are off, so each proposal waits out the whole 1.5 s.
- **Still open.** No fix has been tried. The daemon could remember for a while who did not answer.
- **Test.** `scenarios/independent/run.sh auditors` fails. It is not in CI.
