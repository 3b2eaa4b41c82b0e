package rpc

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"
)

type lateBody time.Duration

func (b lateBody) Read([]byte) (int, error) {
	time.Sleep(time.Duration(b))
	return 0, io.EOF
}

func TestOnlyTheSenderOfASlowOrLargeBodyIsToldThatItIsBeingRead(t *testing.T) {
	for _, test := range []struct {
		size  int64
		takes time.Duration
		told  bool
	}{{LargeBody, readyAfter / 2, false}, {LargeBody, 2 * readyAfter, true}, {LargeBody + 1, 0, true}} {
		synctest.Test(t, func(t *testing.T) {
			recorder, request := httptest.NewRecorder(), WatchProgress(httptest.NewRequest(http.MethodPost, "/", lateBody(test.takes)), nil)
			request.ContentLength = test.size
			w, r := Quietly(recorder, request)
			io.ReadAll(r.Body)
			time.Sleep(time.Second)
			if told := recorder.Code == http.StatusProcessing; told != test.told || IsQuiet(r.Context()) == told {
				t.Errorf("%+v: the status is %d, and quiet is %v", test, recorder.Code, IsQuiet(r.Context()))
			}
			EndQuietly(r.Context())
			if w.(http.Flusher).Flush(); recorder.Flushed {
				t.Error("the end was flushed by itself")
			}
		})
	}
}
