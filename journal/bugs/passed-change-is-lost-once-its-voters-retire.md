# A passed change is lost once all its voters have retired

- **Found by** the simulator, in landing seed 4508262933.
- **How it showed.** One of three admins proposed a change and took it back. The log passed it and retired a second admin, who then completed it at a cut-off desk. The proposer retired too. When the desk returned, the change was neither logged nor offered again.
- **Cause.** A device forgets a void entry that no serving admin voted for.
- **Still open.** Keeping it would take one line in `obsolete`, and was weighed only on paper. A thief of the retired keys could then put any rejected proposal back before the admins as saved, since a late vote has the same bytes as a forged one. Propose the change again.
- **Test.** `TestKnownIssueAPassedChangeIsLostOnceAllItsVotersHaveRetired`.
