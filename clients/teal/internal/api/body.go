package api

import (
	"errors"
	"io"
	"net/http"
	"net/netip"

	"golang.org/x/sync/semaphore"

	"puddlewick.example/puddlewick/clients/teal/internal/connlimit"
	"puddlewick.example/puddlewick/clients/teal/internal/types"
)

var errBodyTooLarge = newHTTPError(http.StatusRequestEntityTooLarge, types.CodeBatchTooLarge, "the body exceeds %d bytes", maxBodyBytes)

// readBody returns the request's body. Its buffer doubles when full, so a stalled upload is charged for
// at most twice the bytes that it has sent, whatever length it declared.
func (c *call) readBody() ([]byte, error) {
	if c.request.ContentLength > maxBodyBytes {
		return nil, errBodyTooLarge
	}
	maxSize := maxBodyBytes
	if c.request.ContentLength >= 0 {
		maxSize = int(c.request.ContentLength)
	}
	source := http.MaxBytesReader(c.writer.Unwrap(), c.request.Body, int64(maxSize))
	size := min(initialBodyBytes, maxSize)
	body := make([]byte, 0, size+1) // The extra byte detects a body longer than size.
	for {
		byteCount, err := source.Read(body[len(body):cap(body)])
		body = body[:len(body)+byteCount]
		_, isTooLarge := errors.AsType[*http.MaxBytesError](err)
		switch {
		case isTooLarge:
			return nil, errBodyTooLarge
		case errors.Is(err, io.EOF):
			c.isReadingBody.Store(false)
			return body, nil
		case err != nil:
			return nil, failMalformed("read the body: %v", err)
		case len(body) > size:
			newSize := min(2*size, maxSize)
			err = c.reserveBodyGrowth(size, newSize)
			if err != nil {
				return nil, err
			}
			body, size = append(make([]byte, 0, newSize+1), body...), newSize
		}
	}
}

// bodyOwner is a token's member or, without tokens, a source (API-LIMIT-2).
type bodyOwner struct {
	member uint64
	source netip.Prefix
}

// bodyBudgets bound the request and response bodies in flight. Server.mutex guards callCount, the number of calls
// that use an owner's.
type bodyBudgets struct {
	small, large, longSearches *semaphore.Weighted
	// These are the owner's shares of Server.smallResponseBudget, responseBudget, answerBudget and stateCopies.
	smallResponses, largeResponses, answers, stateCopies *semaphore.Weighted
	callCount                                            int
}

func newBodyBudgets(factor int64) *bodyBudgets {
	return &bodyBudgets{
		small: semaphore.NewWeighted(factor * smallBodyBudgetBytes), large: semaphore.NewWeighted(factor * largeBodyBudgetBytes),
		smallResponses: semaphore.NewWeighted(memberSmallResponseBudgetBytes), largeResponses: semaphore.NewWeighted(memberResponseBudgetBytes),
		answers: semaphore.NewWeighted(answerBudgetBytes / 2), stateCopies: semaphore.NewWeighted(maxMemberStateCopies),
		longSearches: semaphore.NewWeighted(longSearchBudgetItems),
	}
}

func (c *call) getBodyOwner() bodyOwner {
	if c.hasTLS {
		return bodyOwner{member: c.member}
	}
	return bodyOwner{source: connlimit.ParseSource(c.request.RemoteAddr)}
}

// attachBodyBudgets returns the owner's budgets, which exist while a call uses them.
func (c *call) attachBodyBudgets() *bodyBudgets {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.bodyBudgets == nil {
		owner := c.getBodyOwner()
		if c.ownerBodyBudgets[owner] == nil {
			c.ownerBodyBudgets[owner] = newBodyBudgets(1)
		}
		c.bodyBudgets = c.ownerBodyBudgets[owner]
		c.bodyBudgets.callCount++
	}
	return c.bodyBudgets
}

func (c *call) detachBodyBudgets() {
	if c.bodyBudgets == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.bodyBudgets.callCount--
	if c.bodyBudgets.callCount == 0 {
		delete(c.ownerBodyBudgets, c.getBodyOwner())
	}
}

// reserveBodyGrowth charges the owner for a buffer's growth. A body that passes smallBodyBytes moves
// wholly to the large budgets. The call must have no other reservation yet.
func (c *call) reserveBodyGrowth(oldSize, newSize int) error {
	budgets := c.attachBodyBudgets()
	ownerBudget, totalBudget := budgets.large, c.totalBodyBudgets.large
	if newSize <= smallBodyBytes {
		ownerBudget, totalBudget = budgets.small, c.totalBodyBudgets.small
	} else if oldSize <= smallBodyBytes {
		defer releaseAll(c.releases)
		c.releases, oldSize = nil, 0
	}
	err := c.reserveBudget(ownerBudget, int64(newSize-oldSize))
	if err != nil || c.hasTLS {
		return err
	}
	return c.reserveBudget(totalBudget, int64(newSize-oldSize))
}
