# `devices --seen` grew with the square of the members

- **Found by** an independent tester (a model) of sizes.
- **How it showed.** One hub kept the sightings of all members. The command cost that hub 1.4 s of processor time among 16,000 members, and 36 s among 80,000.
- **Cause.** `Book.Page` sorted and copied the whole book for each page of 250 rows.
- **Fix.** The book keeps its order until a row comes or goes, and a page copies only its own rows. The hub now spends 0.5 s and 2.4 s.
- **Cost.** Four bytes for each row.
- **Test.** `TestAPageCostsOnlyItsOwnRows` in `internal/device/sightings`.
