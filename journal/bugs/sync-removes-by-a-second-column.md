# A second column removed the laptop of an active nurse

- **Found by** an independent tester (a model).
- **How it showed.** Her status was "Active". "Disabled: Yes", for a disability, or "Active (pension scheme): No" removed her laptop.
- **Cause.** Words in brackets were dropped from a heading, and any one mark overruled the others.
- **Fix.** Those two headings are refused. A row whose marks disagree raises an alert and keeps its devices. So does an empty status in a file that marks its staff.
- **Cost.** A column headed "Disabled" must now be headed "Account disabled".
- **Test.** `TestMarksThatDisagreeWaitUntilTheyAgree` and `TestAColumnThatMayMarkLeaversIsNeverPassedOver`.
