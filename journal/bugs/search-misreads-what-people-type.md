# The pages' searches misread what people type

**Found by** an independent tester (a model) of the pages, in Chromium.

**How it shows.** "clinic c reception" found every clinic's reception phone. "pharmacy, clinic-c" and "tag:pharmacy" found nothing.

**Cause.** Each page had a search of its own, which split at spaces and matched parts of words. The "c" is part of "clinic".

**Fix.** Both use one search. It joins words that spell a network's name, and reads commas and the rules' prefixes. It joins no other words, or "reception phone" would miss a phone that is only tagged `reception`.

**Test.** `TestASearchReadsWhatPeopleType` in `internal/people/search`.
