# `roll replace` replaced twice after a signal

- **Found by** reading, beside the same bug of `poll issue`.
- **How it showed.** A command that was signalled after its write finished all the same. The rerun ended the link that it had just written.
- **Cause.** It forgot its work without looking for a signal.
- **Fix.** It keeps its work after a signal, as payments do.
- **Cost.** Each change of a roll takes 0.2 s longer.
- **Test.** `TestAReplacementThatIsStoppedAfterItsReportIsMadeOnce`.
