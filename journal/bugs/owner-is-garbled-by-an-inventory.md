# An inventory in Windows-1252 enrolled another owner

- **Found by** an independent tester (a model) of everyday use.
- **How it showed.** The accents were replaced, so `remove --owner` later missed the laptop.
- **Cause.** Decoding replaces bad bytes, and nothing checked the owner.
- **Fix.** Such an owner is refused, with its line. `remove --owner` refuses if an owner that is logged garbled may be the same person.
- **Cost.** Such a file must be saved as UTF-8.
- **Test.** `admin_leaver.txtar` in `internal/people/cli`.
