# A retired voucher's seat returned with its replacement

- **Found by** an independent tester (a model) of the log and the admins' commands.
- **How it showed.** `voucher remove` and `add --replace` of one device waited together, and the new device was a voucher.
- **Cause.** A replacement names the new key as a voucher, and the log does not connect that with the old seat.
- **Fix.** The tool passes on no seat whose retirement is approved, and [waits for one that is undecided](unapproved-retirement-takes-a-replacements-seat.md). After a race it shows a CONFLICT, and `approve --all` leaves the replacement out.
- **Cost.** A quorum that approves it by id still gives the seat. Changing that would take a new format.
- **Test.** `TestAReplacementGivesBackNoSeatUnasked` in `internal/core/signer`.
