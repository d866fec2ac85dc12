# An unapproved retirement took a replacement's seat

- **Found by** an independent retester (a model) of the admins' commands.
- **How it showed.** One admin proposed `voucher remove`. The others replaced that device and rejected the retirement. The successor had no seat, and no prompt said so.
- **Cause.** [An earlier fix](retired-seat-returns-with-a-replacement.md) withheld the seat for any retirement that waited.
- **Fix.** Only an approved retirement withholds it. While one is undecided, the replacement is refused.
- **Cost.** The admins approve or reject the retirement first. `remove` does not wait.
- **Test.** `admin_seat.txtar` in `internal/people/cli`.
