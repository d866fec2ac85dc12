# A site that was restored whole had no way back

- **Found by** an independent tester (a model) of restores.
- **How it showed.** Two changes followed a backup, and then every device was restored. Every admin's command failed with `device-behind`, and no tunnel opened again. The rule for restored vouchers brought this in.
- **Cause.** A key signs nothing on an older log than it has seen, and kept only the hash of that log.
- **Fix.** The tool keeps the sealed checkpoint and recent entries beside the key, and gives them to a restored device that is behind. So the lost changes return, removals included. At first the copy was cut from the tool's own snapshot, and an independent tester found that a backup over 64 entries old refused it. The daemon now exports it with every hash that it holds. An override of the refusal was rejected, because it forks the log if any device holds them.
- **Still open.** An approval page keeps no such copy, and a hash cannot give a log back. Its desk is restored with the rest, so the copy would have to be in the browser. That has not been tried.
- **Cost.** A file of the membership's size beside each key, written after the signatures have left whenever the log has moved. A voucher that jumps far has a gap in its history.
- **Test.** The script `site_restored`, and `TestWhatAKeyKeepsServesABackupOfAnyAge` in `replica`.
