# A voucher that missed the courier called a site `lapsed` too soon

- **Found by** a developer (a model), by reading.
- **How it showed.** Files had renewed a dark site's leases. A voucher that was out of touch while the courier's device ran did not know.
- **Cause.** Only that device told the vouchers.
- **Fix.** A voucher that takes a dark site's leases to be ending asks its collectors, which repeat what they have heard.
- **Cost.** Five datagrams each 100 s from each voucher, while some site is lapsed or about to be.
- **Test.** `TestAVoucherThatMissedTheCourierHearsOfItsFilesFromTheCollectors` in `internal/core/fleet`.
