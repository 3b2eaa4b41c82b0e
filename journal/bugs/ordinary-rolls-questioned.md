# Two ordinary rolls were refused or questioned for nothing

**Showed.** LibreOffice saved a roll with the title "Members, January 2027", with semicolons and with tabs. Both files were refused, since a comma could be the separator, and the console had no way round that.
And for the headings "Name, Surname, Contact" the console asked whether "Name Surname" was a voter.

**Cause.** Only the row straight after the first was searched for an address, and after a title that is the headings.
The second came with [the fix of titles](voter-taken-for-a-title.md), which looks at the first row after the surname has been added to it.

**Fix.** The next twenty rows are searched. Headings get no surname.

**Cost.** None. A roll with such a title and no addresses is still refused, with what to do.

**Test.** Both fail without the fix:

    go test ./internal/organiser/roll ./internal/organiser -run 'TestATitleMayHaveAComma|TestHeadingsWithASurnameAreNotQuestioned'
