# A console used only the gateways that it had joined with

- **Found by** an independent test of the clients over weeks of use.
- **How it showed.** The keepers replaced both gateways. The console's links named the new ones, but it saw no votes and sent no reminders.
- **Cause.** Its own list changed only when it joined.
- **Fix.** Whenever it follows a poll or a roll, it keeps any gateway that the keepers' signed settings list.
- **Cost.** None. A console that follows nothing while all are replaced must still be told an address.
- **Test.** `TestAConsoleKeepsTheGatewaysThatTheKeepersList`.
