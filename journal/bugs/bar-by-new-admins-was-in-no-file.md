# A bar by new admins was in no file, and a restart stranded it

- **Found by** a tester (a model), with real daemons.
- **How it showed.** A clinic missed a change of admins and a removal of 2,000. Its gateway barred a thief while it fetched the log, and the uplink dropped. A file from that gateway barred nobody, and `order` said that it held no signature. After a restart, a laptop that had been off never barred the thief.
- **Cause.** The certificate was valid only by the authority entries of an unfinished checkpoint. Those were held in memory, and a file has room for only the head's checkpoint.
- **Fix.** A ledger stores the entries that a certificate rests on, verifies them again at its start, and passes them to its neighbours. Files and snapshots carry them and the certificate inside locks of no voucher set, as they do tallies.
- **Cost.** One more record on disk until the device has caught up. Release 9ee9c0cb passes over those locks, so it reads such a file as before, without the bar.
- **Test.** `TestABarByUnheardOfAdminsTravelsByFileAndAfterARestart` in `internal/core/replica`.
