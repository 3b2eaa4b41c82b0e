# A workbook of 23 KB took 300 MiB

**Showed.** `roll check` of a sheet with thirty tags, one inside another, that each declared 65,000 name spaces. With 190,000 voters as well it took 343 MiB, where 256 are promised.

**Cause.** Each tag was bounded, and so was their depth. But the decoder keeps the name spaces of all the open ones.

**Fix.** A tag or a row shares its 512 KiB with the tags around it. Those two now get an error, at 70 and 86 MiB.
The two parts that are read whole may have 2 MiB, and not 4: filled with attributes, they took a long roll to 239 MiB.

**Cost.** A workbook whose list of sheets and names has over 2 MiB must be saved as CSV.

**Test.** `go test ./internal/organiser/roll -run TestHostileWorkbooks`, which fails without the fix.
