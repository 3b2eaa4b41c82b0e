# A weight of 1,200 was read as 1

**Showed.** Under three headings, `ann@example.org,1,200,` was taken, with weight 1.

**Cause.** A row that was too long was refused only if a surplus cell was filled.

**Fix.** An empty surplus cell is refused too, unless nothing can have moved: all rows are equally long, or the row has one filled cell. It is always
refused if three digits follow the weight after a comma.

**Cost.** A file that was written by hand with a stray separator on some rows must be mended.

**Test.** These fail on version 2.0:

    go test ./internal/organiser/roll -run 'TestAWeightWithACommaIsReadAsOne'
