package client_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"time"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/client"
)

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

	// The requester pays for the poll, and here is its registrar too.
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
		Fee:       1000,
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
