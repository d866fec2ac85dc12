# A retired admin's pass stranded a removal

**Found by** an independent tester (a model) of catching up. A quorum signed at a computer with which no member would sync, and no command offered a new pass.

**Cause.** The computer took an old summary as proof that it was welcome.

**Fix.** Each command asks a member afresh, and offers a new pass if none answers.

**Cost.** A round trip for each command there, or 10 s if nobody answers.

**Tests.** `TestAPassOpensTheLogOnlyWhileItsAdminServes`.
