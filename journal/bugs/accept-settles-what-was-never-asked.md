# `directory sync --accept` settled a question that had not been asked

- **Found by** a reviewer and an independent tester (both models).
- **How it showed.** A refused run printed an id for "these people have left". Once the export was mended, that id also kept a leaver's laptop for good.
- **Cause.** The id left out the objections.
- **Fix.** The id covers the question, and each person and device that it is about.
- **Test.** `TestToAcceptARefusedPlanSettlesNothingElse`.
