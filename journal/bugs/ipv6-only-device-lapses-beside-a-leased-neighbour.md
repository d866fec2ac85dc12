# A device with only IPv6 lapses beside a leased neighbour

- **Found by** an independent tester (a model) of links.
- **How it showed.** With no fault, it renewed through its neighbour for 100 s, and then lapsed, still linked to it. It held if the neighbour was a voucher. The fifth release does the same.
- **Cause.** Not traced.
- **Fix.** None yet.
- **Cost.** None.
- **Test.** Its script in `e2e/known`, which is expected to fail
