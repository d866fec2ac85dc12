# The page approved a change of admins that closes a quorum while a site was dark

- **Found by** an independent tester (a model) of the approval page, by reading.
- **How it showed.** In format 4, a change of admins that outgrows a quorum ends its power to remove devices. `qmesh approve` refuses that while a voucher is silent, since its site may have obeyed such a removal. The page offered Approve.
- **Cause.** The desk ran the commands' checks, but applied them only to cards about vouchers and rivals.
- **Fix.** It applies them to any card for which `Session.ClosesUnasked` holds, which is what the commands go by.
- **Cost.** Such a card has no Approve button until every voucher has answered.
- **Test.** `TestAGrowthThatClosesAQuorumWaitsForTheDesksCheck` in `internal/people/desk/wallet`.
