# A test of the signing page raced the page

- **Found by** a developer (a model), who repeated the tests on a crowded processor.
- **How it showed.** `TestApprovingAllSignsOnlyWhatWasOnTheScreen` saw no reply to its tap on a resting card.
- **Cause.** By the code, as it failed only once: the test tapped as soon as the mesh had the signatures. The page could still be signing, and clears its message when it ends. Its own timer could also wake the card that the test had put to rest.
- **Fix.** The test waits for the signing to end, and keeps the card at rest. It asserts what it did before.
- **Cost.** None.
- **Test.** The same.
