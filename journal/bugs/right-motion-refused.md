# A motion in the right order is refused if its "for" is a denial

**Found by.** An independent test of the last fixes, on real processes.

**Showed.** "Not for profit" before "For profit" was refused, and so was "Do not accept the resignation" before "Accept the resignation". Version 3.0 took both. The message asked only for the order for, against, abstain, so it invited a swap that would invert the result.

**Cause.** [The check of denials](motion-carried-by-its-noes.md#denials) sees only the options. Which of them is for depends on the motion's text.

**Fix.** In Go and JavaScript, the refusal adds that if the order is right, the options can begin with "Yes," and "No,". So does the changelog. That costs only a longer message.

**Not mended.** The refusal stays, since the same options are out of order in the opposite motion.

**Test.** `TestARefusedMotionIsToldHowToKeepItsOrder` in web/moduletest. `TestBugAMotionWhoseForIsADenialIsRefused` in internal/count is expected to fail.

## Mended in version 4

The guess is gone, with the tests that are named above: [the organiser now states it](../stating-not-guessing.md).
