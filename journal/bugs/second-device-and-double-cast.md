# A second device's last screen misled, and a double tap on Cast threw

**Found by.** An independent test of version 4.0.

| Showed | Cause | Fix |
|---|---|---|
| A second device whose vote was refused showed the other ballot's receipt, and did not say that its own answers were not counted | It had the screen of one who only opens a used link | It says so, beside that receipt or contest |
| One who finished an election on a second device was told to check each contest, though all were counted | Contests that were cast here and elsewhere counted as different fates | The ballot is finished, unless this device's answers were refused |
| A double tap on *Cast* in an election threw "cast is not a function". The vote counted once | The review outstayed the first tap, and the second reached booths that were sending | The button takes one tap |

**Cost.** None.

**Test.** `TestFinishingOnASecondDevice`, and `voteTwice` in the voting page's tests.
