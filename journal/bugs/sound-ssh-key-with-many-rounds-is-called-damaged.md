# A sound key with many rounds was called damaged

**Found by** an independent tester (a model) of what lies outside the mesh.

**How it showed.** A key from `ssh-keygen -a 2049` failed at its first signature, with advice to restore it from a backup.

**Cause.** The SSH library refuses over 2,048 rounds, and every such error was called damage.

**Fix.** The rounds are checked before the passphrase is asked for. The error says that the key is sound, and gives two ways to use it.

**Cost.** Such a key still needs ssh-agent, or fewer rounds.

**Test.** `TestTooManyRoundsAreNotDamage`.
