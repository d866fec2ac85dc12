# The switch closed a quorum without asking a dark site

- **Found by** an independent tester (a model) of upgrades.
- **How it showed.** A new admin waited when the switch was proposed, and landed first. A dark site's removal then stood only there.
- **Cause.** Only the proposer checked, and only against accepted entries.
- **Fix.** The proposer also checks if a change of admins waits. Each approver checks if one waits, or has landed since the proposal.
- **Cost.** While a voucher is silent, such an approver must run `set format N --force`.
- **Test.** `switch-behind-admins.txtar` in the commands' scripts.
