# A region that a reseat passed over was never found, once the reseat's voucher was replaced

- **Found by** an independent tester (a model) of the core.
- **How it showed.** The only voucher's clinic was cut off. The admins reseated onto a spare, enrolled a new gateway, gave it the spare's seat and removed a thief. When the uplink returned nobody asked the old gateway, which went on renewing the thief's lease.
- **Cause.** [Only vouchers visited former hubs](returning-vouchers-never-hear-of-their-reseat.md), and the new one had never known this one's address. Every device that knew it was no voucher.
- **Fix.** The view names the vouchers that a reseat passed over, and every border that knew one as a hub visits it too. The tester's clinic now hears 1 s after its uplink returns.
- **Weighed.** To have only the reseat's vouchers go on visiting fails once the spare is switched off. To have borders visit every former hub would cost traffic in meshes that never had a reseat.
- **Cost.** After a reseat, a datagram in 10 s from each border to each lost voucher until it is removed, and one visit to each live one after each start. A tester (a model) counted more: 8 datagrams and about 36 TCP packets a minute.
- **Second fix.** That still took one voucher or border whose daemon knew the old hub. Comparisons of records now carry those hubs' records both ways over every link, so any one device will do. Having every device visit would cost each dead hub's address 980 datagrams a second.
- **Tests.** `TestBordersFindAPassedOverHubThatNoVoucherKnows` and `TestAPassedOverHubsRecordSpreadsFromAnyDevice`.
