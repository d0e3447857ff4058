# The twelfth check

These are the results for the third group of fixes of 0.6.0, as they came. They are of release builds, run as separate processes on one machine.

**Testing models.** Three models that wrote none of the code found 10 bugs. Six more, who were given the fixes, found 16, many of them made by those fixes. Their checked records of clients showed no loss or fork, and one reordered stream.
Two runs with an upgrade broke lines of the checker, which the testing models put down to the old release's blocks. One of them did not check every entry.

**Upgrades.** Networks of 0.3.0, 0.4.0 and 0.5.0 opened under 42e2be0 with every validator voting. That of 0.5.0 was repeated on f39e518.

**Scripts.** Of the 96 scripts for the bugs of 0.5.0, 86 ran on f39e518 and passed. Two were cut off for lack of time. Eight need a patched liar and were not run on it, and nor was the checker.
On an earlier build, the script for one cut link failed once on an overloaded machine. Its cause was not proved.
