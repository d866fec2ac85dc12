# A restored sync removed the laptop of someone who had come back

- **Found by** an independent tester (a model).
- **How it showed.** A backup brought back the export and the memory together. The next run removed a laptop that had been enrolled since.
- **Cause.** The list's age was compared only with the memory, and nothing recorded which devices a run had seen.
- **Fix.** The memory holds each device with its owner. A device that is newer than the file, or that was first seen after its owner had gone, waits for a person. A file that is older than the last, or a copy of an earlier one, is refused.
- **Cost.** If a hire leaves and nothing else has changed, the file equals an earlier one, and a person must accept it.
- **Test.** `TestAnExportThatIsOlderThanTheDeviceDoesNotRemoveIt` and `TestAnOldExportWithANewDateIsRefused`.
