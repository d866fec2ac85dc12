# A revoked helpdesk's removal proved a restored voucher

- **Found by** an independent tester (a model) of [the fix for agents that trusted one](agents-trust-a-restored-voucher.md).
- **How it showed.** The voucher had lost a waiting revocation. A thief of the helpdesk's key asked for a removal, and then had a device of its own admitted.
- **Cause.** Agents approve a removal with no current view. They also voted for its entry, and the voucher took those votes for the admins' word that it had lost nothing.
- **Fix.** An agent that has adopted a delegate's change casts no vote until a quorum of vouchers answers, which restored ones do not. It still signs the order. The adopters are a quorum, so the other agents cannot save an entry without them. A reseat that its owner has approved is exempt.
- **Cost.** At a dark site, such a removal is in force but not saved until the site returns, and those agents cast no other vote meanwhile. An admin's own command still votes.
- **Test.** `TestAgentsCastNoVoteForADelegateWhileTheVoucherIsUnproven` in `cli`.
