# One gateway could make the console run the gateway's own poll, or pay twice

**Showed.** A gateway requested a poll with the draft's registrar and listed it as the organiser's, and the console mailed links for it. After a lost
reply, an empty list made the console say "not launched", and the next press paid again.

**Cause.** The console took a poll's number, or its absence, from one gateway's list.

**Fix.** It uses `Client.FindRequest`: a poll counts only if its proved record has this requester and this registrar, and "none" takes two gateways. A
saved request is settled by sending the same bytes, and becomes a draft again only after a final refusal.

**Cost.** With two gateways of which one is down or lies, a draft that [may be in a backup](launch-with-one-gateway-down.md) is not launched until a second honest one answers. Nothing is paid meanwhile.

**Test.** These fail on version 2.0:

    go test ./internal/organiser -run 'TestOrganiserLaunchTakesAGatewaysPoll|TestOrganiserLaunchPaysTwiceOnOneGatewaysWord|TestOneGatewayMakesTheOrganiserPayTwice'
