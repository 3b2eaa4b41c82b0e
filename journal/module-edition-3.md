# The JavaScript module in edition 3

**Problem.** The module had to make version 3's ballots and cast by stubs, while editions 1 and 2 stay in use. A voter's first load and the time to make a plain ballot had to stay about as they were.

## One prover or two

A second prover would have left version 2's untouched, at the price of a second worker or one twice the size. It was not built: the versions differ only in labels, layouts and a table.
So `crypto/format2.js` and `format3.js` hold the layouts, and the prover is shared. Both sets of Go's vectors hold it to its bytes.

A ranking's powers needed no path of their own. They follow the bits in x, so the rule treats them as further unknowns: each is a counter, and p₁ = v is an ordinary equality. Only the cubes are new.

| A pick of one in 16, `standard`, in Node | CPU ms for each ballot, in three runs of 150 |
|---|---|
| version 2.1's module | 104.9, 100.9, 100.2 |
| this one, version 2 | 102.0, 98.5, 99.7 |
| this one, version 3 | 100.0, 97.8, 97.4 |

Those took turns ballot by ballot in one process, with random seeds, on a busy machine. A first try, with a process for each and the same 60 seeds, made version 3 look a tenth slower. Grinding takes a time that depends on the seed, and the load changed between processes.

Gzipped, the voting page's script grew from 34.9 to 42.5 KB, and the worker from 14.5 to 16.6 KB. The page carries both ways of casting.

## Telling a replaced link at once

A replaced pass keeps its voter number, and `GetReceipt` names no generation. Every page could have called `GetFates` as it opened, which costs a proof. Instead a replica's `NotFound` says that the number's generation was raised, as it did for a revocation. Only those voters ask for the proof.

The device files a saved ballot under the voter number. A new link would have sent the old link's unsent ballot, and been told that it was withdrawn. So the page passes over a ballot of a lower generation.

## The schema

`log/schema.js` was kept by hand, with a test to say when it was wrong. Version 3 hashes the whole encoded spec, so one missing field refuses a true poll. It is now generated, from a list of the fields that the module needs.

## A click that failed under load

A browser test once failed with "Could not find node with given id". chromedp finds a node in one call and measures it in later ones, and the console redraws its live parts in between. That is read from the code; the failure was not reproduced.
The tests now find an element and its place in one script, and hold no node's id.
