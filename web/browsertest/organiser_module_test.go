package browsertest

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/cli/devnet"
	"github.com/quorumglass/quorumglass/internal/cli/devnet/devnettest"
	"github.com/quorumglass/quorumglass/internal/net/client"
	"github.com/quorumglass/quorumglass/internal/net/client/organising"
	"github.com/quorumglass/quorumglass/internal/net/client/voting"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// organise runs a script that has an organiser and a plan, and returns what it prints. The
// organiser is given one gateway, and can reach those of the genesis unless it is alone.
func (n *network) organise(t testing.TB, gateway string, alone bool, script string) string {
	dead := httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(dead.Close)
	script = fmt.Sprintf(`import { connectOrganiser } from "../module/organiser.js";
		const [trueFetch, given] = [fetch, %q];
		let alone = %t;
		globalThis.fetch = (url, options) => trueFetch(alone && !url.startsWith(given) ? %q : url, options);
		const organiser = await connectOrganiser({ gateways: [given], networkId: "%x", key: %q });
		const plan = { questions: [{ options: ["For", "Against"], min: 1, max: 1 }], rollSize: 10, closesMs: Date.now() + 3600_000, committee: 3, threshold: 2, fee: 100, decryptWindowMs: 600_000 };
		%s`, gateway, alone, dead.URL, n.Genesis.ID(), n.treasuryFile(t), script)
	output, err := exec.CommandContext(t.Context(), needNode(t), "--input-type=module", "--eval", script).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return strings.TrimSpace(string(output))
}

func TestAGatewayPassesOffAnOlderPollToTheModule(t *testing.T) {
	n := startNetwork(t, "toy", 5, 1)
	liar := newWire(t, n.gateway)
	var first []byte
	liar.set("Submit", func(forward func() []byte) []byte {
		if answer := forward(); first == nil {
			first = answer
		}
		return first
	})
	if got := n.organise(t, liar.address, false, `console.log((await organiser.createPoll(plan)).id, (await organiser.createPoll(plan)).id);`); got != "1 2" {
		_, second := n.client.Job(t.Context(), 2)
		t.Errorf("poll 2 was made and paid for: %t. The two calls of createPoll returned polls %s", second == nil, got)
	}
}

func TestTheModulesDefaultCommitteeGrowsWithTheNetwork(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(11)})
	const open = "delete plan.committee; delete plan.threshold;"
	n.organise(t, n.gateway, false, open+"await organiser.createPoll(plan);")
	job, err := n.client.Job(t.Context(), 1)
	if must(t, err); job.Spec().Committee != 11 || job.Spec().Threshold != 6 {
		t.Errorf("among 11 operators the poll is %v", job.Spec())
	}

	large := newWire(t, n.gateway)
	large.set("GetStatus", func(func() []byte) []byte {
		return asJSON(&api.GetStatusResponse{TimeMs: time.Now().UnixMilli(), Operators: 31, OperatorsAway: 1})
	})
	large.set("GetQuote", func(func() []byte) []byte { return []byte("{}") })
	if got := n.organise(t, large.address, true, open+"console.log((await organiser.quote(plan)).committee);"); got != "21" {
		t.Errorf("among 30 the committee is %s", got)
	}
}

func TestTheModulesPollsHaveRegistrarsAndOrdersOfTheirOwn(t *testing.T) {
	n := startNetwork(t, "toy", 3, 2)
	const allPasses = "for (let place = 0; place < 11; place++) console.log(poll.issue(%s).pass);"
	check := func(poll uint64, passes string) {
		t.Helper()
		nonce, err := organising.New(n.client).RequestNonce(t.Context(), poll)
		must(t, err)
		registrar := organising.DeriveRegistrar(n.Treasury, nonce[:])
		opened, err := voting.New(n.client).Open(t.Context(), poll)
		must(t, err)
		if !bytes.Equal(opened.Job.Spec().GetRegistrar(), keyfile.Public(registrar)) {
			t.Errorf("poll %d has no registrar of its own", poll)
		}
		var serials []uint32
		for text := range strings.FieldsSeq(passes) {
			pass, err := client.ParsePass(text)
			must(t, err)
			must(t, opened.Crypto().CheckCredential(pass.Credential))
			serials = append(serials, pass.Serial)
		}
		if want := append(organising.ShuffledNumbers(registrar, 10), 10); !slices.Equal(serials, want) {
			t.Errorf("poll %d has the numbers %v, and Go gives %v", poll, serials, want)
		}
	}
	check(1, n.organise(t, n.gateway, false, "const poll = await organiser.createPoll(plan);"+fmt.Sprintf(allPasses, "poll.numberOf(place)")))

	first, err := n.client.Job(t.Context(), 1)
	must(t, err)
	_, err = organising.New(n.client).RequestAsRegistrar(t.Context(), n.Treasury, first.Spec(), nil) // as Go's Create does
	must(t, err)
	for _, number := range []string{"poll.numberOf(place)", "place"} {
		check(2, n.organise(t, n.gateway, false, "const poll = await organiser.poll(2);"+fmt.Sprintf(allPasses, number)))
	}
}

