# The audit doubted a true receipt

- **Found by** a run of the scenario `stampede`.
- **How it showed.** It said that a device had signed a receipt before it had saved the removal.
- **Cause.** The audit was wrong. The device lost power after its sync, and before it had announced that. It found the removal on its disk at each of four later starts, the first of them 30 s before the receipt was shown. The audit counted only announcements.
- **Fix.** The audit also counts a removal that a device finds on its disk as it starts, before it hears any peer.
- **Cost.** None.
- **Test.** The audit of that run's record, which then passed. `falsify.py` still has it catch a false receipt
