# A superseded policy file brought back a dropped rule

- **Found by** a developer (a model), while reproducing [a like bug](waiting-policy-brings-back-a-cleared-rule.md).
- **How it showed.** A rule was taken out of the file while the change that added it waited. Another admin applied the new file with success, and `approve --all` then landed the rule.
- **Cause.** `policy apply` looked only at waiting changes that its own admin had approved.
- **Fix.** It refuses while another file's change waits that would allow what this file does not.
- **Cost.** That change must be rejected or land first.
- **Test.** `policy_superseded.txtar` in the commands' scripts.
