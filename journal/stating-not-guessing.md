# The organiser states what version 3 guessed

**Problem.** Three guesses could give a wrong result with no fault at all: which of a motion's options is "for", whether `1,200` has thousands or decimals, and whether a comma in a YAML list is within a number. Each had been mended two or three times, by one more word or threshold. Each mend refused some sound input and left some wrong input, as [the sides](bugs/motion-carried-by-its-noes.md), [the weights](bugs/one-typo-divided-the-weights.md) and [the prices](bugs/commas-beside-a-currency-sign.md) show. No mend could succeed: "Keep the hall" before "Sell the hall" is right for one motion and wrong for its opposite.

**Choice.** Refuse what has two readings, before anything is paid, and name the way to say which is meant. That breaks some documented input, and the changelog has the steps. Nothing that is signed changes, so stored polls count as before.

## Sides

Wording is given by name. A list is taken only as Yes, No, Abstain or For, Against, Abstain. A comma and more words may follow each, since version 3.1 advised that. The voting page puts each side's word before its wording, so voters see a slip that the organiser missed. A copy of an old poll names its sides by the places in which they counted.

- **Keeping the 130 words of 25 languages,** for whole options only, would have spared "Ja", "Nein", "Enthaltung". We did not: the list is never whole, it had to be kept in Go and in JavaScript, and the page already translates the default words.
- **Sorting a list** such as No, Yes, Abstain would change the numbers by which programs vote, so it is refused.
- **Checking the signed request** is no longer possible, as it cannot show whether its options were named. The check is in each tool's own form of a question.

## The decimal mark

A text cell with one mark and three digits after it needs the mark stated. No other row is evidence: `0.75` beside `1.200` was how one typo came to divide a roll by a thousand. A cell with one reading needs nothing, such as `0.125`, `1.5`, `1,200.5` or a workbook's number. The refusal comes once, with the first row and both readings, where it came for each of 40 rows. A register keeps the mark for later files [with the same separator](bugs/kept-mark-misread-a-later-file.md). Our own files write 1.125 as `1.1250`, so that no kept mark can misread them.

**Cost.** A roll of true thousandths, such as `12.5 33.333`, needs one flag or one click.

## Commas in YAML

An unquoted comma between two digits is refused, in a list of texts or between braces. A list of bare integers with no spaces is spared, since `[10,20,50]` is common. `[1,500, 2,750]` and `[1,000,2,000]` are refused. At first that left `[1,500,2,750]` as four options, as in version 3.1. Such a list is now refused if a later item has three digits and the items neither rise nor fall. Refusing all with three digits would have refused `[100,200,500]`. The rule only ever refuses, and its cost is a space after each comma of `[101,205,103]`. The final checks found that `[1,50,2,75]`, two prices with decimal commas, was still four options. So the test of three digits went, and a bare list is taken only in order. `[1,500]` is still two options, since one would be no choice.

Refusing every unquoted text in brackets would have refused `[Ada, Bram]`, which every guide has.
