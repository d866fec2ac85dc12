# The approval page hung through a theft

- **Found by** an independent tester (a model) of sizes.
- **How it showed.** An inventory of 1,000 devices and one rule waited, among 1,400 clinics with 20 rules each. A laptop was stolen, and the next admin's page answered after 111 s. `add --csv` and `approve` also took 0.12 s for each device.
- **Cause.** With eight cards or fewer, the desk ran every check before it answered, under the lock that each request needs. One check decoded and walked all rules of all networks, eight times for each device.
- **Fix.** The checks always run beside the requests, and a page with a theft on it does not wait for them. A preview indexes each roster's rules once, by their source, and looks only at those that can concern a device.
- **Cost.** A page with a theft on it shows its other cards as unchecked until it asks again.
- **Test.** `TestATheftWaitsForNoCheckHoweverFewTheCards` in `internal/people/desk`. The preview's speed has no timed test.
