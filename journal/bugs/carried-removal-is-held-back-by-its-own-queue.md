# A removal was logged behind a change that rested on it

- **Found by** the simulator, in seed 8245254.
- **How it showed.** Three admins proposed one removal apart. One proposal was saved with a change behind it. An opener carried another proposal, and logged it behind that change. The device was cut off on time.
- **Cause.** The opener moves the proposal that it carries up to the place of the one that it skips. But that proposal was queued behind a third change, which the clocks put last, and so it was held back.
- **Fix.** The removal takes along whatever it must follow. Voters already accept any order that the listed entries allow, so no rule changed.
- **Test.** `TestSeedsInWhichAChangeWasPassedOver`.
