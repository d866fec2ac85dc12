# A returned standby reset a new member's connection

- **Found by** an independent tester (a model) of long runs.
- **How it showed.** A laptop was enrolled while the standby was down. After its return the pair was ready, but a takeover reset the connection of that laptop.
- **Cause.** The notes could arrive before the log, and those of an unknown member were dropped.
- **Fix.** Each query gives the position of the sender's log, and a change has the notes sent afresh.
- **Cost.** Each entry of the log sends the notes across the LAN once more.
- **Test.** `TestAStandbyThatWasBehindIsToldOfANewMembersConnection`.
