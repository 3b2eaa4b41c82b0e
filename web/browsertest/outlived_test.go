package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/protocol/records"
)

func TestTheModuleFindsAnElectionBesideOutlivedPolls(t *testing.T) {
	inBrowser(t)
	n := startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Retention: 2 * time.Second})
	n.organise(t, n.gateway, false, fmt.Sprintf(moduleVoters, n.Genesis.ID())+`
		const voters = [{}, {}, {}];
		const roll = await organiser.roll(await organiser.createRoll({ voters }));
		const contests = ["President", "Treasurer"].map((title) => ({ title, questions: [{ options: ["Ada", "Bram"] }] }));
		const launch = async () => (await roll.createElection({ ...shared, title: "Elections", voters, contests }, { save() {} })).polls;
		await (await organiser.election((await launch())[0])).cancel();
		const polls = await launch();
		await organiser.cancel(polls[1]);
		for (const began = Date.now(); await organiser.election(polls[1]).then(() => true, ({ reason }) => reason !== "Gone"); ) {
			assert.ok(Date.now() - began < 180_000, "the cancelled contest's details never go");
			await new Promise((resolve) => setTimeout(resolve, 200));
		}
		assert.deepEqual((await organiser.election(polls[0])).polls, polls);`)
}

func TestThePagesBallotIsWholeThoughACancelledContestIsOutlived(t *testing.T) {
	// With no note in its nonce it is placed by its number, so the first must be launched first, as in any launch that is not repeated.
	wantAWholeBallot(t, func(u *union) { u.launch(board, firstSeat, firstSeat+1) })
}

func TestThePageFindsAnOutlivedContestThatWasLaunchedOutOfOrder(t *testing.T) {
	wantAWholeBallot(t, func(u *union) {
		chair := organising.New(u.client)
		_, err := organising.Describe(u.specs[board], u.details[board])
		must(t, err)
		quote, err := chair.QuoteOnRoll(t.Context(), u.roll, u.specs[board])
		must(t, err)
		nonce := records.NamingNonce([]byte("any name"), records.ContestNote(u.details[board].Election, board))
		request, err := chair.SignOnRoll(t.Context(), u.Treasury, u.Treasury, quote.Spec, u.details[board], nonce)
		must(t, err)
		id, err := chair.Settle(t.Context(), request)
		must(t, err)
		u.polls[board], err = voting.New(u.client).Open(t.Context(), id)
		must(t, err)
	})
}

// wantAWholeBallot has a member vote once the board's contest is cancelled and outlived.
func wantAWholeBallot(t *testing.T, beginLaunch func(*union)) {
	inBrowser(t)
	b, n := startBrowser(t), startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Retention: time.Second})
	u := n.unite(t, 2, 0)
	beginLaunch(u)
	u.launch()
	must(t, organising.New(n.client).Cancel(t.Context(), n.Treasury, u.polls[board].Job.Id))
	time.Sleep(n.Genesis.Retention())
	page := b.incognito(t, "").open(t, phone, u.gateway+u.pathOf(0, 0))
	page.await("main", "Seat for Region 0")
	page.mark(1, president, firstSeat)
	page.encrypt()
	page.cast()
	page.await("main[data-screen=counted] #c0-fate", "Your vote was counted")
	u.wantCounted(page, 0, president, firstSeat)
}
