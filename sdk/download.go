package sdk

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"
)

const (
	// minProgressBytes of a response restart its timeout.
	minProgressBytes = 256 << 10
	// maxTimeoutCount timeouts bound a whole response, so that a faulty node cannot send a large one for hours.
	maxTimeoutCount = 20
	// silenceTimeout without a byte of its response, a pool's GET is sent again.
	silenceTimeout = 2 * time.Second
)

// reply is a complete successful response.
type reply struct {
	statusCode int
	header     http.Header
	body       []byte
}

func (c *Client) fetchReply(ctx context.Context, r request, maxBytes int64) (reply, error) {
	ctx, cancel := context.WithTimeout(ctx, maxTimeoutCount*c.timeout)
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	session := c.getSession()
	unregister := context.AfterFunc(session, func() { abort(context.Cause(session)) })
	defer unregister()
	if c.isHedged.Load() && r.contentType == "" {
		return c.downloadHedged(ctx, r, maxBytes)
	}
	return c.downloadReply(ctx, r, maxBytes, func() {})
}

// downloadHedged repeats a silent request on a new connection, because a pool's probes cannot see that one
// connection has died. The first attempt goes on, since its node may only be slow, and its next byte ends the second.
func (c *Client) downloadHedged(ctx context.Context, r request, maxBytes int64) (reply, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type outcome struct {
		reply
		err error
	}
	var second atomic.Pointer[outcome]
	var cancelSecond atomic.Pointer[context.CancelFunc]
	timer := time.AfterFunc(silenceTimeout, func() {
		ctx, cancelAttempt := context.WithCancel(ctx)
		defer cancelAttempt()
		cancelSecond.Store(&cancelAttempt)
		c.Close() // The idle connections may have died too.
		startTime := new(time.Now())
		c.unansweredSince.CompareAndSwap(nil, startTime)
		markAnswered := func() { c.unansweredSince.CompareAndSwap(startTime, nil) }
		defer markAnswered()
		result, err := c.downloadReply(ctx, r, maxBytes, markAnswered)
		if err == nil || isMissingData(err) {
			second.Store(&outcome{result, err})
			cancel()
		}
	})
	defer timer.Stop()
	result, err := c.downloadReply(ctx, r, maxBytes, func() {
		timer.Reset(silenceTimeout)
		if cancelAttempt := cancelSecond.Swap(nil); cancelAttempt != nil {
			(*cancelAttempt)()
		}
	})
	if answer := second.Load(); err != nil && answer != nil {
		return answer.reply, answer.err
	}
	return result, err
}

func (c *Client) downloadReply(ctx context.Context, r request, maxBytes int64, onProgress func()) (reply, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.timeout, func() { cancel(context.DeadlineExceeded) })
	defer timer.Stop()
	response, err := c.openResponse(ctx, r)
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) { // Options.Transport may not report the cause.
		err = &url.Error{Op: "fetch", URL: c.baseURL + r.path, Err: context.DeadlineExceeded}
	}
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	var body bytes.Buffer
	body.Grow(int(min(max(response.ContentLength, 0), maxBytes, maxBlockBytes)) + bytes.MinRead)
	recentBytes := 0
	_, err = body.ReadFrom(io.TeeReader(http.MaxBytesReader(nil, response.Body, maxBytes), byteCounter(func(count int) {
		onProgress()
		recentBytes += count
		if recentBytes >= minProgressBytes {
			recentBytes = 0
			timer.Reset(c.timeout)
		}
	})))
	if err != nil {
		return reply{}, c.wrapResponseError(r.path, err)
	}
	return reply{response.StatusCode, response.Header, body.Bytes()}, nil
}

// byteCounter is an io.Writer that only reports the size of each write.
type byteCounter func(count int)

func (report byteCounter) Write(data []byte) (int, error) {
	report(len(data))
	return len(data), nil
}
