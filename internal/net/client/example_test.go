package client_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/client"
)

// This votes with a pass, and trusts nothing but the genesis file. Here must is a
// function of your own that stops at an error.
func Example_vote() {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	genesis := must(client.LoadGenesis(os.Getenv("QUORUMGLASS_GENESIS")))
	c := must(client.New(client.Config{Genesis: genesis, Gateways: strings.Split(os.Getenv("QUORUMGLASS_GATEWAY"), ",")}))
	defer c.Close()
	pass := must(client.ParsePass(os.Getenv("PASS")))
	poll := must(c.Open(ctx, pass.Job))
	ballot := must(poll.Make(pass, []client.Answer{{1}})) // the second option
	must(c.Cast(ctx, ballot.Data))                        // returns once the receipt is checked
	fmt.Println("counted in", poll.Job.Requested.Spec.Title)
}

// This runs a whole poll.
func Example() {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Minute)
	defer cancel()
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	genesis, err := client.LoadGenesis("genesis.json")
	check(err)
	c, err := client.New(client.Config{Genesis: genesis, Gateways: []string{"https://a.example.org", "https://b.example.org"}})
	check(err)

	// The organiser pays for the poll, and here is its registrar too.
	key, err := client.LoadKey("me.key")
	check(err)
	id, err := c.Request(ctx, key, &api.JobSpec{
		Title:     "Lunch",
		Questions: []*api.Question{{Text: "What shall we eat?", Options: []string{"Soup", "Salad"}, Min: 1, Max: 1}},
		Committee: 11,
		Threshold: 6,
		Registrar: key.Public().(ed25519.PublicKey),
		RollSize:  30,
		ClosesMs:  time.Now().Add(time.Minute).UnixMilli(),
	})
	check(err)
	pass := c.Issue(key, id, 0, 1)

	// A voter needs only the pass.
	poll, err := c.Open(ctx, pass.Job)
	check(err)
	ballot, err := poll.Make(pass, []client.Answer{{1}})
	check(err)
	_, err = c.Cast(ctx, ballot.Data)
	check(err)

	// Anyone can verify the result.
	observer := c.NewObserver()
	defer observer.Close()
	result, err := observer.Await(ctx, id)
	check(err)
	fmt.Println(result.Questions[0].Totals)
}
