# A removal that was decided at a computer with a pass named no signers

- **Found by** an independent tester (a model) of the fixes to reports and records.
- **How it showed.** The fifth signature was made at an admin's computer that is no member. The voucher, connected throughout, named no signer in `log` or in the record.
- **Cause.** That computer sent the certificate only in datagrams, which members do not take from a stranger. The voucher learnt of the removal from the entry's votes.
- **Fix.** It also sends the certificate over its links, ahead of the entry.
- **Cost.** One more message on each of its links.
- **Test.** `TestAComputerWithAPassHandsInTheCertificateThatItCompletes` in `internal/core/replica`.
