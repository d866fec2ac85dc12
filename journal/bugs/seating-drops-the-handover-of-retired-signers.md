# A seating drops the handover of retired signers

**Found by** an independent tester (a model) of changes of the quorum.

**How it shows.** Three admins sign against a thief and text it to a dark clinic, and are then replaced. Two who stay complete the order there. When the uplink returns only that clinic bars the thief, and head office's `pending` is empty.

**Cause.** By reading: the retirement hands the removal over, and the seating that must follow does not. `handOver` names only the orders that the ledger shows, and it no longer shows the retired admins'.

**Not fixed.** Nothing has been tried yet. Carrying the last handover's keys into the next is the first thing to try.

**Test.** `e2e/known/seating-drops-the-handover-of-retired-signers.py`.
