package hedge

// A transfer that is ended for being long is begun again, on the same link, and is no quicker. So transfers end for standing still.

import (
	"context"
	"io"
	"time"

	"github.com/quorumglass/quorumglass/internal/net/limit"
)

// longestCall bounds a transfer that only just keeps moving.
const longestCall = 10 * time.Minute

type movedKey struct{}

// OnMove returns a context whose calls run moved at each stride of a large message.
func OnMove(ctx context.Context, moved func()) context.Context {
	return context.WithValue(ctx, movedKey{}, func() {
		moved()
		Moved(ctx)
	})
}

// Moved notes that a message of one of ctx's calls has got further.
func Moved(ctx context.Context) {
	if moved, ok := ctx.Value(movedKey{}).(func()); ok {
		moved()
	}
}

// Moving returns the body of an answer to one of ctx's calls, which reports its strides.
func Moving(ctx context.Context, body io.ReadCloser) io.ReadCloser {
	return limit.Strides(body, func() error {
		Moved(ctx)
		return nil
	})
}

// WhileMoving is [context.WithTimeout] for calls that may carry much: the time is given again at each stride.
// When it runs out, the context's cause is [context.DeadlineExceeded].
func WhileMoving(parent context.Context, stall time.Duration) (context.Context, context.CancelFunc) {
	return WhileMovingUpTo(parent, stall, max(stall, longestCall))
}

// WhileMovingUpTo is [WhileMoving] with a bound of the caller's own on the whole.
func WhileMovingUpTo(parent context.Context, stall, longest time.Duration) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(parent)
	last := time.Now().Add(longest)
	timer := time.AfterFunc(stall, func() { end(context.DeadlineExceeded) })
	return OnMove(ctx, func() { timer.Reset(min(stall, time.Until(last))) }), func() {
		timer.Stop()
		end(nil)
	}
}
