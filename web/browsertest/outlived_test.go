package browsertest

import (
	"fmt"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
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
	inBrowser(t)
	b, n := startBrowser(t), startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3), Retention: time.Second})
	// An outlived contest is placed by its number, so the first must be launched first, as in any launch that is not repeated.
	u := n.unite(t, 2, 0).launch(board, firstSeat, firstSeat+1).launch()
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
