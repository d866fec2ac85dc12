# `rules set` refused what `rules show` printed

**Found by** an independent tester (a model) of an admin's work.

**How it shows.** Once a device that a rule named was removed, the rule showed its key, and `rules set` answered `not-a-member`. Reading found two worse cases. A member that had taken that key's digits for its name would have got the rule. And a listing of every network was read as one network's rules.

**Cause.** `device:` took only a member's name, and a network's heading is a comment.

**Fix.** `device:` takes a key before a name, and a rule in force is always read as it is shown. A listing of every network says so in its first line, and is refused.

**Test.** `TestARuleIsReadBackAsTheSameDevice` in `internal/core/policy`, and `rules_text.txtar` in `internal/people/cli`.
