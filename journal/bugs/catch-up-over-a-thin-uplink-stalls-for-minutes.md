# Catching up over a thin uplink stalled for minutes

**Found by** an independent tester (a model) of size and load.

**How it showed.** Behind 256 kbit/s, with four vouchers up, a device had not joined a mesh of 9,800 after seven minutes.

**Cause.** A piece took longer than the wait for it, so the next peer was asked for the same one. The copies shared the line, and each came later still.

**Fix.** The link says whether a message is still coming in. While an answer does, at 1 KiB a second or more and for up to 4 minutes, nobody else is asked for it. After 12 s other peers also get small direct pulls, so that one which drips on purpose keeps no removal back. The same join now takes 50 s and 1.4 MB.

**Cost.** A slow or lying peer holds a large piece up for 12 s, where it was 8 s, and for up to 4 minutes if [no other is much faster](slow-peer-is-waited-for-beside-a-fast-one.md).

**Test.** `TestAThinUplinkFetchesEachPieceAboutOnce`, at 128 kbit/s, and `TestAnAnswerThatDripsKeepsNoRemovalBack`.
