# Gives the recorders of 3.0 and 3.1 the names that version 4.0 has.
s#\bclient\.(AskForLock|Voter|WithDefaults)\b#organising.\1#g
s#\br\.Client\.(Request|PassFor)\(#organising.New(r.Client).\1(#g
s#\bclient\.Answer\b#question.Answer#g
s#\borganiser\.(Mail|DefaultWording)\b#outbox.\1#g
s#\borganiser\.Text\b#store.Text#g
s#\borganiser\.(Consent|Renewal)\b#rollchange.\1#g
s#cli\.RenderResult#pollcmd.RenderResult, RenderElection: pollcmd.RenderElection#
s#"(.*/internal)/cli"#"\1/cli/pollcmd"; "\1/organiser/outbox"; "\1/organiser/rollchange"; "\1/organiser/store"#
s#"(.*/internal)/protocol/genesis"#&; "\1/net/client/organising"#
s#"(.*)/audit"#&; "\1/internal/crypto/question"#
