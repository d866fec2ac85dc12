# A stolen voucher proved its restored partner

- **Found by** an independent tester (a model) of restores.
- **How it showed.** One of two vouchers was stolen, removed and reseated away. The other was restored from before the theft. The stolen one answered its poll, and was served.
- **Cause.** One witness of every quorum holds each lost seal, but a reseat is sealed by the new vouchers alone.
- **Fix.** No one device proves a restore. One of two vouchers asks every device, and goes on once a second that kept its disk has answered, and none with anything newer. The admins can prove it instead. A second device that has been off since before the reseat would still agree with the thief. To wait for all devices would need the admins at nearly every restore.
- **Cost.** Half a second for each 256 devices. A mesh of two vouchers and only phones needs a quorum of admins after a restore.
- **Test.** `TestOneOfTwoVouchersDoesNotProveTheOtherAlone` in `replica`.