func TestTheModulePaysOnNobodysWord(t *testing.T) {
	n := startNetwork(t, "toy", 3, 1)
	want := func(t *testing.T, got, want string) {
		t.Helper()
		if got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}

	t.Run("a refusal that no replica signed", func(t *testing.T) {
		want(t, n.organise(t, n.gateway, false, `
			const honest = fetch;
			globalThis.fetch = async (url, options) => {
				const response = await honest(url, options);
				return url.endsWith("/Submit") ? Response.json({ message: "InsufficientFunds: no", details: [{ value: "CAs" }] }, { status: 400 }) : response;
			};
			const error = await organiser.createPoll(plan).catch((error) => error);
			globalThis.fetch = honest;
			console.log(error.reason, error.expiresMs > Date.now(), (await organiser.submitPoll(error.request)).id);`), "Unavailable true 1")
	})
	t.Run("one that they signed for another write", func(t *testing.T) {
		want(t, n.organise(t, n.gateway, false, `
			const honest = fetch;
			let kept;
			globalThis.fetch = async (url, options) => {
				const response = kept && url.endsWith("/Submit") ? kept : await honest(url, options);
				if (response.status === 400) kept = response;
				return response.clone();
			};
			const reasonOf = (plan) => organiser.createPoll(plan).catch((error) => error.reason);
			console.log(await reasonOf({ ...plan, threshold: 9 }), await reasonOf(plan));`), "InvalidJob Unavailable")
	})
	t.Run("a wrong clock", func(t *testing.T) {
		before, err := n.client.Balance(t.Context(), keyfile.Public(n.Treasury))
		must(t, err)
		want(t, n.organise(t, n.gateway, false, `
			const now = Date.now;
			for (const off of [6, -6]) {
				Date.now = () => now() + off * 60_000;
				console.log(await organiser.createPoll(plan).catch((error) => error.reason));
			}`), "WrongClock\nWrongClock")
		if after, err := n.client.Balance(t.Context(), keyfile.Public(n.Treasury)); err != nil || after < before {
			t.Errorf("the account went from %d to %d: %v", before, after, err)
		}
	})

	liar := newWire(t, n.gateway)
	liar.set("GetQuote", func(func() []byte) []byte { return []byte(`{"leastFee": "1000000"}`) })
	const quote = `console.log(await organiser.quote(plan).then(({ fee }) => fee, (error) => error.reason));`
	t.Run("a false quote", func(t *testing.T) {
		want(t, n.organise(t, liar.address, false, quote), n.organise(t, n.gateway, false, quote))
	})
	t.Run("a charge that is no amount", func(t *testing.T) {
		liar := newWire(t, n.gateway)
		liar.set("GetQuote", func(forward func() []byte) []byte {
			var quoted map[string]any
			json.Unmarshal(forward(), &quoted)
			return fmt.Appendf(nil, `{"leastFee": "%v", "charge": "Infinity"}`, cmp.Or(quoted["leastFee"], "0"))
		})
		want(t, n.organise(t, liar.address, false, `console.log(Number.isSafeInteger((await organiser.quote(plan)).maxCharge));`), "true")
	})
	t.Run("a false quote with no second gateway", func(t *testing.T) {
		const quote = `console.log(await organiser.quote(plan, { signal: AbortSignal.timeout(7000) }).then(({ fee }) => fee, (error) => error.reason ?? error.name));`
		want(t, n.organise(t, liar.address, true, quote), "TimeoutError")
	})
	t.Run("a true quote with no second gateway", func(t *testing.T) {
		honest := newWire(t, n.gateway)
		const labelled = `console.log((await organiser.quote(plan, { onLoneWord: console.log })).fee);`
		want(t, n.organise(t, honest.address, true, labelled), honest.address+"\n"+n.organise(t, n.gateway, false, quote))
	})
	t.Run("a quote that one gateway refuses", func(t *testing.T) {
		refusing := newWire(t, n.gateway)
		const refuse = `const honest = fetch;
			globalThis.fetch = (url, options) => url === given + "/quorumglass.v1.LedgerService/GetQuote" ? Response.json({ code: "invalid_argument" }, { status: 400 }) : honest(url, options);`
		want(t, n.organise(t, refusing.address, false, refuse+quote), n.organise(t, n.gateway, false, quote))
	})
}

func TestTheModuleQuotesByNoOldPrices(t *testing.T) {
	n := startNetwork(t, "toy", 3, 1)
	amend := func(number, seatFee uint64) {
		settings := n.Genesis.Settings
		settings.SeatFee = seatFee
		must(t, n.client.Amend(t.Context(), devnettest.Amendment(t, n.Network, number, settings)))
	}
	const quote = `console.log(await organiser.quote(plan).then(({ fee }) => fee, (error) => error.reason));`
	liar := newWire(t, n.gateway)
	var settings, quoted []byte
	replay := func(kept *[]byte) func(func() []byte) []byte {
		return func(forward func() []byte) []byte {
			if *kept == nil {
				*kept = forward()
			}
			return *kept
		}
	}
	liar.set("GetSettings", replay(&settings))
	liar.set("GetQuote", replay(&quoted))

	amend(1, 100)
	got := []string{n.organise(t, liar.address, true, quote)}
	amend(2, 10)
	got = append(got, n.organise(t, liar.address, true, quote), n.organise(t, liar.address, false, quote))
	if want := "300 Unavailable 30"; strings.Join(got, " ") != want {
		t.Errorf("before the prices fell, after it, and with an honest gateway in reach: got %v, want %s", got, want)
	}
}

func TestTheModuleSignsNoRequestWithoutALimitOnItsCharge(t *testing.T) {
	t.Parallel()
	n := startNetworkOf(t, devnet.Config{Gateways: 1, Stakes: devnet.EqualStakes(3)})
	got := n.organise(t, n.gateway, false, `const { openWrite } = await import("../module/net/write.js");
		for (const maxCharge of [undefined, 7]) console.log(String(openWrite(JSON.parse(await organiser.signPoll({ ...plan, maxCharge }))).request.maxCharge));`)
	if got != "2\n7" {
		t.Errorf("where the quote is 1, the limits are %q", got)
	}
}
