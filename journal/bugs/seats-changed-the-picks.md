# The same file gave each voter three picks, where it had given one

**Found by.** An independent reading of version 4's changes against version 3.1's guide, before the release.

**Showed.** The guide said that a pick allows one option unless `max` says otherwise. A mend of the console made that default the number of `seats`, for poll files, flags and the drafts that a console had stored. Both libraries kept the old one.

That is another electoral system, and nothing refused or warned. We ran one file with two seats on both versions. Five voters of a slate gave it all the picks that they could, and four picked its rival. Version 3.1 seated one of each, on 3, 2 and 4 votes. The new default seated the slate alone, on 5, 5 and 4.

**Cause.** An organiser may well forget `max` beside `seats`, and the mend guessed that all who leave it out have forgotten it.

**Options.**

- Keep the guess, with a step in the changelog. Whoever misses that step gets other winners, and no audit can tell.
- Refuse `seats` without `max`. That is safe, but stops files that have one documented meaning.
- **Chosen:** the default is one again. The editor and the guide say that seats do not change it, and the terms that are shown before paying give both numbers.

**Test.** `TestSeatsGiveAVoterNoMorePicks` in internal/organiser/plan.
