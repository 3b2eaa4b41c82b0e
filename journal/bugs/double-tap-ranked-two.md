# A double tap ranked two candidates

**Showed.** On a phone, two taps 120 ms apart ranked the chosen candidate, and also the one who slid under the finger.

**Cause.** Each tap redraws the list. Removing and moving a candidate do too, as does any button that changes the screen.

**Fix.** The voting page and the console drop a tap that comes within 500 ms and 40 px of one whose control has left the page. Keys are not affected, and nor are controls that stay, such as a stepper's.
Keeping ranked candidates in place would need no timing, but would mend only adding.

**Cost.** Someone who moves a candidate with quick taps at one spot gets two moves a second at most. It was tried with Chromium's touch emulation, and on no real phone.

**Test.** `go test ./web/browsertest -run TestPages/DoubleTaps`.
