# One model for four front ends

**The problem.** Version 4.0's sums were right, yet plain use could count shares twice, drop a weight, or judge paper by the wrong close. The organiser's rules were written again for the console, the commands, Go and JavaScript, and each had its own tests of cases that somebody had thought of.

**The test.** [`lab/elections`](../internal/lab/elections/doc.go) draws a roll, changes, ballots, faults and paper from a seed, and plays them through each front end. The model imports nothing of the product.

| Choice | Why |
|---|---|
| A front end may refuse a change during an election | They differ in what they can know, and a model that predicted refusals would be a fifth copy of the rules. Outside an election nothing may be refused, and during one at most two thirds |
| The model's rules ask what *could* now be cast | Waiting for somebody to cast it would miss most cases |
| A contest's size may be from the most that it had at once to all that it ever had | The manual has both wordings. They differ only if some left and others came |
| The commands and Node are processes | Only those can be killed. The console and Go's client are cut off by their context, and opened again |
| Round trips of 4 ms on simulated time | Idle nodes cost processor time for each simulated second. With 80 ms, a console's game took about twice as much |

**On version 4.0** the default seeds fail for all four: shares that can vote twice in the console, a second payment in the commands, and paper that goes by another close in both libraries. For that run, the libraries' newer calls for paper and for unweighted contests were left out. With an earlier mix of steps, seeds also showed contests of the wrong size.

**What it found since.**

- [A restored folder paid for an election again](bugs/restored-folder-paid-for-an-election-again.md). Mended.
- A restored draft of a roll with no poll was made again. That was known, and [is mended](bugs/only-a-file-knew-a-payment.md).
- A register that caught up with a change from an older backup could not add paper, if a contest had closed before that change. That [is mended](bugs/caught-up-register-refused-paper.md), unless it missed changes on both sides of the close.

**The model's own mistake.** It took a newcomer in place of a leaver who had voted for weight that votes twice, on a roll where everybody weighs 1. Such a contest counts members.

**Not played:** attendance, the end of proxies by time, retention, a lying gateway, faults of the nodes, a voter's changing their vote, and voting through anything but Go's client.
