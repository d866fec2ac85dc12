# A void change of the quorum overruled a good one

- **Found by** an independent tester (a model) of the admins' commands.
- **How it showed.** Quorums of 5 and 4 waited while the fifth admin retired. The first did nothing, and the second lost to it as less strict, so the quorum stayed 3.
- **Cause.** The merge compared what rivals asked for, whether or not it could be done. M had the same fault.
- **Fix.** From format 5 on, a threshold that there are too few to meet overrules nothing.
- **Test.** `TestAVoidThresholdOverrulesNoOther`.
