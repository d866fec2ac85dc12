# The audit doubted a true receipt

- **Found by** a run of the scenario `stampede`.
- **How it showed.** It said that a device had signed a receipt before it had saved the removal.
- **Cause.** The audit was wrong. The device lost power after its sync, and before it had announced that. It found the removal on its disk at each of four later starts, the first of them 30 s before the receipt was shown. The audit counted only announcements.
- **Fix.** The audit also counts a removal whose entry a device holds as it starts, before it hears any peer. A first attempt counted any bar found on the disk. A reviewer (a model) got a forged receipt past that, since a bar can be saved before its order.
- **Cost.** None.
- **Test.** The audit of that run's record, which then passed. `falsify.py` still has it catch a false receipt
