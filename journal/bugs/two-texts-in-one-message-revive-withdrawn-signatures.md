# Two texts in one message revived withdrawn signatures

**Found by** an independent tester (a model) of the fixes to how signatures are counted.

**How it showed.** A complete order that needs withdrawn signatures, imported together with one signature against another device on their list, removed that device too.

**Cause.** A fix caused it. Lines that the note calls whole were put in one bundle with every other line of the message.

**Fix.** Each note's whole lines have a bundle of their own.

**Cost.** None.

**Test.** `TestAnOrderOnTwoListsStandsAsTextDespiteWithdrawals`.
