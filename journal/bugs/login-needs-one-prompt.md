# AUTH LOGIN needed one exact prompt

**Found by.** An independent test of the connectors.

**Showed.** A server that prompted otherwise than with `Password:` gave "The connection to the mail server broke".

**Cause.** The library's client compares the prompt.

**Fix.** The name still goes with the command. Any prompt but one for the name gets the password. Answering purely by order, with no name in the command, was tried first, and failed at a server that expects the name there.

**Test.** `TestLoginTakesAnyPrompt`
