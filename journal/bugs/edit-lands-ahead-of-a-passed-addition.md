# An approved edit could land ahead of its device, and do nothing

- **Found by** a model, asking what agents change by passing slow changes at once.
- **How it showed.** An admin proposed a device, and then a tag for it. Agents passed both for a later change. The edit then left `pending` until the addition landed, and if its last approval was already on its way, it could be logged first, to no effect.
- **Cause.** The planner kept an edit behind its device's addition only while that addition was in the queue.
- **Fix.** No tool gives a change a place ahead of an addition that it needs, while somebody backs that addition. The change stays in `pending`, and names the addition as what it waits for.
- **Cost.** None.
- **Test.** `TestAnApprovedEditWaitsForAnAdditionThatAgentsHavePassed` in `internal/core/signer`.
