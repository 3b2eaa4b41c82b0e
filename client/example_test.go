package client_test

import (
	"context"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/client"
)

// Errors are left unchecked here, for brevity.
func Example() {
	ctx := context.Background()
	network, _ := client.Connect("genesis.json", "https://a.example.org", "https://b.example.org")
	key, _ := client.LoadKey("me.key")
	lunch := []client.Question{{Text: "What shall we eat?", Options: []string{"Soup", "Salad"}}}
	number, links, _ := network.Create(ctx, key, client.Poll{Questions: lunch, Voters: make([]client.Voter, 3), Closes: time.Now().Add(time.Minute)})
	for _, link := range links { // or send each to its voter
		network.Vote(ctx, link, []int{1})
	}
	result, _ := network.Result(ctx, number)
	fmt.Println(result.Questions[0].Totals)
}
