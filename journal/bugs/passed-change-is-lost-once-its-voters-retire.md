# A passed change is lost once all its voters have retired

- **Found by** the simulator, in landing seed 4508262933.
- **How it showed.** One of three admins proposed a change and took it back. The log passed it and retired a second admin, who then completed it at a cut-off desk. The proposer retired too. When the desk returned, the change was neither logged nor offered again.
- **Cause.** A device forgets a void entry that no serving admin voted for.
- **Fix.** [A voter no longer passes its own vote](../passing-a-rejected-change.md) on a rejection, so this now needs a word that proves false. Devices also keep a void entry that had its quorum, if an accepted opener listed it and left out one of its changes. The change is offered as a proposal that nobody has approved. `approve --all` leaves it out, and one rejection drops it.
- **Cost.** A thief of the retired keys can put a rejected proposal back before the admins, but cannot make up a new one. Such an entry counts against its voters' quota, and goes with the recent history. A device of 66a9f5b0 refuses it, as before.
- **Test.** `TestAPassedChangeIsOfferedAgainOnceAllItsVotersHaveRetired`.
