# Paper ballots

**The problem.** [The format and both audits' checks](elections.md#paper) existed, and no organiser could make a return. The plan had been to strike a member off while the election is open, by ending their link. That [shuts them out of the roll's other polls](elections-in-the-console.md#paper-was-not-built).

## When a member is struck off

| Option | Verdict |
|---|---|
| End their link while it is open | They lose their vote in the roll's other polls |
| Give them a pass that expires, as a proxy's does | An expiry is a time, and is the same for every poll of the roll. Not built |
| A set of struck-off numbers in each job | A rule, state, proofs of fates and archive files, to save sorting some envelopes |
| **Only after the close, by the sealed rows** | **Chosen.** No link, rule or write changes, and there is no race: who voted online is fixed |

What is given up: the online ballot always wins over the paper one, even if the paper came first. The voting page says so.
It takes two steps, because a paper cannot be set aside once it is out of its envelope. The first names those to set aside, and only the second takes totals.

Members count as they were when the first contest closed ([4.1 goes by each contest's own close](bugs/paper-went-by-the-first-close.md)), by the store's history. One who leaves afterwards keeps their paper, and one who joins afterwards has none. A copy of the store that lacks that history refuses.

## The request says that it takes paper

The first design left the request alone. But the network never sees the return, so every member's link and the public page would have said "Elected: Ada" where the paper elects Bram.

| Option | Verdict |
|---|---|
| Advise a lock, or a line in the description | A wrong winner by default |
| A flag in the election's details | A result is read without the details, and outlives them |
| Put the return in the log | The log would seem to vouch for it, and a recount could not replace it |
| **`paper` in the request** | **Chosen.** Each of the three programs that count names no winner without a return |

That also moves a refusal to the launch: a transferable vote in such an election is refused before any paper is posted. And no organiser can add paper to an election after seeing a result that they dislike, unless voters were told.
All contests take paper or none does. Otherwise a member who voted online in the one that takes none would lose their paper in the rest.

## What paper does to the other rules

| | Choice | Why |
|---|---|---|
| The quorum, a base, the turnout | By both kinds | Those who are struck off stay among the voters |
| The minimum of ballots | Online only | The committee has opened or refused the total before any paper is known. A contest that failed takes no paper |
| A few papers | Counted, with a warning | The counters have seen them. To refuse would lose votes, and the combined less the online figures gives them away anyhow |
| Groups | Online only | Paper by group would be small totals that no rule withholds |
| A lock | The return is not locked | It has no online figure. The console keeps it sealed, as it does results |
| Weights | n papers weigh between the lightest n and the heaviest n who are struck off | The first check let n papers weigh n, so a count of heads passed for one of weights. Both audits now refuse that |

## Wrong guesses

- The form first had zeros for a contest in which nobody was struck off. A second, longer list keeps the form, so those zeros could have been signed. It is now blank, and blanks pass only where nobody is struck off.
- An empty file was taken for "no paper came". A failed export leaves the same, so it is refused.
- The module wrote fields that are zero, which the second verifier refuses. And Go's JSON has spaces that differ from build to build, while the certificate has the file's digest.

Of 133 variants of four lists, 121 gave the same result and 5 were refused with a message. The other 7 were emptied on purpose.

## Times

One run each, with a network of the toy profile on the same four crowded cores. Ten contests; a quarter of the members voted online in two each, and half were struck off.

| Members | `strike` | `paper` | `results --paper` | Go's `ResultsWithPaper` | JavaScript's `withPaper` | The return |
|--:|--:|--:|--:|--:|--:|--:|
| 12,000 | 1.0 s | 0.4 s | 0.6 s | 0.3 s | 1.8 s | 0.2 MB |
| 120,000 | 5.0 s | 1.1 s | 1.8 s | 1.7 s | 7.0 and 7.9 s | 2.3 MB |

JavaScript took 8.3 and 10.2 s while it encoded each row again after proving it. The libraries' sorting and signing read the same rows, and were not timed.
In Chromium, with two contests, six online ballots and a tenth struck off, the console took 0.3 and 1.5 s to strike off, and 0.7 and 0.8 s from signing until it showed the winners.
