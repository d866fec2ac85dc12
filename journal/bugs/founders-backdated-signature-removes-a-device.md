# A founder's backdated signature removed any device

- **Found by** a design review (a model) of the membership rules.
- **How it showed.** A log began with one admin and grew to 5 of 9. The founder alone then signed against a device, with a date from the first entry. The device was barred, and its neighbours followed. With three founders it took two.
- **Cause.** A former quorum stood for ever if most of it still served and had dates from its time, and admins sign their own dates.
- **Fix.** The signers who still serve must also be most of today's quorum. Any former quorum but the last also needs as many signatures as a majority of today's admins. The last one shares an admin with each of today's quorums (A5), so with 5 of 9 no order has under five keys.
- **Cost.** An order that a dark site completes with a quorum which the admins then outgrow stands only there. `pending` shows it as outdated, and more admins must sign. Such an order has the same bytes as a backdated one, so no rule can keep one and refuse the other.
- **What was too weak.** The first condition alone let three of nine remove a device.
- **What is left.** Three admins with two retired keys still can, and devices of 58bc3ff still obey the founder.
- **Test.** `TestFalseDatesNeverMakeAMinorityAQuorum` in `internal/core/chain` tries every earlier date with one to five signers.
