# `directory sync --accept` settled a question that had not been asked

- **Found by** a reviewer and an independent tester (both models).
- **How it showed.** A refused run printed an id for "these people have left". Once the export was mended, that id also kept a leaver's laptop for good.
- **Cause.** The id left out the objections.
- **Fix.** The id covers the question, and each person and device that it is about.
- **A wrong later change** left each device's standing out of the id, so that a hire would not alter it. As a tester (a model) saw, an id for "has left" then covered "may have been renamed", which nobody had read. The standing is back.
- **Cost.** In a list with no account ids, a hire between the refusal and the `--accept` raises that doubt, so the plan must be read again.
- **Test.** `TestToAcceptARefusedPlanSettlesNothingElse`, `TestAnAcceptedPlanIsFinishedByTheNextRun` and `TestAHireThatRaisesNoDoubtKeepsAPlansID`.
