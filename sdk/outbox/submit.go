package outbox

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"slices"

	"puddlewick.example/puddlewick/protocol/parallel"
	"puddlewick.example/puddlewick/protocol/types"
	"puddlewick.example/puddlewick/sdk"
)

// submitBatchSize bounds the signatures that a node verifies in vain when its pool is full.
const submitBatchSize = 4096

// chainLink is a link with its chain.
type chainLink struct {
	chain *chain
	*link
}

// postBatch fails over if an item shows that the node cannot answer for any transfer.
func (d *delivery) postBatch(ctx context.Context, post func(*sdk.Client) ([]sdk.TransferStatus, error)) ([]sdk.TransferStatus, error) {
	return sdk.Call(ctx, d.options.Nodes, func(c *sdk.Client) ([]sdk.TransferStatus, error) {
		statuses, err := post(c)
		for _, status := range statuses {
			if status.Code == sdk.ErrSyncing || status.Code == sdk.ErrDiverged {
				return nil, status.Err()
			}
		}
		return statuses, err
	})
}

// refreshStatuses queries the pending transfers, and each sender's last included one,
// whose block stands for those before it.
func (d *delivery) refreshStatuses(ctx context.Context) error {
	var queried []chainLink
	for _, c := range d.chains {
		for index, l := range c.links {
			isCovered := index+1 < len(c.links) && getStage(l.status) == StageIncluded && getStage(c.links[index+1].status) == StageIncluded
			if getStage(l.status) != stageQueued && !isCovered {
				queried = append(queried, chainLink{c, l})
			}
		}
	}
	for batch := range slices.Chunk(queried, sdk.MaxBatchSize) {
		ids := make([]types.TransferID, len(batch))
		for index, item := range batch {
			ids[index] = item.id
		}
		statuses, err := d.postBatch(ctx, func(c *sdk.Client) ([]sdk.TransferStatus, error) { return c.GetTransferStatuses(ctx, ids) })
		if err != nil {
			return err
		}
		for index, item := range batch {
			if getStage(item.status) == StageIncluded && statuses[index].BlockRoot != item.status.BlockRoot {
				item.chain.resetLinks(0) // A reorg. Submitting again gives each transfer's new status.
			}
			d.applyAnswer(item, statuses[index])
		}
	}
	return nil
}

// resetLinks makes the links from nonce on be submitted again.
func (c *chain) resetLinks(nonce uint64) {
	for _, l := range c.links {
		if l.transfer.Nonce >= nonce {
			l.status = sdk.TransferStatus{}
		}
	}
}

func (d *delivery) applyAnswer(item chainLink, status sdk.TransferStatus) {
	c := item.chain
	item.status = sdk.TransferStatus{}
	switch {
	case status.Reason == sdk.ReasonSuperseded || status.Code == sdk.ErrNonceReused || status.Code == sdk.ErrHistoryUnavailable:
		c.isBlocked, c.isBehind = true, true
	case status.Code == "" && status.Finalized:
		item.status = sdk.TransferStatus{Status: sdk.StatusIncluded, BlockSlot: status.BlockSlot, BlockRoot: status.BlockRoot, Index: status.Index}
		c.isBehind = true
	case status.Code == "" && getStage(status) != stageQueued:
		item.status = status
	case status.Code == sdk.ErrTransferNotFound || c.isBlocked:
		// The next submission sends it. After a refusal, later transfers only meet its gap.
	case status.Code == sdk.ErrStaleKey || status.Code == sdk.ErrBadSignature:
		d.isKeyUnchecked[c.sender] = true
		c.isBlocked = status.Code == sdk.ErrBadSignature
	case status.Code == sdk.ErrNonceGap:
		c.resetLinks(status.ExpectedNonce)
		c.isBlocked = true
	case status.Code == sdk.ErrNonceConflict || status.Code == sdk.ErrWrongPreviousHash:
		c.isBlocked = true
		d.warnOnce("waiting until transfers that this outbox did not send are finalized", "account", c.sender, "nonce", item.transfer.Nonce)
	default:
		c.isBlocked = true
		d.warnOnce("a node refused a transfer with "+status.Code.Error(), "account", c.sender, "message", status.Message)
	}
}

