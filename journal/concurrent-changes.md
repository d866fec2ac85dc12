# Changes that wait together

## The problem

One admin withdrew a rule while another added one. Each change held the network's whole list, so whichever landed second undid
the other, while `pending` said that approving both "joins them". Tags, networks and routes were differences already, but `--tag x`
and `--untag x` still came out by order, and order is decided by a race. An edit that failed in one part lost its withdrawals too:
taking a device out of network a, beside a change that took it out of b, left it in one of them.

The aim was that concurrent changes all keep their effect, give the same access in either order, and never grant what one took away.

## Options

`TestOtherWaysToMerge` holds all four. It makes random pairs of changes of every kind, on few enough subjects that they often meet,
and compares the result with what each change does alone. These are from `-races 10000 -v`.

| option | a withdrawal undone | a grant lost | differs by order |
|---|---|---|---|
| the later wins, as in format 1 | 77 | 77 | 454 |
| the first wins: a stale list of rules is skipped | 72 | 76 | 454 |
| rules as differences, applied in order | 55 | 47 | 355 |
| differences, with stamps | 0 | 97, each announced as a conflict | 0 |

Skipping the stale change was the first idea, as it needs no history. It fails because the stale one is as often the revocation. Differences alone
look like the fix, and do mend the reported case. They leave a wide new rule beside a narrow withdrawn one, and two withdrawals that empty the list, which
opens the network to everything.

## What was chosen

A change carries the number of withdrawals that its proposer had seen accepted, and the roster keeps the last 256. A withdrawal is then a filter: it applies
to what is there when it lands, and to each grant that lands later without having seen it. That is why order makes no difference, and why no rule needs a birth date.

- The stamp is a counter in the roster, not the entry's position. `Apply` knows no position, and a roster that counted entries would change its root with each.
- A change with no stamp applies as written. So format 1, changes that wait across the switch, and reseats need no second code path.
- A rule that overlaps what was withdrawn is dropped whole. Trimming it would log a rule that nobody read.
- Two different tags count as not overlapping. Asking the roster who has both would make the result depend on the order of tag edits.
- A number cannot just keep "the stricter of the old and the new": with one stale and one fresh change that differs by order. It takes the
  strictest of the values that nobody has knowingly replaced.
- `rules clear` beside another edit first left the network closed with only the new rule, which is order-free and stops care. Now the
  clear keeps what it cleared, and a concurrent edit puts that back.
- A first rule does not count as taking away what another first rule allows, or two of them would close the network. `rules set` does.

## What it costs

An admin can't take something away and give it back while the first still waits for approvals: the second is refused. Letting a change name
waiting ones that it overrides would allow that, and would make order matter again.

At first the same held until the first was accepted. A scenario that sets the lease twice while the vouchers are away then failed, and rightly: a saved change
lands before any that is proposed after it, so there is no race to settle. Taking the stamp from the saved entry would be wrong, since a rival entry may take
those counts. So a change names by id the saved ones that it reverses.

The roster forgets old withdrawals, and a change from before them then grants nothing. The first limit, 4,096 items, was too low: of five long lists of
rules that waited together, for five different networks, the last two took their old rules away and added none. It is now 16,384. The first bound on work
did the like, by treating every rule as forbidden once an entry had used it up. Now an edit that does not fit is refused whole.

Names, subnets and addresses still go to whoever lands first. Making those order-free would mean renaming a device that is already in use.

## The history

A device holds neither the roster of the time nor, unless it is a voucher, the entries to rebuild it. So what was overruled is written into the
entry, as the part itself and a reason's name. Text would have made every later change of wording a change of format.

## An edit ahead of its own device

At 155bf91, one of 250,032 simulator runs breaks `same-either-way`: `go test ./internal/proof/sim -run TestReplay -v -seed 50102286`.
The product is wrong, and the check is right. **An edit can land ahead of the addition of its own device, and is then lost.**

The addition of `new1` waits, unsaved. An admin approves it, and then proposes a tag for `new1`, by a clock that is about 22 minutes behind that of the addition's proposer.
The log is frozen, so no entry takes the tag yet. In that command the tool's draft has the tag last, as a fresh change. In the next it is
[an old approval](order-of-saved-changes.md#an-old-approval-in-a-new-opener), and `Ledger.carry` puts it ahead of the carried changes that seem newer, the addition among them.
The thaw is accepted in that order, and the tag fails with `not-a-member`. Stamps do not help, since an edit of a device that is no member is refused.

All devices agree on the result, and removals are safe, as they bar a key that is no member yet. But an edit that takes access away is lost in the same way:
in the test, a device keeps the tag that was taken from it.

Now an old approval never moves ahead of a carried addition that it needs.
Voters already accept that order, so no rule or format changes. With it, the seed makes the same thaw with the tag behind the addition, and passes. `TestAnEditStaysBehindTheAdditionOfItsDevice` fails without the fix.
The tests of `chain`, `roster` and `signer` pass, and so does `-seeds 50102000:50102500`.

That leaves one gap, which I read in the code and did not reproduce. `Session.cargo` also sorts by `Made`, so it could swap the two where the opener lists neither.
That sort needs the same rule.
