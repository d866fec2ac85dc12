# A thaw was refused, with advice to pardon a stolen key

- **Found by** an independent tester (a model) of freezes and reseats.
- **How it showed.** For an admin who had approved the stolen key's replacement, `thaw` said that it was already so.
- **Cause.** The retirement was judged against that admin's own waiting approvals.
- **Fix.** `thaw` signs that replacement again, and prints its id.
- **Cost.** None.
- **Test.** `admin_thaw.txtar` in `internal/people/cli`.