// refreshKeys follows key rotations (HOLD-4). The ids do not change: a hash leaves out the signature.
func (d *delivery) refreshKeys(ctx context.Context) error {
	for _, c := range d.chains {
		if !d.isKeyUnchecked[c.sender] {
			continue
		}
		head, err := d.options.Nodes.GetHeadAccount(ctx, c.sender)
		if err != nil {
			return err
		}
		delete(d.isKeyUnchecked, c.sender)
		if head.PublicKey == c.account.PublicKey {
			continue
		}
		c.account.PublicKey, c.isBlocked = head.PublicKey, false
		err = d.store.update(func(t *transaction) error {
			stored := t.getAccount(c.sender)
			stored.PublicKey = head.PublicKey
			t.putAccount(c.sender, stored)
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// submitLinks sends every transfer that no node has acknowledged, in order for each sender.
func (d *delivery) submitLinks(ctx context.Context) error {
	if err := d.refreshKeys(ctx); err != nil {
		return err
	}
	var batch []chainLink
	for _, c := range d.chains {
		for _, l := range c.links {
			if c.isBlocked || c.failure != nil {
				break
			}
			if getStage(l.status) == stageQueued {
				batch = append(batch, chainLink{c, l})
			}
			if len(batch) == submitBatchSize {
				if isPoolFull, err := d.submitBatch(ctx, batch); err != nil || isPoolFull {
					return err
				}
				batch = nil
			}
		}
	}
	_, err := d.submitBatch(ctx, batch)
	return err
}

func (d *delivery) submitBatch(ctx context.Context, batch []chainLink) (isPoolFull bool, err error) {
	keys, err := d.findKeys(ctx, batch)
	batch = slices.DeleteFunc(batch, func(item chainLink) bool { return item.chain.failure != nil })
	if err != nil || len(batch) == 0 {
		return false, err
	}
	signed := make([]types.SignedTransfer, len(batch))
	err = parallel.Run(ctx, len(batch), func(index int) (err error) {
		signed[index], err = sdk.SignTransferWith(keys[batch[index].chain], batch[index].transfer, d.options.Nodes.GetGenesisRoot())
		return err
	})
	if err != nil {
		return false, err
	}
	statuses, err := d.postBatch(ctx, func(c *sdk.Client) ([]sdk.TransferStatus, error) { return c.SubmitTransfers(ctx, signed) })
	for index, status := range statuses {
		d.applyAnswer(batch[index], status)
		isPoolFull = isPoolFull || status.Code == sdk.ErrPoolFull
	}
	d.reportProgress()
	return isPoolFull, err
}

// findKeys sets the failure of a chain whose current key is missing.
func (d *delivery) findKeys(ctx context.Context, batch []chainLink) (map[*chain]crypto.Signer, error) {
	var chains []*chain
	for _, item := range batch {
		if len(chains) == 0 || chains[len(chains)-1] != item.chain {
			chains = append(chains, item.chain)
		}
	}
	keys, errs := make([]crypto.Signer, len(chains)), make([]error, len(chains))
	err := parallel.Run(ctx, len(chains), func(index int) error {
		keys[index], errs[index] = d.options.Keys.GetKey(chains[index].sender, chains[index].account.PublicKey)
		return nil // A missing key fails only its chain.
	})
	if err != nil {
		return nil, err
	}
	keyByChain := map[*chain]crypto.Signer{}
	for index, c := range chains {
		key, keyError := keys[index], errs[index]
		if errors.Is(keyError, sdk.ErrKeyNotFound) { // The old key may have been deleted after a rotation.
			d.isKeyUnchecked[c.sender] = true
			if err := d.refreshKeys(ctx); err != nil {
				return nil, err
			}
			key, keyError = d.options.Keys.GetKey(c.sender, c.account.PublicKey)
		}
		if keyByChain[c] = key; keyError != nil {
			c.failure = fmt.Errorf("sign the queued payments: %w", keyError)
		}
	}
	return keyByChain, nil
}
