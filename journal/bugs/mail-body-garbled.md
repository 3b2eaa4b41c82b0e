# A body in Windows-1252 was mailed garbled

**Found by.** An independent test of plain use.

**Showed.** Every accent reached the voters as U+FFFD.

**Cause.** The file's bytes were taken for UTF-8 unchecked.

**Fix.** UTF-8 is read, and UTF-16 by its byte-order mark. Anything else is refused with that cause, since a guess at a code page could garble it in another way.

**Test.** `TestABodyIsSentAsItWasWrittenOrNotAtAll`
