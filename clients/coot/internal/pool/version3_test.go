package pool_test

import (
	"testing"

	"puddlewick.example/puddlewick/clients/coot/internal/chain"
	"puddlewick.example/puddlewick/clients/coot/internal/memstore"
	"puddlewick.example/puddlewick/clients/coot/internal/pool"
	"puddlewick.example/puddlewick/clients/coot/internal/testchain"
	"puddlewick.example/puddlewick/clients/coot/internal/types"
)

func TestWriterIsAcceptedOnlyOnceVersion3IsFinal(t *testing.T) {
	for _, isVersion3 := range []bool{false, true} {
		var options []func(*types.Genesis)
		expected := []types.Code{types.CodeUnknownSender, types.CodeUnknownRecipient}
		if isVersion3 {
			options, expected = append(options, testchain.UseVersion3), []types.Code{"", ""}
		}
		network := testchain.New(t, 2, 16, options...)
		transfers := pool.New(network.OpenChain(new(memstore.Store), chain.Options{}), network.Clock, new(memstore.HeldLog), 0)
		answers, err := transfers.SubmitTransfers([]types.SignedTransfer{
			network.NewSender(0).SignPayment(1, 1, types.Reference{1}, 7, 0), network.NewSender(1).SignPayment(0, 1, types.Reference{2}, 0, 7),
		})
		if err != nil || answers[0].Error != expected[0] || answers[1].Error != expected[1] || answers[0].ID.Sender != 0 {
			t.Errorf("is_version3=%t: answers=%+v error=%v, expected the errors %q", isVersion3, answers, err, expected)
		}
	}
}
