# A few seconds of throttling paused the mail until a person came

Twenty refusals in a row paused the sender, and temporary ones counted. They now make it back off, and it goes on by itself.
`TestMailProviders` holds that against Exim. The same change mended `EHLO localhost` and international domains (`TestWhatARealServerIsSent`).
[The decision](../mail-for-providers.md) has the rest.
