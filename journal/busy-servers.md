# A server of thousands

**Problem.** Among 30,000 real daemons, flows into two busy servers fell silent for 3 to 17 s about 7,600 times. Clients took a late server for a broken path, and their searches kept it late.
