# A postal sheet, a price and a sound row were misread

**Found by.** An independent test of the clients.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| A second sheet, headed "Member name, Postal address", lost 30 of 42 members with no word | Only a bare "Name", an address or the first sheet's headings raised the doubt | So does a heading of people's names, or one of any names beside one of addresses | `TestNotesAndSummariesBesideAddressesAreNoSecondRoll` |
| `options: [$1,500, $2,750]` gave four options | YAML splits at each comma | Options and labels are refused where a comma may mark thousands | `TestAnOptionIsNotSplitAtItsThousands` |
| `--skip-bad-rows` left out a member's sound row as the repeat of their bad one | A row was noted before its weight and group were checked | A bad row is forgotten | `TestASoundRowIsNoRepeatOfABadOne` |

A test of these fixes found that `[1-100,101-200]` was newly refused, and that `[€1,50, €2,75]` and a sheet headed "Member, Address" were still misread. The same tests now have such cases.

**Not chosen.** Doubting every heading with the word "name" would refuse a summary by "Branch name". Doubting every comma before three digits would refuse `[50,100,200]`. So a list of bare numbers with no spaces is still split, as is `[1,500,2,750]`, unless a part begins with 0. The headings are English only.

**Cost.** More workbooks need `--first-sheet`, and `[50,100, 200]` needs its space. A repeat of a bad row is named only once that row is mended.
