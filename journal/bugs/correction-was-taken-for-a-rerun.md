# A helpdesk's correction was taken for a rerun

- **Found by** a tester (a model), with real daemons.
- **How it showed.** `--expires 3d` landed, `--expires never` stalled, and `--expires 3d` again said "is accepted" and sent nothing. The mistake then landed. A repeated `--expires 20s` also sent nothing once the time had run out.
- **Cause.** A command was a rerun of any logged request that the roster still agreed with.
- **Fix.** It is a rerun only of the delegate's last request on the device, whether logged, queued or open, and only while that expiry lasts. A later use that the device cannot account for counts as such a request.
- **Cost.** After a request has been lost, a rerun spends a use.
- **Test.** `TestACommandIsARerunOnlyOfTheLastRequestOnItsDevice`.
