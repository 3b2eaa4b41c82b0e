# A review of the fixes to elections, and of the module's check of dealings

A tester who wrote none of them read the fixes to paper, certificates, launches and restores, and tried them on real processes.

## What it found

- [A roll that was made again took the first one's history](second-roll-took-the-firsts-history.md).
- [A restore brought back an outdated return, and hid a lack of quorum](restore-undid-a-count-and-a-quorum.md).
- The module took a dealing with padding set, or an element of q or more, which Go refuses. That is a second spelling of the same dealing, and opens nothing else. It now refuses both: `TestTheModuleRefusesADealingWithPaddingSet`.

## What held

- Read beside Go's verifier, the module's has every other check: the sums, trits, folds, nonce, columns and length, the pinned keys, and t different dealers.
- It took 93 dealings that Go made, for every threshold from 2 to 32 at both profiles, with weights, groups, rankings and both forms of operator key. `TestTheModuleTakesTheDealingsThatGoMakes` keeps four such jobs. The slowest took 1.2 s.
- It repeats the second verifier's work, on purpose, and shares the prover's field, transform and chain.
- A return and archives of version 4.0 pass both verifiers, with members who joined and left between the closes, and a cancelled contest. So does the return that 4.1 then signs.
- A replaced link, a joiner and a proxy after the close do not cost a console its history.

## Leads

- A motion that closes by itself notes no quorum at its close.
- A member who is moved after their constituency has closed may back a paper in both. They send only one, so only the bound is loose.
- A restored draft can find a roll that a reset has closed. If its roll has been changed since, it finds its election and pays nothing, but says "Not every contest was launched".
- The module takes a gateway's word that an ended poll's details have gone, where Go checks the time.
- The module's check of dealings does not heed the caller's signal.
