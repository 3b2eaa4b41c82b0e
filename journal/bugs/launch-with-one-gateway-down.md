# With one of two gateways down, the console launched nothing

**Showed.** A draft that had just been written was refused until the second gateway was back. Version 2.0 launched it.

**Cause.** Every launch first looks for a poll that a backup of the draft may have made, and since [one gateway's word](console-took-a-gateways-poll.md)
is not enough for "none", every launch took two.

**Fix.** The desk remembers, but not in its file, which drafts were begun since it was last opened, backed up or restored. No backup has those, so
for them a look that gets no answer stops nothing. For any other draft it says to wait, or to launch a duplicate if the organiser knows that it never was.

**Cost.** Such a launch takes up to 15 s longer. For two consoles that launch at the same moment, see [two launches](two-launches-at-once.md).

**Test.** `go test ./internal/organiser -run TestANewDraftIsLaunchedWithOneGatewayDown`
