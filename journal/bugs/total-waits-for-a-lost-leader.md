# A total waited a second for a leader that was gone

Boxes offered it only to the leader that they had last heard of, for a second. `split-at-close` lost a third of its decryption window so ([the figures](../lab-in-edition-3.md#the-first-runs)).

The other replicas now get it after a quarter of that, unless the leader has taken it. Test: `TestATotalSoonPassesOverALeaderThatDoesNotTakeIt`.
