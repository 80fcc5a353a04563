package gateway

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"puddlewick.example/puddlewick/internal/gateway/policy"
	"puddlewick.example/puddlewick/sdk"
	"puddlewick.example/puddlewick/sdk/outbox"
	"puddlewick.example/puddlewick/sdk/sdktest"
)

// newPolicyFixture also returns a function that replaces the policy, and returns when that is in force.
func newPolicyFixture(t *testing.T, network *sdktest.Network) (*fixture, func(content string)) {
	path, limits := filepath.Join(t.TempDir(), "policy.yaml"), defaultLimits
	requireNoError(t, os.WriteFile(path, []byte("blocked_senders: []"), 0o600))
	var err error
	limits.policy, err = policy.Open(path)
	requireNoError(t, err)
	f := newFixture(t, network, 0, limits)
	return f.startTask(f.followPolicy), func(content string) {
		requireNoError(t, os.WriteFile(path, []byte(content), 0o600))
		time.Sleep(policyReloadInterval + time.Millisecond)
	}
}

func TestPolicyRefusesOnlyNewPayments(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, setPolicy := newPolicyFixture(t, network)
		put := "PUT /v1/payments/" + formatUETR(3)
		f.payAmount(2, 0, 1, 5, "settled")
		setPolicy("blocked_senders: [0]\nblocked_recipients: [2]\nmax_amount: 100")
		f.payAmount(2, 0, 1, 5, "settled")
		f.checkResponse(put, formatOrder(0, 1, 5), 403, "policy_violation", "sender=0", "AC06")
		f.checkResponse(put, formatOrder(4, 2, 5), 403, "policy_violation", "recipient=2", "AC06")
		f.checkResponse(put, formatOrder(4, 1, 101), 403, "policy_violation", "AM02")
		f.checkResponse(postFile, formatMessage(), 403, "policy_violation", "line 3")
		f.checkResponse(postFile+"?dry_run=true", formatMessage(), 403, "policy_violation")
		f.checkResponse("GET /v1/health", "", 200)
		f.payAmount(3, 4, 1, 100, "settled")

		setPolicy("")
		f.payAmount(2, 0, 1, 5, "settled")
		f.checkResponse("PUT /v1/payments/"+formatUETR(4), formatOrder(4, 1, 5), 503, "the policy is invalid")
		f.checkResponse(postFile, formatMessage(), 503, "the policy is invalid")
		f.checkResponse("GET /v1/health", "", 503, "the policy is invalid")
		f.checkResponse("GET /metrics", "", 200, "gateway_policy_valid 0")
		setPolicy("blocked_senders:")
		f.checkResponse(postFile, formatMessage(), 200, "ACSC")
		checkTransferCount(t, network, 0, 2)
	})
}

func TestPolicyVoidsQueuedPaymentsThatAreNotSigned(t *testing.T) {
	runOnNetwork(t, func(t *testing.T, network *sdktest.Network) {
		f, setPolicy := newPolicyFixture(t, network)
		f.payAmount(1, 0, 1, 5, "settled")
		time.Sleep(3 * time.Second)
		network.Nodes[0].SetBehavior(sdktest.Behavior{IsDown: true})
		// Without a node the outbox stores these, and cannot sign them.
		batch := []outbox.Payment{{Sender: 0, Recipient: 2, Amount: 5}, {Sender: 0, Recipient: 1, Amount: 7}}
		for index := range batch {
			batch[index].UETR, _ = sdk.ParseUETR(formatUETR(2 + index))
		}
		time.Sleep(3 * time.Second)
		_, err := f.Outbox.Enqueue(t.Context(), batch)
		requireNoError(t, err)
		setPolicy("blocked_recipients: [2]")
		network.Nodes[0].SetBehavior(sdktest.Behavior{})
		f.payAmount(2, 0, 2, 5, `"status":"expired"`)
		f.payAmount(3, 0, 1, 7, `"status":"settled"`)
		f.checkResponse("GET /v1/health", "", 200, `"queued_payments":"0"`)
		setPolicy("blocked_recipients: []")
		f.payAmount(2, 0, 2, 5, `"status":"expired"`)
	})
}
