# New weights left one member alone with the old one

- **Found by** an independent test of the connectors.
- **How it showed.** Four of five holders of weight 100 were taken to 1 during a poll, and the totals showed the fifth's vote.
- **Cause.** `editor.checkSafe` looked only at the weight that a member gets.
- **Fix.** For members who stay, it looks at the one that they give up too. Nothing else was tried. Leaving the roll is never refused, and can still make a weight rare.
- **Cost.** Such a change takes `--votes-may-show`.
- **Test.** `TestANewWeightLeavesNoRareOneBehind`.
