package operator

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quorumglass/quorumglass/api"
)

// warmMessages has protobuf build its tables for the messages that an operator first meets at a close. It would do so
// at their first use, and in a rush most members are at their first close.
var warmMessages = sync.OnceFunc(func() {
	for _, m := range []proto.Message{
		new(api.Sealed), new(api.Closed), new(api.Turnout), new(api.Hold), new(api.GiveShare), new(api.Share),
		new(api.CarryRequest), new(api.CarryResponse), new(api.Publish), new(api.CombineRequest), new(api.CombineResponse), new(api.Final),
	} {
		proto.Size(m)
	}
})
