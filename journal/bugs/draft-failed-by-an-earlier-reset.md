# After a reset with loss, the console called new polls failed

- **Found by** an independent test of the connectors.
- **How it showed.** A draft that stood for a minute, or through a restart, was paid for and opened. The console showed it as ended by the reset, gave no links, and sent a callback for poll 0.
- **Cause.** `forgetLost` passed over polls with a nil record, but a draft's is empty. The failed record that it got outranked every true one.
- **Fix.** It passes over polls with no number. A stored failure of poll 0 is dropped on reading, which covers backups too. Nothing else was tried.
- **Cost.** None. A false callback that was sent stays sent.
- **Test.** `TestAnEarlierResetFailsNoDraft`.
