package instant

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/gatewayapi"
	"puddlewick.example/puddlewick/internal/gateway/peer"
)

const (
	// RequestPath takes a message as its body, and the rest of its InboxItem as JSON in the query parameter item.
	RequestPath = "/peer/v1/requests"
	// hedgeDelay without an answer, a request is also sent to the member's next gateway.
	hedgeDelay = 500 * time.Millisecond
	// retryDelay passes before a gateway that has failed gets the request again.
	retryDelay = 250 * time.Millisecond
	// maxOpenAttempts bounds the copies of a request that a long directory file can cause.
	maxOpenAttempts = 4
)

// attempt is one request to one gateway that has ended.
type attempt struct {
	gatewayURL string
	answer     answer
	err        error
}

// deliverItem returns the first answer of any gateway of item.ToMember that arrives before deadline.
func (s *Service) deliverItem(ctx context.Context, item gatewayapi.InboxItem, deadline time.Time) (answer, error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	body := []byte(item.Message)
	item.Message = ""
	encoded, _ := json.Marshal(item) // The API's types always encode.
	path := RequestPath + "?item=" + url.QueryEscape(string(encoded))

	attempts, openCount := make(chan attempt, maxOpenAttempts), 0
	busyUntil := map[string]time.Time{} // By URL.
	lastError := errors.New("the directory lists no gateway of that member")
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return answer{}, fmt.Errorf("member=%d has not answered in time: %w", item.ToMember, lastError)
		case ended := <-attempts:
			if ended.err == nil && time.Now().Before(deadline) { // After a pause of this process, both cases are ready.
				return ended.answer, nil
			}
			if ended.err != nil && ctx.Err() == nil {
				lastError = ended.err
			}
			busyUntil[ended.gatewayURL], openCount = time.Now().Add(retryDelay), openCount-1
		case <-timer.C:
		}
		gatewayURL, isFound := s.selectGateway(item.ToMember, busyUntil)
		if !isFound || openCount == maxOpenAttempts {
			timer.Reset(retryDelay)
			continue
		}
		if len(busyUntil) == 0 {
			lastError = errors.New("the request was sent, and is still open")
		}
		busyUntil[gatewayURL], openCount = deadline, openCount+1
		timer.Reset(hedgeDelay)
		go func() {
			result, err := s.sendRequest(ctx, peer.Route{From: item.Member, To: item.ToMember, URL: gatewayURL}, path, body)
			attempts <- attempt{gatewayURL, result, err}
		}()
	}
}

// selectGateway returns the gateway of member that has been idle longest, so that those that fail cannot hide another.
func (s *Service) selectGateway(member uint64, busyUntil map[string]time.Time) (selected string, isFound bool) {
	earliest := time.Now().Add(time.Nanosecond)
	for _, gatewayURL := range s.Peers.ListGateways(member) {
		if busyUntil[gatewayURL].Before(earliest) {
			selected, earliest, isFound = gatewayURL, busyUntil[gatewayURL], true
		}
	}
	return selected, isFound
}

func (s *Service) sendRequest(ctx context.Context, route peer.Route, path string, body []byte) (answer, error) {
	response, err := s.Peers.Send(ctx, route, http.MethodPost, path, body)
	if err != nil {
		return answer{}, err
	}
	if response.Status == http.StatusOK {
		return parseAnswer(response.Body)
	}
	var failure gatewayapi.Error
	_ = json.Unmarshal(response.Body, &failure) // The status describes any other body.
	return answer{}, fmt.Errorf("gateway=%s answers status=%d: %.*q", route.URL, response.Status, maxCauseLength, failure.Message)
}
