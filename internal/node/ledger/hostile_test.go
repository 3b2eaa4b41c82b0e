package ledger

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/quorumglass/quorumglass/api"
	"github.com/quorumglass/quorumglass/internal/net/hedge"
	"github.com/quorumglass/quorumglass/internal/net/rpc"
	"github.com/quorumglass/quorumglass/internal/sys/keyfile"
)

// A scrambler fills messages with edge cases, and with values that name real
// things, so that they get past the first check.
type scrambler struct {
	*rand.Rand
	names [][]byte
}

func pick[T any](s scrambler, choices ...T) T { return choices[s.IntN(len(choices))] }

func scrambled[M proto.Message](s scrambler, m M) M {
	s.fill(m.ProtoReflect())
	return m
}

func (s scrambler) fill(m protoreflect.Message) {
	fields := m.Descriptor().Fields()
	for _, i := range s.Perm(fields.Len()) {
		switch field := fields.Get(i); {
		case s.IntN(6) == 0:
		case field.IsList():
			for list := m.Mutable(field).List(); s.IntN(3) > 0; {
				list.Append(s.value(field, list.NewElement()))
			}
		default:
			m.Set(field, s.value(field, m.NewField(field)))
		}
	}
}

func (s scrambler) value(field protoreflect.FieldDescriptor, zero protoreflect.Value) protoreflect.Value {
	n := pick[uint64](s, 0, 1, 1, 2, 2, 3, 4, 33, math.MaxInt32, math.MaxUint32, math.MaxInt64, 1<<63, math.MaxUint64)
	switch field.Kind() {
	case protoreflect.MessageKind:
		s.fill(zero.Message())
		return zero
	case protoreflect.BytesKind:
		return protoreflect.ValueOfBytes(pick(s, s.names...))
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(pick(s, "", "a:1", "\x00"))
	case protoreflect.BoolKind:
		return protoreflect.ValueOfBool(n%2 == 1)
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(n))
	case protoreflect.Uint32Kind:
		return protoreflect.ValueOfUint32(uint32(n))
	case protoreflect.Int64Kind:
		return protoreflect.ValueOfInt64(int64(n))
	default:
		return protoreflect.ValueOfUint64(n)
	}
}

// untilAvailable makes a call again, as any client would, until it gets another answer than
// Unavailable, or than to wait because so many of its writes were refused.
func untilAvailable(call func() error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		err := call()
		rationed := api.ReasonOf(err) == api.Reason_REASON_OVERLOADED && strings.Contains(err.Error(), "writes that are refused")
		if (api.ReasonOf(err) != api.Reason_REASON_UNAVAILABLE && !rationed) || time.Now().After(deadline) {
			return err
		}
	}
}

func try[Request, Response any](c *cluster, call func(context.Context, Request) (Response, error), request Request) error {
	return untilAvailable(func() error {
		_, err := call(hedge.Pin(c.ctx, 0), request)
		return err
	})
}

func tryWith[Request proto.Message, Response any](s scrambler, c *cluster, call func(context.Context, Request) (Response, error)) func() error {
	return func() error {
		var none Request
		return try(c, call, scrambled(s, none.ProtoReflect().New().Interface().(Request)))
	}
}

// A handler that panics, or fails without a name, shows as Unavailable.
func TestHostileRequestsGetNamedAnswers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, nil)
	members := c.register(3)
	far := time.Now().Add(time.Hour)
	closing, voting := c.request(c.spec(time.Now().Add(votingTime))).makeKey(), c.request(c.spec(far)).makeKey()
	closing.vote([]uint64{1, 0, 0, 0}, 1)
	voting.vote([]uint64{1, 0, 0, 0}, 1)
	c.request(c.spec(far))
	c.accept(c.request(c.spec(far)).cancel(c.treasury))
	closing.close()
	c.settle()

	key, junk := members[0].public.Bytes(), make([]byte, 100)
	s := scrambler{rand.New(rand.NewPCG(1, 2)), [][]byte{
		nil, {1}, slices.Repeat([]byte{0xff}, 32), keyfile.Public(members[0].key), hashOf(nil), hashOf(key), hashOf(junk),
		make([]byte, closing.crypto.Params().ShareValueSize()),
	}}
	client := c.client
	submit := func() error {
		request := c.signed(pick(s, c.treasury, members[0].key, members[1].key), scrambled(s, new(api.Write)), pick(s, nil, nil, key, junk))
		return try(c, client.Submit, request)
	}
	// These have the caller's key, or they would go no further.
	submitBundle := func() error {
		bundle := scrambled(s, new(api.Bundle))
		bundle.Gateway = keyfile.Public(c.gateway)
		return try(c, c.intake.SubmitBundle, &api.SubmitBundleRequest{Bundle: bundle})
	}
	watch := func(ctx context.Context, request *api.WatchJobsRequest) (*connect.ServerStreamForClient[api.WatchJobsResponse], error) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := client.WatchJobs(ctx, altered(request, func(r *api.WatchJobsRequest) { r.KeepaliveMs *= 200 }))
		if err == nil && !stream.Receive() {
			err = rpc.Refusal(stream.Err())
		}
		return stream, err
	}
	calls := []func() error{
		submit, submit, submit, submit, submit, submit, submitBundle, submitBundle, tryWith(s, c, client.Submit), tryWith(s, c, watch),
		tryWith(s, c, client.GetAccount), tryWith(s, c, client.GetOperator), tryWith(s, c, client.ListOperators),
		tryWith(s, c, client.GetJob), tryWith(s, c, client.ListJobs), tryWith(s, c, client.ListBatches),
		tryWith(s, c, client.GetReceipt), tryWith(s, c, client.GetBlobs), tryWith(s, c, client.GetSlices),
		tryWith(s, c, client.GetCheckpoint), tryWith(s, c, client.GetLeaves), tryWith(s, c, client.ListRows),
		tryWith(s, c, client.GetFates), tryWith(s, c, c.intake.SubmitTotal), tryWith(s, c, c.intake.GetFrozenSum),
	}
	for i := range 300 * len(calls) {
		if err := calls[i%len(calls)](); api.ReasonOf(err).Retryable() {
			t.Fatalf("request %d: %v", i, err)
		}
	}
}
