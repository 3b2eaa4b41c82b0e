# An old tab cast its change over a later vote, and a lost change was not told

**Found by.** An independent test of [the page's notice](change-from-another-device.md), on real processes in Chromium. No release had it.

**Showed.** Each began with *Go on with my change*.

| The voter | Before | After |
|---|---|---|
| Left the tab, changed their vote in another, and opened the link in the first | The old answers were cast with no click: 3-2 was published as 2-3 | The page shows them and asks: 3-2 |
| Lost the signal, and came back after the seal | "This link has already voted" | "Your change was not counted" |
| Had not voted | The answers were wiped, and an open form shown even after the close | They are offered as a first vote, or the close is told |

**Cause.** A sealed ballot is bound to its turn, but a kept notice replaced whichever ballot was last. And only a receipt with the green tick was compared with the change that the device had begun.

**Fix.** A click holds for one turn: that of the last receipt which the page had seen, or else the first. If the last ballot is a later one, the answers go back under review, with their tickets. A tab that is loaded again also asks if that ballot was counted after the click, which alone shows a first ballot cast later with the same code. The device remembers a change that has no ballot yet, and no receipt passes for it.

| Not chosen | Why |
|---|---|
| Compare times only | A device's clock can be fast |
| Look in the device's own receipts | They know nothing of another device |
| Ask at every reload, and only then | A tab that sleeps through a later vote is never reloaded |

**Cost.** One who had already changed their vote elsewhere must click once more when the network is back, and before the seal. A device that lost a change goes on saying so after a change from another device. A notice that is left is not withdrawn, so the result can warn of it.

**Test.** `TestAChangeOfAnUnseenBallotReplacesNoLaterVoteAndItsLossIsTold`.

## Later

The rule of one turn asked again after any older change from elsewhere, and missed a first ballot that came later. It has given way to [a comparison of times](earlier-change-replaces-the-later.md).

An independent test of the first fix saw four more things, and a later one a fifth.

| Showed | Fix |
|---|---|
| An old tab cast with no click after *Keep my vote as it is* in another | The device notes when the vote was kept. A tab whose click is older gives its change up, and if it is open withdraws its notice |
| A device that lost a change said so even after another device's change had counted | It says that a later ballot stands, and that its own was never sent. Dropping the word of the loss was not chosen: the other ballot may have been chosen first, and only counted later |
| A reload at the question dropped its warning, and the button that keeps the vote | The doubt is kept with the answers |
| A change that was counted after an outage at the close, or was given up for the old vote, left a warning of two voters | Each gateway took a failed look-up for a voter. Go marks such look-ups with a header, which gateways up to 3.1 do not let a browser send. The page and the module now add `?notice` to the URL, which those ignore |

A tab that is away while the vote is kept cannot withdraw its notice, so the result can warn of that.

**Tests.** `TestAChangeThatIsGivenUpIsNotCastAndLeavesNoWarning`, `TestAChangeThatIsCountedAfterAnOutageLeavesNoWarning`.
