# The order of a mass removal could not be imported

- **Found by** an independent tester (a model) of the limits.
- **How it showed.** After a removal of 25,000 devices, `import` refused the line that `order` printed.
- **Cause.** A line could take 1 MiB, and the longest order takes 5.
- **Fix.** A line may take 8 MiB.
- **Test.** `TestTheLongestOrderCanBeReadAsText`.
