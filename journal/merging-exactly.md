# Merging exactly

**Problem.** The roster keeps 256 precedents, of 16,384 items in all. One edit of 8,300 phones overflowed that, and every change that waited beside it then lost its grants, its expiries and its rules.

| option | verdict |
|---|---|
| Raise the limits | Not tried. One change can name 100,000 devices, so some edit always overflows them |
| Keep restrictions, and still drop grants | Not enough. A clinic's first rules would still close it |
| Stamp each member with the revision of its last dropped precedent | Not tried. It changes every member's record, and cannot tell one tag from another |
| Only refuse in the tools | Kept for older formats. It makes admins propose again, and cannot stop a change that is already approved |
| Keep a trace of each dropped precedent | Chosen for format 5 |

A trace has 8 bytes for each device and each kind of thing that the precedent concerned. The roster keeps 4,096 traces, of 512 KiB in all.
A change is in doubt only where one trace has both its device and its kind. In doubt a grant is dropped, a stricter value holds, and the tools refuse to approve the change.

**Older formats.** The tools apply each waiting change twice: as the log would, and as format 5 would. They refuse to approve it if the results differ. So one rule covers every corrected case.
No removal is ever refused. One that overtakes an approved change can therefore still alter that change, until the log switches.

**Checks.** Entries commit to their notes as well as their rosters, so format 4 may not even gain a warning. `TestFormat4MergesAsItWasReleased` compares 500 seeded pairs with a digest from the fifth release's merge. It caught one slip in the first version.
`TestNeitherOrderNorABulkEditAltersWhatTwoChangesDo` tries such pairs in format 5.
