# Old votes by fast clocks grew new at a restored voucher

- **Found by** the developer (a model) of the proofs of a restore, as a limit.
- **How it showed.** In a unit test. Admins whose clocks were 10 minutes fast voted at a laptop. The voucher was restored 5 minutes later, and refused those votes until their time came. It then took them for a new quorum's.
- **Cause.** Each vote's date was judged afresh at every step.
- **Fix.** A vote that was once from the future stays old for that run. **Still open** for votes that first arrive after their date, which are byte for byte what right clocks would have signed since. Only votes at the voucher itself would be sound, and [admins with phones cannot cast those](phone-admins-cannot-wake-a-restored-voucher.md).
- **Cost.** If a restored voucher's clock is set only after the admins have signed elsewhere, they sign once more.
- **Test.** `TestOldVotesByFastClocksDoNotGrowNew` in `replica`.
- **Since replaced.** That rule and its test are gone. Only [answers to a challenge](../unproven-disks.md) now speak for the admins.
