# One lost voter was told as two

**Showed.** One member of a meeting got tickets and closed their tab. The room's screen, the console and `results` then began "2 voters who came in time were not counted".

**Cause.** A voter waits at two gateways, and each counts them. The headline stated the sum as a fact, and said only afterwards that counts can overlap.

**Fix.** It says "Up to 2". The log has no voter numbers by which to tell overlaps. The voting page already gave the figure as the servers' own count.

**Test.** `TestTheTwoKindsOfWarning`.
