# One tab's correction landed on another tab's file

- **Found by** an independent test of the connectors.
- **How it showed.** A poll was launched with Cy's link addressed to Bo, who had left.
- **Cause.** A reading named its file only by name, so a newer file left its version the same.
- **Fix.** The reading holds the file's digest.
- **Cost.** None.
- **Test.** `TestAReadingOfOneFileIsNotSavedForAnother`.
