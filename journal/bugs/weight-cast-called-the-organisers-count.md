# The weight cast was called the organiser's count

**Found by** an independent test of version 4.0.

**How it showed.** With 52.5 present and one member voting from home, every output said "the 58.5 present, by the organiser's count". The organiser never counted that. A roll of 1,000 shares was likewise said to have 1,599.

**Cause.** A majority goes by the organiser's figure or by the weight cast, whichever is more. The views kept only the greater, and gave it the first one's name.

**Fix.** Where the ballots weigh more, a base has `given` too, in Go and in the module. The words are then "the 58.5 that voted, which is more than the 52.5 present by the organiser's count". No outcome changes, and a result that a console has saved already keeps its words.

**Test.** `TestAResultSaysThatItsMeetingLackedAQuorumAndWhoseFigureItsBaseIs`.
