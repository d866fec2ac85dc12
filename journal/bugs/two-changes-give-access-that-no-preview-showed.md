# Two changes gave access that no preview showed

- **Found by** a developer (a model), with a property test that compares the gate's answers with the previews, for pairs of changes in both orders.
- **How it showed.** A rule asked for a tag and a network. One change gave a laptop the tag, and another the network. Approved by id, neither showed a gain. Nor did a tag beside a waiting rule for it, or a new route in an open network.
- **Cause.** Each change was previewed alone against what was saved. An open network's subnets were not counted as access.
- **Fix.** The prompt and the card say what a device gains "together with the other changes that wait", and who reaches a new route.
- **Cost.** A few more lines in a prompt. Admins who have not heard of the other change cannot be told.
- **Test.** `TestTwoChangesGiveNoAccessThatNoPreviewShowed`.
- **A second fault.** A retester (a model) found that a third waiting change could hide the gain, since the preview applied all that wait, and that one may never land. The preview now applies them a second time without what they take away, and shows the gains of both passes. Comparing each pair would have cost the square of the queue. The second pass runs only if some change takes something away. `TestAThirdChangeHidesNothingThatTwoGiveTogether` tries four kinds of third change.
