# After a reseat, `order` printed too few signatures

- **Found by** an independent tester (a model) of reseats.
- **How it showed.** It said "These signatures remove" a stolen gateway, and printed two of five. A dark clinic imported them and kept the thief.
- **Cause.** For a logged removal it printed the entry's votes without counting them. A reseat can adopt an entry that is short of votes, and the ledger drops the order once the key is logged.
- **Fix.** It counts them. If they are too few it prints the order that the device noted when it barred the key. A device that has neither fails and says so, and with `--key` prints what it has as a part.
- **Cost.** None.
- **Test.** `order_reseat.txtar` in the commands' scripts.
