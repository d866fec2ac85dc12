# Open faults after a false alarm or a report

**Found by** an independent tester (a model) of a theft from its report to the audit. The script is in `e2e/known`, says how the fault shows, and is expected to fail. The causes are the tester's, by reading.

| script | cause |
|---|---|
| `site-that-missed-format-3-refuses-texts-after-a-rejection` | `addOrder` refuses a lone signature that names a withdrawal, below format 3 |
