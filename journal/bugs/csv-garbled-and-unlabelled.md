# CSV had no byte-order mark, and a ranking's figures no labels

**Showed.** The explorer's CSV and the command's mail merge began with no mark, without which Excel takes UTF-8 for the system's code page. A ranking's row had a total, and "0 5004 5003".

**Cause.** Only the console's downloads added the mark. One set of columns served every kind of question.

**Fix.** One function writes results, voters, links and passes, and adds the mark if there is more than ASCII. A mark on every file would break scripts for no gain. A result that a browser saves always has one. Rankings and scales get a labelled column for each figure, after the old columns.

**Cost.** A script that reads accented CSV by its first column's name must allow for the mark. The bytes were checked, and Excel itself was not run.

**Test.** `go test ./web/browsertest -run TestAHeadline` and `go test ./internal/cli -run TestCSVWithAccents`.
