# Swapping a gateway raises `site-dark` for a healthy site

- **Found by** an independent tester (a model) of the desk, the alerts and the audit.
- **How it showed.** A laptop had once stood in for a site's gateway. Much later the gateway was replaced by a running one, or removed, and every voucher said that the site had been silent since that outage.
- **Cause.** What was known of a site went with its speaker. With the old voucher's word dropped and the new one not yet heard, the stand-in's stale word was the best.
- **Fix.** A site keeps the last word of the vouchers that it has lost, also across a restart. If that one was in touch, whoever takes over has five rounds to be heard. A voucher that was down for over five rounds has no such word, and at first went by the stand-in's all the same. It now counts the new gateway as not heard since it started.
- **Cost.** A site that goes dark just before such a change is reported five rounds after the change, so up to 70 s late.
- **Test.** `internal/core/fleet/handover_test.go`.
