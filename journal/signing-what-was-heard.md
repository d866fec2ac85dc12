# Signing what was heard

## The problem

[The first design](withdrawals.md) stopped a withdrawn signature only where the withdrawal had arrived. It rested on one rule: an honest device never holds a quorum
that it has not obeyed. Every cache, disk and file had to keep that rule, and at 56a1ef9 several did not.

| how we knew | what happened |
|---|---|
| Real daemons, with a quarantine | Four admins signed and withdrew, and a fifth signed. A laptop that had merely been off started, met the fifth signature before the withdrawals, and removed the phone for good |
| Real daemons | An old export held five votes on a queued change, of which one was withdrawn since. Importing it landed the change |
| 5 of 200,000 simulator runs | A change took effect after one of its votes was withdrawn |

The simulator had missed the first. Its devices passed a signature on once, while the daemon keeps recent urgent messages and offers them again to any peer that differs. Its check
also blamed only a device that had itself heard the withdrawal, and the laptop had not.

## Options

| option | |
|---|---|
| Clear each cache when a withdrawal comes, and send withdrawals first on each path | The first design, extended. A device that is off hears nothing, so it cannot cover the laptop |
| Make a device that starts wait for withdrawals before it counts | Rejected on paper: it delays real removals, and a cut-off site would wait for ever |
| Sign consent apart from position, and let any admin's agent place it | Not built. Consent would be an order's signature, which is the very thing that came back, so it needs the rule below just the same. It would simplify the planner, not this |
| A new signature names the old signatures that it counts with | Rejected on paper: admins who sign at different sites could no longer add up |
| A signature names the withdrawals that its admin had heard | Kept |

The kept rule moves the question from the device that counts to the admin who decides. The fifth admin had heard, and says so under its signature, so no
order of arrival matters. What is left is a true race, which stands and is reported.

## Details that it forced

- **Changing one's mind.** Others have signed "admin 1's signature is withdrawn", so admin 1's next one must differ. It names its own last word, and a signature is struck only by a higher serial than its own.
- **Liars.** If a struck signature counted nowhere, one admin could strike all the others. So a quorum is any k signatures that fit together, and a liar spoils only its own.
  That is a search for a clique. It is skipped when nothing is withdrawn, bounded at 4,096 steps, and checked against brute force on 500 seeds.
- **Queued entries.** A quorum that waited for its parent used to be undone by a withdrawal. But that quorum may be in any file, and a device cannot tell it from an entry
  that was saved elsewhere. Now the fifth vote decides, `reject` refuses afterwards, and the code that took such quorums apart is gone.
- **A lower quorum** decides an order with no new signature, so nobody says what was heard. I had missed that. In seed 428527 at 12462c8 two withdrawn signatures came together just after the quorum fell from three to two.
  The entry that lowers it now holds the withdrawals that its proposer had heard. That seed's came later, and no rule helps there: a device that had not heard would rightly bar the key, and the rest must follow.
  Having voters refuse an entry that omits a withdrawal was rejected on paper, since one admin could then block its own retirement.
- **Old devices** cannot read such a signature, so it needs format 3. An empty list is left out, and the usual order keeps its bytes.

## What it gains and costs

With only the rule taken out, `TestWithdrawnSignaturesReturnByNoRoute` removes the phone and `TestAnOldFileLandsNoWithdrawnVote` lands the change. The simulator's new check,
`withdrawn`, asks what each admin's tool had read, and not what the signature says. It caught the missing rule within 700 seeds.

| | 56a1ef9 | format 3 |
|---|---|---|
| an order with one signature and no withdrawal, and as text | 138 bytes, 159 characters | the same |
| with one withdrawal named | | 175 bytes, 211 characters |
| with four | | 283 bytes, 355 characters |
| `chain`'s `BenchmarkOrder/new`, three runs on a busy machine | 172 to 225 µs, 75 allocations | 176 to 229 µs, 160 allocations |
| `BenchmarkOrder/repeat` | 1.0 to 1.2 µs | 1.4 to 1.9 µs |

It is more code, not less. The rule that a device makes up no quorum with what it knows to be withdrawn stays, since it still saves a phone when the deciding admin had not heard and its device has.

## The seeds that used to fail

Any change to the code gives a seed another meaning, so that these seven pass now shows little. Each was therefore replayed at 56a1ef9, to find its cause.

| seed | cause | now |
|---|---|---|
| 3019470, 3058761, 3094084, 3186981 | The entry had its quorum before the withdrawal was heard, and was only waiting for its parent. They pass there once the check looks at that moment | Such a change is decided, and a late withdrawal is reported |
| 3066535 | The second voter signed at a device that had been given the withdrawal. Another device then got both votes together | The vote names the withdrawal |
| 3121266 | Two admins had rejected a cancellation. The commands refused that, but the rules did not. It passes there once they do | The rules ignore it |
| 2016836 | Three admins with a quorum of three had lost the vouchers. The entry to follow lacked the vote of an admin whom it retired, so no motion could adopt it | The tools were right: this needs `--vouchers-destroyed`. The oracle had not counted that entry's votes |

## Two ways round the device's own rule

At 3d17206, 2 of 200,000 runs broke `still-meant`. The check had been corrected several times, so it was the first suspect. It was right both times, and is unchanged.
Printing the votes held and arriving, wherever they added up to a quorum, showed two faults in W3. W1 held in both: no voter had heard of the withdrawal that was passed over.

| seed | what happened | the rule now |
|---|---|---|
| 40173247 | A quorum that arrives whole stands, and the ledger judged that by who had voted. A file had three voters and was no quorum, since one vote struck another. The device held the struck admin's newer vote, counted that as the file's, and so let in the third, which it knew to be withdrawn | A held vote is part of what arrived only if the arriving one names the same withdrawals |
| 1040038484 | One bundle brought a withdrawn vote and then the vote that would complete it. The ledger let the first go, but had already put it in its news. Both were passed on, a batch joined them in one record, and the next device had to take that as a whole quorum | The news holds no vote that the ledger has let go |

The first fix alone mends only the first seed. `TestAFileIsWholeOnlyByItsOwnVotes` and `TestNewsHoldsNoVoteThatTheLedgerLetGo` fail without their fixes, and use no seed.
Reading the code showed a third way, which no run had: a batch keeps an admin's earlier vote after the ledger has replaced it, and the earlier one may fit votes that the later does not.
So a replaced vote now ends the batch, as a dropped one already did.
Afterwards the 3,039 runs with second thoughts that `-seeds 40170000:40178000` gives all passed. That is far too few to show a fault this rare, so the tests are the evidence.
