# `remove` said "already removed" while the stolen namesake stayed

**Found by** an independent tester (a model) of the operator's and admins' tools.

**How it showed.** A laptop had once been replaced under its own name. Five admins ran `remove laptop.qmesh.internal`. Each was told that it was removed already, and the thief kept access.

**Cause.** A name's ending was checked for members and dropped for removed devices, so with a wrong ending only the dead namesake matched.

**Fix.** If a member has the name and the ending is wrong, nothing matches. Every command finds devices through that one function.

**Cost.** None.

**Test.** `TestAWrongEndingFindsNoRemovedNamesake`.
