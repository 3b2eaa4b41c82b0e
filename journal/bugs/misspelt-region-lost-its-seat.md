# A blank or misspelt region cost members their seat's vote

**Found** by [the trial of an election](../trial-of-an-election.md), and left with a warning in version 4.0.

**Showed.** Members whose region was blank, or `Qubec`, made a group of their own, and could not vote for Quebec's seat. The launch warned, as it does of a region that rightly has no seat, and went on.

**Cause.** A group with no contest was never told from a slip.

**Fix.** The quote and the launch refuse, unpaid, a group with no contest that is blank, or is within a slip or two of a group that has one, or abbreviates it. `--leave-groups-out`, a tick in the console, or naming the group in any contest settles it. A launch that has begun to pay is not asked.

**Options.** Asking about every group with no contest guesses nothing, but would refuse the guide's own example, and every by-election.

**Left.** A name that is nothing like the right one, such as a town for its region, still gets only the warning. Northeast and Northwest raise the question needlessly.

**Tests.** `TestWhichGroupsMayBeMisspelt`, `TestAnElectionWithAMisspeltRegionIsNotLaunched`, and `readings.txtar`.
