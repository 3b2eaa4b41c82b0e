# One consent to a rare weight let in every later one

**Found by.** An independent test of the organiser's tools, on real processes.

**Showed.** A poll had weights of 100 and 200. A latecomer was added with 300, and consent. The next was then added with 37, unasked, by the console and by `poll issue`. The result showed her vote.

**Cause.** `Roll.ExposedBy` looked only for a roll's first distinctive weight. A standing roll already judged each newcomer.

**Fix.** Each newcomer is judged by the crowd that they join. A poll that was made with distinctive weights, and says that votes may show, takes more as before.

**Cost.** Each such latecomer takes `--votes-may-show`.

**Test.** `TestOneDistinctiveVoterAdmitsNoOther` in internal/organiser/roll.
