package polls_test

import (
	"context"
	"fmt"
	"time"

	"github.com/quorumglass/quorumglass/polls"
)

// Errors are left unchecked here, for brevity.
func Example() {
	ctx := context.Background()
	network, _ := polls.Connect("genesis.json", "https://a.example.org", "https://b.example.org")
	key, _ := polls.LoadKey("me.key")
	lunch := []polls.Question{{Text: "What shall we eat?", Options: []string{"Soup", "Salad"}}}
	number, links, _ := network.Create(ctx, key, polls.Poll{Questions: lunch, Voters: make([]polls.Voter, 3), Closes: time.Now().Add(time.Minute)})
	for _, link := range links { // or send each to its voter
		network.Vote(ctx, link, []int{1})
	}
	result, _ := network.Result(ctx, number)
	fmt.Println(result.Questions[0].Totals)
}
